#include "traffic/bridge/packet_socket.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <poll.h>
#include <sys/socket.h>

#include <cstring>

#include <fmt/core.h>

namespace flowring::bridge {
namespace {

constexpr std::size_t kBatchSize = 64;
/// The kernel's limit for a combined frame, with BIG TCP. Only the pages in use become resident.
constexpr std::size_t kMaxFrameSize = 512 * 1024;
constexpr int kSocketBufferBytes = 16 * 1024 * 1024;

template <typename Value>
void set_option(const FileDescriptor& socket, int level, int name, const Value& value) {
  check_system_call(::setsockopt(socket.get(), level, name, &value, sizeof value),
                    fmt::format("setsockopt(level={}, name={})", level, name));
}

/// Only CAP_NET_ADMIN permits a size beyond net.core.rmem_max or wmem_max.
void set_buffer_size(const FileDescriptor& socket, int privileged_name, int name) {
  if (::setsockopt(socket.get(), SOL_SOCKET, privileged_name, &kSocketBufferBytes,
                   sizeof kSocketBufferBytes) != 0) {
    set_option(socket, SOL_SOCKET, name, kSocketBufferBytes);
  }
}

/// Discards the frames that this host transmits, and all others unless `is_enabled`.
/// PACKET_IGNORE_OUTGOING alone has no effect in a fanout group.
void attach_filter(const FileDescriptor& socket, bool is_enabled) {
  std::array<sock_filter, 4> instructions{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_PKTTYPE)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PACKET_OUTGOING, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_RET | BPF_K, is_enabled ? UINT32_MAX : 0),
  }};
  set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER,
             sock_fprog{instructions.size(), instructions.data()});
}

FileDescriptor open_socket() {
  FileDescriptor socket(
      check_system_call(::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                        "cannot open a packet socket, which requires CAP_NET_RAW"));
  set_option(socket, SOL_PACKET, PACKET_VNET_HDR, 1);
  return socket;
}

/// A socket with `protocol` 0 receives nothing.
void bind_socket(const FileDescriptor& socket, const NetworkDevice& device,
                 std::uint16_t protocol) {
  sockaddr_ll address{};
  address.sll_family = AF_PACKET;
  address.sll_protocol = htons(protocol);
  address.sll_ifindex = device.index;
  check_system_call(::bind(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address),
                    fmt::format("cannot bind to device '{}'", device.name));
}

std::optional<VlanTag> read_removed_tag(const msghdr& message) {
  tpacket_auxdata data{};
  if (const cmsghdr* control = CMSG_FIRSTHDR(&message)) {
    std::memcpy(&data, CMSG_DATA(control), sizeof data);
  }
  if ((data.tp_status & TP_STATUS_VLAN_VALID) == 0) {
    return std::nullopt;
  }
  return VlanTag{data.tp_vlan_tpid, data.tp_vlan_tci};
}

}  // namespace

struct FrameReceiver::Buffers {
  struct Slot {
    std::array<iovec, 2> parts;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(tpacket_auxdata))> control;
    OffloadHeader offload;
    alignas(64) std::array<std::byte, kMaxFrameSize> bytes;
  };

  void reset_message(std::size_t index) {
    Slot& slot = slots[index];
    slot.parts = {{{&slot.offload, sizeof slot.offload}, {slot.bytes.data(), slot.bytes.size()}}};
    messages[index].msg_hdr = {
        nullptr, 0, slot.parts.data(), slot.parts.size(), slot.control.data(), slot.control.size(),
        0};
  }

  std::array<mmsghdr, kBatchSize> messages;
  std::array<Slot, kBatchSize> slots;
};

FrameReceiver::FrameReceiver(const NetworkDevice& device)
    : socket_(open_socket()), buffers_(std::make_unique_for_overwrite<Buffers>()) {
  for (std::size_t index = 0; index < kBatchSize; ++index) {
    buffers_->reset_message(index);
  }
  attach_filter(socket_, false);
  set_buffer_size(socket_, SO_RCVBUFFORCE, SO_RCVBUF);
  set_option(socket_, SOL_PACKET, PACKET_AUXDATA, 1);
  set_option(socket_, SOL_PACKET, PACKET_IGNORE_OUTGOING, 1);
  bind_socket(socket_, device, ETH_P_ALL);
  set_option(socket_, SOL_PACKET, PACKET_ADD_MEMBERSHIP,
             packet_mreq{device.index, PACKET_MR_PROMISC, 0, {}});
}

FrameReceiver::~FrameReceiver() = default;

std::uint16_t FrameReceiver::join_fanout_group(std::optional<std::uint16_t> group_id) {
  const std::uint32_t mode = PACKET_FANOUT_HASH | (group_id ? 0 : PACKET_FANOUT_FLAG_UNIQUEID);
  std::uint32_t value = mode << 16U | group_id.value_or(0);
  set_option(socket_, SOL_PACKET, PACKET_FANOUT, value);
  socklen_t size = sizeof value;
  check_system_call(::getsockopt(socket_.get(), SOL_PACKET, PACKET_FANOUT, &value, &size),
                    "getsockopt(PACKET_FANOUT)");
  return static_cast<std::uint16_t>(value);
}

void FrameReceiver::start_receiving() { attach_filter(socket_, true); }

void FrameReceiver::receive_frames(std::vector<Frame>& frames, FrameCounts& counts) {
  const int count = ::recvmmsg(socket_.get(), buffers_->messages.data(), kBatchSize, 0, nullptr);
  if (count < 0 && errno == EINVAL) {
    counts.add_count(Outcome::kUnsupported);
  } else if (count < 0 && errno != EAGAIN && errno != ENETDOWN) {
    check_system_call(count, "recvmmsg");
  }
  for (int index = 0; index < count; ++index) {
    const auto& [message, size] = buffers_->messages[index];
    const Buffers::Slot& slot = buffers_->slots[index];
    if ((message.msg_flags & MSG_TRUNC) != 0 || size < sizeof slot.offload + ETH_HLEN) {
      counts.add_count(Outcome::kUnsupported);
    } else {
      frames.push_back(make_frame(slot.offload, {slot.bytes.data(), size - sizeof slot.offload},
                                  read_removed_tag(message)));
    }
    buffers_->reset_message(index);
  }
}

void FrameReceiver::wait_until_readable(std::chrono::milliseconds timeout) const {
  pollfd request{socket_.get(), POLLIN, 0};
  ::poll(&request, 1, static_cast<int>(timeout.count()));
}

std::uint64_t FrameReceiver::take_overflow_count() {
  tpacket_stats statistics{};
  socklen_t size = sizeof statistics;
  check_system_call(::getsockopt(socket_.get(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size),
                    "getsockopt(PACKET_STATISTICS)");
  return statistics.tp_drops;
}

FrameSender::FrameSender(const NetworkDevice& device) : socket_(open_socket()) {
  set_buffer_size(socket_, SO_SNDBUFFORCE, SO_SNDBUF);
  bind_socket(socket_, device, 0);
}

void FrameSender::send_frames(std::span<Frame> frames, FrameCounts& counts) {
  std::array<std::array<iovec, 2>, kBatchSize> parts;
  std::array<mmsghdr, kBatchSize> messages;
  while (!frames.empty()) {
    const std::size_t count = std::min(frames.size(), kBatchSize);
    for (std::size_t index = 0; index < count; ++index) {
      auto& [offload, bytes] = frames[index];
      parts[index] = {{{&offload, sizeof offload}, {bytes.data(), bytes.size()}}};
      messages[index] = {{nullptr, 0, parts[index].data(), parts[index].size(), nullptr, 0, 0}, 0};
    }
    // An error always belongs to the first frame.
    const int sent_count = ::sendmmsg(socket_.get(), messages.data(), count, 0);
    const auto finished_count = static_cast<std::size_t>(std::max(sent_count, 1));
    counts.add_count(sent_count > 0 ? Outcome::kForwarded : Outcome::kTransmitError,
                     finished_count);
    frames = frames.subspan(finished_count);
  }
}

}  // namespace flowring::bridge

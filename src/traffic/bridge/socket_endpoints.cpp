#include "traffic/bridge/socket_endpoints.h"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include <fmt/core.h>

#include "traffic/bridge/frame_segmentation.h"

namespace flowring::bridge {
namespace {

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

void set_program(const FileDescriptor& socket, int level, int name,
                 std::vector<sock_filter> program) {
  set_option(socket, level, name,
             sock_fprog{static_cast<unsigned short>(program.size()), program.data()});
}

FileDescriptor open_socket(bool has_offload_headers) {
  FileDescriptor socket(
      check_system_call(::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                        "cannot open a packet socket, which requires CAP_NET_RAW"));
  set_option(socket, SOL_PACKET, PACKET_VNET_HDR, has_offload_headers ? 1 : 0);
  return socket;
}

/// A socket with `protocol` 0 receives nothing.
void bind_socket(const FileDescriptor& socket, const NetworkDevice& device,
                 std::uint16_t protocol) {
  sockaddr_ll address{};
  address.sll_family = AF_PACKET;
  address.sll_protocol = htons(protocol);
  address.sll_ifindex = device.get_index();
  check_system_call(::bind(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address),
                    fmt::format("cannot bind to device '{}'", device.get_name()));
}

tpacket_auxdata read_auxiliary_data(const msghdr& message) {
  tpacket_auxdata data{};
  if (const cmsghdr* control = CMSG_FIRSTHDR(&message)) {
    std::memcpy(&data, CMSG_DATA(control), sizeof data);
  }
  return data;
}

std::optional<VlanTag> get_removed_tag(const tpacket_auxdata& data) {
  if ((data.tp_status & TP_STATUS_VLAN_VALID) == 0) {
    return std::nullopt;
  }
  return VlanTag{data.tp_vlan_tpid, data.tp_vlan_tci};
}

}  // namespace

FileDescriptor open_output_socket(const NetworkDevice& device) {
  FileDescriptor socket = open_socket(true);
  set_buffer_size(socket, SO_SNDBUFFORCE, SO_SNDBUF);
  bind_socket(socket, device, 0);
  return socket;
}

struct InputSocket::Buffers {
  struct Slot {
    std::array<iovec, 2> parts;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(tpacket_auxdata))> control;
    OffloadHeader offload;
    alignas(64) std::array<std::byte, kMaxFrameSize> bytes;
  };

  std::array<mmsghdr, kBurstSize> messages;
  std::array<Slot, kBurstSize> slots;
};

InputSocket::InputSocket(const NetworkDevice& device, FrameSelection selection, std::size_t mtu)
    : selection_(selection),
      mtu_(mtu),
      socket_(open_socket(has_offload_headers())),
      buffers_(std::make_unique_for_overwrite<Buffers>()) {
  for (std::size_t index = 0; index < kBurstSize; ++index) {
    reset_message(index);
  }
  set_program(socket_, SOL_SOCKET, SO_ATTACH_FILTER, make_filter_program(FrameSelection::kNone));
  set_buffer_size(socket_, SO_RCVBUFFORCE, SO_RCVBUF);
  set_option(socket_, SOL_PACKET, PACKET_AUXDATA, 1);
  set_option(socket_, SOL_PACKET, PACKET_IGNORE_OUTGOING, 1);
  bind_socket(socket_, device, ETH_P_ALL);
  set_option(socket_, SOL_PACKET, PACKET_ADD_MEMBERSHIP,
             packet_mreq{device.get_index(), PACKET_MR_PROMISC, 0, {}});
}

InputSocket::InputSocket(InputSocket&&) noexcept = default;
InputSocket::~InputSocket() = default;

void InputSocket::reset_message(std::size_t index) {
  Buffers::Slot& slot = buffers_->slots[index];
  slot.parts = {{{&slot.offload, has_offload_headers() ? sizeof slot.offload : 0},
                 {slot.bytes.data(), slot.bytes.size()}}};
  buffers_->messages[index].msg_hdr = {
      nullptr, 0, slot.parts.data(), slot.parts.size(), slot.control.data(), slot.control.size(),
      0};
}

void InputSocket::join_fanout_group(std::optional<std::uint16_t>& group_id) {
  const std::uint32_t mode = PACKET_FANOUT_CBPF | (group_id ? 0 : PACKET_FANOUT_FLAG_UNIQUEID);
  std::uint32_t value = mode << 16U | group_id.value_or(0);
  set_option(socket_, SOL_PACKET, PACKET_FANOUT, value);
  if (!group_id) {
    set_program(socket_, SOL_PACKET, PACKET_FANOUT_DATA, make_fanout_program());
  }
  socklen_t size = sizeof value;
  check_system_call(::getsockopt(socket_.get(), SOL_PACKET, PACKET_FANOUT, &value, &size),
                    "getsockopt(PACKET_FANOUT)");
  group_id = static_cast<std::uint16_t>(value);
}

void InputSocket::start_receiving() {
  set_program(socket_, SOL_SOCKET, SO_ATTACH_FILTER, make_filter_program(selection_));
}

void InputSocket::read_frames(FrameCounts& counts, const FrameHandler& handle_frame) {
  const int count = ::recvmmsg(socket_.get(), buffers_->messages.data(), kBurstSize, 0, nullptr);
  if (count < 0 && errno == EINVAL) {
    counts.add_count(Outcome::kUnsupported);
  } else if (count < 0 && errno != EAGAIN && errno != ENETDOWN) {
    check_system_call(count, "recvmmsg");
  }
  for (int index = 0; index < count; ++index) {
    const auto& [message, size] = buffers_->messages[index];
    const Buffers::Slot& slot = buffers_->slots[index];
    const std::size_t header_size = slot.parts[0].iov_len;
    if ((message.msg_flags & MSG_TRUNC) != 0 || size < header_size + ETH_HLEN) {
      counts.add_count(Outcome::kUnsupported);
    } else {
      const tpacket_auxdata data = read_auxiliary_data(message);
      SocketFrame frame = make_socket_frame(slot.offload, {slot.bytes.data(), size - header_size},
                                            get_removed_tag(data));
      if (has_offload_headers() || (data.tp_status & TP_STATUS_CSUMNOTREADY) == 0) {
        handle_frame(std::move(frame), (slot.offload.flags & OffloadHeader::kChecksumFlags) != 0);
      } else {
        for (SocketFrame& packet : split_sctp_frame(frame, mtu_)) {
          handle_frame(std::move(packet), true);
        }
      }
    }
    reset_message(index);
  }
}

std::uint64_t InputSocket::take_overflow_count() {
  tpacket_stats statistics{};
  socklen_t size = sizeof statistics;
  check_system_call(::getsockopt(socket_.get(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size),
                    "getsockopt(PACKET_STATISTICS)");
  return statistics.tp_drops;
}

}  // namespace flowring::bridge

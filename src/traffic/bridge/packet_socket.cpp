#include "traffic/bridge/packet_socket.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <deque>

#include <fmt/core.h>

#include "traffic/bridge/combined_udp.h"
#include "traffic/bridge/fanout_program.h"
#include "traffic/bridge/flow_backlog.h"
#include "traffic/bridge/frame_hasher.h"
#include "traffic/bridge/frame_segmentation.h"
#include "traffic/bridge/network_device.h"
#include "traffic/bridge/socket_frame.h"
#include "traffic/bridge/transmit_backlog.h"
#include "transport/file_descriptor.h"

namespace flowring::bridge {
namespace {

/// The kernel's limit for a combined frame, with BIG TCP. Only the pages in use become resident.
constexpr std::size_t kMaxFrameSize = 512 * 1024;
constexpr int kSocketBufferBytes = 16 * 1024 * 1024;
/// The SocketFrame, its entries in PendingFrames and the allocator's overhead.
constexpr std::size_t kFrameOverhead = 128;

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
  address.sll_ifindex = device.get_index();
  check_system_call(::bind(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address),
                    fmt::format("cannot bind to device '{}'", device.get_name()));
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

struct ReceiveBuffers {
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

  std::array<mmsghdr, kBurstSize> messages;
  std::array<Slot, kBurstSize> slots;
};

struct ReceivedFrame {
  std::unique_ptr<SocketFrame> frame;
  bool is_checksum_verified;
};

std::uint32_t get_memory_size(const SocketFrame& frame) {
  return static_cast<std::uint32_t>(frame.bytes.size() + kFrameOverhead);
}

/// The combined frames that an output device takes whole. The kernel would segment the others
/// and report only the last segment's result, so a retry could duplicate the earlier ones.
class SegmentationOffloads {
 public:
  explicit SegmentationOffloads(const NetworkDevice& device)
      : device_(device),
        tcp_mask_(device.find_features({"tx-tcp-segmentation", "tx-tcp6-segmentation"})),
        udp_mask_(device.find_features({"tx-udp-segmentation"})) {}

  void read_features() {
    features_.store(device_.read_active_features().value_or(0), std::memory_order_relaxed);
  }

  /// Thread-safe.
  bool has_offload(const OffloadHeader& offload) const {
    const std::uint64_t mask =
        offload.get_segmented_protocol() == ip_protocol::kTcp ? tcp_mask_ : udp_mask_;
    return (features_.load(std::memory_order_relaxed) & mask) == mask;
  }

 private:
  const NetworkDevice& device_;
  const std::uint64_t tcp_mask_;
  const std::uint64_t udp_mask_;
  std::atomic<std::uint64_t> features_ = 0;
};

/// Keeps the input device in promiscuous mode.
class SocketQueue final : public FrameQueue {
 public:
  /// Adds its own to `output_sockets`, which are those of all queues with this output device.
  SocketQueue(const NetworkDevice& input_device, const NetworkDevice& output_device,
              const SegmentationOffloads& offloads, std::vector<int>& output_sockets,
              std::size_t buffer_bytes)
      : offloads_(offloads), output_sockets_(output_sockets), backlog_(buffer_bytes) {
    output_sockets.push_back(output_socket_.get());
    for (std::size_t index = 0; index < kBurstSize; ++index) {
      buffers_->reset_message(index);
    }
    attach_filter(input_socket_, false);
    set_buffer_size(input_socket_, SO_RCVBUFFORCE, SO_RCVBUF);
    set_option(input_socket_, SOL_PACKET, PACKET_AUXDATA, 1);
    set_option(input_socket_, SOL_PACKET, PACKET_IGNORE_OUTGOING, 1);
    bind_socket(input_socket_, input_device, ETH_P_ALL);
    set_option(input_socket_, SOL_PACKET, PACKET_ADD_MEMBERSHIP,
               packet_mreq{input_device.get_index(), PACKET_MR_PROMISC, 0, {}});
    set_buffer_size(output_socket_, SO_SNDBUFFORCE, SO_SNDBUF);
    bind_socket(output_socket_, output_device, 0);
  }

  /// Divides the device's frames among the members of a group, by source address. Creates the group
  /// if `group_id` is empty. Returns its id.
  std::uint16_t join_fanout_group(std::optional<std::uint16_t> group_id) {
    const std::uint32_t mode = PACKET_FANOUT_CBPF | (group_id ? 0 : PACKET_FANOUT_FLAG_UNIQUEID);
    std::uint32_t value = mode << 16U | group_id.value_or(0);
    set_option(input_socket_, SOL_PACKET, PACKET_FANOUT, value);
    if (!group_id) {
      std::vector<sock_filter> program = make_fanout_program();
      set_option(input_socket_, SOL_PACKET, PACKET_FANOUT_DATA,
                 sock_fprog{static_cast<unsigned short>(program.size()), program.data()});
    }
    socklen_t size = sizeof value;
    check_system_call(::getsockopt(input_socket_.get(), SOL_PACKET, PACKET_FANOUT, &value, &size),
                      "getsockopt(PACKET_FANOUT)");
    return static_cast<std::uint16_t>(value);
  }

  /// Frames are discarded until this call, so none is duplicated while a group is being formed.
  void start_receiving() { attach_filter(input_socket_, true); }

  /// Returns the frames that the kernel discarded since the previous call. Thread-safe.
  std::uint64_t take_overflow_count() {
    tpacket_stats statistics{};
    socklen_t size = sizeof statistics;
    check_system_call(
        ::getsockopt(input_socket_.get(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size),
        "getsockopt(PACKET_STATISTICS)");
    return statistics.tp_drops;
  }

  std::size_t receive_frames(std::span<Frame, kBurstSize> frames, FrameCounts& counts) override {
    if (received_frames_.empty()) {
      read_socket(counts);
    }
    std::size_t count = 0;
    for (; count < frames.size() && !received_frames_.empty(); received_frames_.pop_front()) {
      SocketFrame* frame = received_frames_.front().frame.release();
      frames[count++] = {frame, frame->bytes, get_memory_size(*frame),
                         received_frames_.front().is_checksum_verified};
    }
    return count;
  }

  void transmit_frames(Fifo<FrameBuffer*>& buffers, FrameCounts& counts) override {
    std::size_t count = std::min(buffers.get_size(), kMaxTransmitCount);
    if (!has_backlog()) [[likely]] {
      const auto sent_count =
          static_cast<std::size_t>(std::max(send_frames(buffers.get_values().first(count)), 0));
      counts.add_count(Outcome::kForwarded, sent_count);
      // The refused frame may be a later fragment of one of these.
      for (FrameBuffer* buffer : buffers.get_values().first(sent_count < count ? sent_count : 0)) {
        hasher_.compute_hash(static_cast<SocketFrame*>(buffer)->bytes);
      }
      free_frames(buffers, sent_count);
      count -= sent_count;
    }
    for (FrameBuffer* buffer : buffers.get_values().first(count)) {
      const auto& frame = *static_cast<SocketFrame*>(buffer);
      const auto [hash, is_later_fragment, source_hash] = hasher_.compute_hash(frame.bytes);
      const FlowBacklog::WaitingFrame waiting_frame{buffer, get_memory_size(frame), Clock::now(),
                                                    is_later_fragment, source_hash};
      if ((backlog_.must_wait(hash, waiting_frame) || !send_frame(buffer, true, counts)) &&
          !backlog_.add_frame(hash, waiting_frame)) {
        counts.add_count(Outcome::kTransmitError);
        free_frame(buffer);
      }
    }
    buffers.pop_front(count);
  }

  void free_frame(FrameBuffer* buffer) override { delete static_cast<SocketFrame*>(buffer); }

  bool has_backlog() const override { return !backlog_.is_empty(); }

  bool retry_frames(FrameCounts& counts) override {
    return has_backlog() &&
           backlog_.retry_frames(Clock::now(), [&](FrameBuffer* buffer, bool may_wait) {
             return send_frame(buffer, may_wait, counts);
           });
  }

  void wait_for_frames(std::chrono::milliseconds timeout) override {
    pollfd request{input_socket_.get(), POLLIN, 0};
    ::poll(&request, 1, static_cast<int>(timeout.count()));
  }

 private:
  void read_socket(FrameCounts& counts) {
    const int count =
        ::recvmmsg(input_socket_.get(), buffers_->messages.data(), kBurstSize, 0, nullptr);
    if (count < 0 && errno == EINVAL) {
      counts.add_count(Outcome::kUnsupported);
    } else if (count < 0 && errno != EAGAIN && errno != ENETDOWN) {
      check_system_call(count, "recvmmsg");
    }
    for (int index = 0; index < count; ++index) {
      const auto& [message, size] = buffers_->messages[index];
      const ReceiveBuffers::Slot& slot = buffers_->slots[index];
      if ((message.msg_flags & MSG_TRUNC) != 0 || size < sizeof slot.offload + ETH_HLEN) {
        counts.add_count(Outcome::kUnsupported);
      } else {
        add_received_frame(
            make_socket_frame(slot.offload, {slot.bytes.data(), size - sizeof slot.offload},
                              read_removed_tag(message)),
            (slot.offload.flags & OffloadHeader::kChecksumFlags) != 0);
      }
      buffers_->reset_message(index);
    }
  }

  void add_received_frame(SocketFrame frame, bool is_checksum_verified) {
    std::vector<SocketFrame> segments;
    if (is_checksum_verified) {
      complete_sctp_checksum(frame);
      segments = split_combined_frame(frame, !offloads_.has_offload(frame.offload));
    }
    for (SocketFrame& part : segments.empty() ? std::span(&frame, 1) : std::span(segments)) {
      received_frames_.push_back(
          {std::make_unique<SocketFrame>(std::move(part)), is_checksum_verified});
    }
  }

  /// See FlowBacklog::SendFunction.
  bool send_frame(FrameBuffer* buffer, bool may_wait, FrameCounts& counts) {
    bool is_sent = false;
    // ENOBUFS also reports a frame that a device or filter never takes. The second attempt is for a
    // queue that has drained since the first.
    for (int attempt = 0; attempt < 2; ++attempt) {
      is_sent = send_frames({&buffer, 1}) == 1;
      if (is_sent || !may_wait || (errno != ENOBUFS && errno != EAGAIN)) {
        break;
      }
      if (has_queued_output()) {
        return false;
      }
    }
    counts.add_count(is_sent ? Outcome::kForwarded : Outcome::kTransmitError);
    free_frame(buffer);
    return true;
  }

  /// Returns true if the output device holds a frame of any thread.
  bool has_queued_output() const {
    return std::ranges::any_of(output_sockets_, [](int socket) {
      int byte_count = 0;
      return ::ioctl(socket, SIOCOUTQ, &byte_count) == 0 && byte_count != 0;
    });
  }

  /// Returns the result of sendmmsg().
  int send_frames(std::span<FrameBuffer*> buffers) {
    std::array<std::array<iovec, 2>, kMaxTransmitCount> parts;
    std::array<mmsghdr, kMaxTransmitCount> messages;
    for (std::size_t index = 0; index < buffers.size(); ++index) {
      auto& [offload, bytes] = *static_cast<SocketFrame*>(buffers[index]);
      parts[index] = {{{&offload, sizeof offload}, {bytes.data(), bytes.size()}}};
      messages[index] = {{nullptr, 0, parts[index].data(), parts[index].size(), nullptr, 0, 0}, 0};
    }
    return ::sendmmsg(output_socket_.get(), messages.data(), buffers.size(), 0);
  }

  void free_frames(Fifo<FrameBuffer*>& buffers, std::size_t count) {
    for (FrameBuffer* buffer : buffers.get_values().first(count)) {
      free_frame(buffer);
    }
    buffers.pop_front(count);
  }

  const SegmentationOffloads& offloads_;
  const std::vector<int>& output_sockets_;
  FlowBacklog backlog_;
  FrameHasher hasher_;
  /// Received, but not yet returned: a combined frame can become more frames than a burst has.
  std::deque<ReceivedFrame> received_frames_;
  FileDescriptor input_socket_ = open_socket();
  FileDescriptor output_socket_ = open_socket();
  std::unique_ptr<ReceiveBuffers> buffers_ = std::make_unique_for_overwrite<ReceiveBuffers>();
};

/// Queue i has its own thread, and receives on device i % 2.
class SocketBackend final : public Backend {
 public:
  explicit SocketBackend(const BridgeOptions& options)
      : devices_{NetworkDevice(options.device_names[0]), NetworkDevice(options.device_names[1])} {
    check_device_pair(devices_[0], devices_[1]);
    std::ranges::for_each(devices_, prevent_combined_udp_loss);
    for (std::size_t index = 0; index < 2 * options.thread_count; ++index) {
      queues_.emplace_back(devices_[index % 2], devices_[1 - index % 2], offloads_[1 - index % 2],
                           output_sockets_[index % 2], options.buffer_bytes);
    }
    poll_devices();
  }

  /// Before Linux 6.13, a socket cannot join a fanout group while its device is down, which is how
  /// link-state propagation leaves it.
  void poll_devices() override {
    std::ranges::for_each(offloads_, &SegmentationOffloads::read_features);
    const bool uses_fanout = queues_.size() > devices_.size();
    for (std::size_t device_index = 0; device_index < devices_.size(); ++device_index) {
      if (is_receiving_[device_index] || (uses_fanout && !devices_[device_index].has_carrier())) {
        continue;
      }
      std::optional<std::uint16_t> group_id;
      for (std::size_t index = device_index; uses_fanout && index < queues_.size(); index += 2) {
        group_id = queues_[index].join_fanout_group(group_id);
      }
      for (std::size_t index = device_index; index < queues_.size(); index += 2) {
        queues_[index].start_receiving();
      }
      is_receiving_[device_index] = true;
    }
  }

  DeviceLink& get_link(std::size_t device_index) override { return devices_[device_index]; }

  std::vector<QueueAssignment> get_queues() override {
    std::vector<QueueAssignment> assignments;
    for (SocketQueue& queue : queues_) {
      assignments.push_back({assignments.size(), assignments.size() % 2, &queue});
    }
    return assignments;
  }

  std::uint64_t read_overflow_count(std::size_t device_index) override {
    for (std::size_t index = device_index; index < queues_.size(); index += 2) {
      overflow_counts_[device_index] += queues_[index].take_overflow_count();
    }
    return overflow_counts_[device_index];
  }

 private:
  std::array<NetworkDevice, 2> devices_;
  std::array<SegmentationOffloads, 2> offloads_{SegmentationOffloads(devices_[0]),
                                                SegmentationOffloads(devices_[1])};
  /// By receiving device.
  std::array<std::vector<int>, 2> output_sockets_;
  std::deque<SocketQueue> queues_;
  std::array<bool, 2> is_receiving_{};
  std::array<std::uint64_t, 2> overflow_counts_{};
};

}  // namespace

std::unique_ptr<Backend> open_packet_sockets(const BridgeOptions& options) {
  return std::make_unique<SocketBackend>(options);
}

}  // namespace flowring::bridge

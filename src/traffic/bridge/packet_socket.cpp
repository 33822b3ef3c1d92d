#include "traffic/bridge/packet_socket.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <functional>

#include "traffic/bridge/combined_udp.h"
#include "traffic/bridge/flow_backlog.h"
#include "traffic/bridge/frame_hasher.h"
#include "traffic/bridge/frame_segmentation.h"
#include "traffic/bridge/network_device.h"
#include "traffic/bridge/socket_endpoints.h"
#include "traffic/bridge/transmit_backlog.h"
#include "transport/file_descriptor.h"

namespace flowring::bridge {
namespace {

/// The SocketFrame, its entries in PendingFrames and the allocator's overhead.
constexpr std::size_t kFrameOverhead = 128;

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

/// Returns the result of sendmmsg(). `get_parts(frame)` returns its OffloadHeader and its bytes.
int send_messages(const FileDescriptor& socket, const auto& frames, const auto& get_parts) {
  static_assert(kBurstSize <= kMaxTransmitCount);
  std::array<std::array<iovec, 2>, kMaxTransmitCount> parts;
  std::array<mmsghdr, kMaxTransmitCount> messages;
  for (std::size_t index = 0; index < frames.size(); ++index) {
    const auto [offload, bytes] = get_parts(frames[index]);
    parts[index] = {{{const_cast<OffloadHeader*>(offload), sizeof *offload},
                     {const_cast<std::byte*>(bytes.data()), bytes.size()}}};
    messages[index] = {{nullptr, 0, parts[index].data(), parts[index].size(), nullptr, 0, 0}, 0};
  }
  return ::sendmmsg(socket.get(), messages.data(), frames.size(), 0);
}

class SocketQueue final : public FrameQueue {
 public:
  /// Adds its own to `output_sockets`, which are those of all queues with this output device.
  SocketQueue(const NetworkDevice& input_device, const NetworkDevice& output_device,
              const SegmentationOffloads& offloads, std::vector<int>& output_sockets,
              std::size_t buffer_bytes)
      : offloads_(offloads),
        output_sockets_(output_sockets),
        backlog_(buffer_bytes),
        output_socket_(open_output_socket(output_device)),
        reply_socket_(open_output_socket(input_device)) {
    output_sockets.push_back(output_socket_.get());
    const std::size_t mtu = std::min(input_device.get_mtu(), output_device.get_mtu());
    const bool is_veth = input_device.read_description().kind == "veth";
    input_sockets_.emplace_back(input_device,
                                is_veth ? FrameSelection::kNotSctp : FrameSelection::kAll, mtu);
    if (is_veth) {
      input_sockets_.emplace_back(input_device, FrameSelection::kSctp, mtu);
    }
  }

  std::span<InputSocket> get_input_sockets() { return input_sockets_; }

  std::size_t receive_frames(std::span<Frame, kBurstSize> frames, FrameCounts& counts) override {
    if (received_frames_.empty()) {
      for (InputSocket& socket : input_sockets_) {
        socket.read_frames(counts, std::bind_front(&SocketQueue::add_received_frame, this));
      }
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

  Frame get_frame(FrameBuffer* buffer) const override {
    const auto& frame = *static_cast<SocketFrame*>(buffer);
    return {buffer, frame.bytes, get_memory_size(frame), frame.offload.flags != 0};
  }

  void transmit_replies(std::span<const ReplyFrame> replies) override {
    static constexpr OffloadHeader kNoOffload;
    send_messages(reply_socket_, replies, [](const ReplyFrame& reply) {
      return std::pair(&kNoOffload, reply.get_bytes());
    });
  }

  bool has_backlog() const override { return !backlog_.is_empty(); }

  bool retry_frames(FrameCounts& counts) override {
    return has_backlog() &&
           backlog_.retry_frames(Clock::now(), [&](FrameBuffer* buffer, bool may_wait) {
             return send_frame(buffer, may_wait, counts);
           });
  }

  void wait_for_frames(std::chrono::milliseconds timeout) override {
    std::array<pollfd, 2> requests{{{input_sockets_.front().get_descriptor(), POLLIN, 0},
                                    {input_sockets_.back().get_descriptor(), POLLIN, 0}}};
    ::poll(requests.data(), input_sockets_.size(), static_cast<int>(timeout.count()));
  }

 private:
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
    return send_messages(output_socket_, buffers, [](FrameBuffer* buffer) {
      const auto& frame = *static_cast<SocketFrame*>(buffer);
      return std::pair(&frame.offload, ByteSpan(frame.bytes));
    });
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
  std::vector<InputSocket> input_sockets_;
  FileDescriptor output_socket_;
  FileDescriptor reply_socket_;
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
      std::array<std::optional<std::uint16_t>, 2> group_ids;
      for (std::size_t index = device_index; uses_fanout && index < queues_.size(); index += 2) {
        auto* group_id = group_ids.begin();
        for (InputSocket& socket : queues_[index].get_input_sockets()) {
          socket.join_fanout_group(*group_id++);
        }
      }
      for (std::size_t index = device_index; index < queues_.size(); index += 2) {
        std::ranges::for_each(queues_[index].get_input_sockets(), &InputSocket::start_receiving);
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
      for (InputSocket& socket : queues_[index].get_input_sockets()) {
        overflow_counts_[device_index] += socket.take_overflow_count();
      }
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

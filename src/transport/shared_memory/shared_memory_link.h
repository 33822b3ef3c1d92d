#pragma once

#include <array>
#include <vector>

#include "transport/link.h"
#include "transport/shared_memory/message_queue.h"
#include "transport/shared_memory/node_status.h"
#include "transport/shared_memory/shared_mapping.h"

namespace flowring {

/// The memory file of a link. The outer index of each array is the side that reads.
struct LinkMemory {
  /// While true, the reader is awake and the data queue needs no doorbell.
  std::array<std::atomic<bool>, 2> is_polled;
  /// The reader's index of the link plus 1. While it is 0, the writer announces its messages with a
  /// byte on the link's socket.
  std::array<std::atomic<std::uint32_t>, 2> link_numbers;
  /// True until that side removes the link. A socket that closes before then proves its exit.
  std::array<std::atomic<bool>, 2> is_attached;
  std::array<std::array<QueueReleaseCount, kChannels.size()>, 2> release_counts;
  std::array<std::array<QueueMemory, kChannels.size()>, 2> queues;
};

/// One side of a link within a host: a queue per direction and channel, and a Unix socket.
class alignas(2 * kQueueLineSize) SharedMemoryLink final : public Link {
 public:
  enum Side : std::uint8_t { kConnector, kAcceptor };

  /// The output of a node's links since it was last published.
  struct Output {
    /// The links that need a call of notify_peer().
    std::vector<SharedMemoryLink*> written_links;
    bool has_data = false;
    QueuePublisher publisher;
  };

  /// `index` is below kMaxLinkCount, and unique among the node's links.
  SharedMemoryLink(NodeId peer, std::uint32_t index, Side side, FileDescriptor socket,
                   SharedMapping<LinkMemory> memory, Output& output);

  NodeId get_peer() const { return peer_; }
  std::uint32_t get_index() const { return index_; }
  const FileDescriptor& get_socket() const { return socket_; }

  /// Stores what the peer's LinkHello carried. Messages may be sent before that.
  void complete_handshake(SharedMapping<NodeStatus> peer_status, FileDescriptor wakeup_event);
  bool is_handshake_complete() const { return peer_status_ != nullptr; }
  bool has_peer_exited() const { return peer_status_ && peer_status_->has_exited(); }
  bool is_peer_attached() const { return memory_->is_attached[1 - side_].load(); }
  /// Makes the peer see a reset, and not an exit.
  void detach_link();

  bool send_message(Channel channel, MessageParts parts) override;

  enum class Notification : std::uint8_t { kInMemory, kSystemCall, kPeerExited };

  /// Makes the peer notice the messages sent so far. A sequentially consistent fence must precede
  /// it.
  Notification notify_peer();

  /// Starts loading the lines that notify_peer() is likely to use.
  void prefetch_peer_flags() const {
    prefetch_line(&memory_->is_polled);
    if (!was_polled_by_peer_ && peer_link_index_ < kMaxLinkCount) {
      prefetch_line(&peer_status_->sleep_id);
      prefetch_line_for_write(&peer_status_->doorbells[peer_link_index_ / kLinksPerDoorbell]);
    }
  }

  QueueReader& get_reader(Channel channel) {
    return channel == Channel::kData ? data_reader_ : control_reader_;
  }

  /// As QueueReader::read_messages().
  std::size_t read_messages(Channel channel, std::size_t byte_budget,
                            std::vector<InboundMessage>& messages) {
    return get_reader(channel).read_messages(byte_budget, [&](ByteSpan bytes) {
      messages.push_back({peer_, channel, bytes});
    });
  }

  bool has_message(Channel channel) const {
    return (channel == Channel::kData ? data_reader_ : control_reader_).has_message();
  }
  std::size_t get_data_entry_size() const { return data_reader_.get_entry_size(); }
  /// As QueueReader::read_message().
  ByteSpan read_message(Channel channel) {
    const ByteSpan message = get_reader(channel).read_message();
    if (is_partition_data(message)) [[unlikely]] {
      min_read_budget_ = std::max(min_read_budget_, kPartitionReadBudget);
    }
    return message;
  }

  /// Requires a data message. A round reads one message per link, and a client's has more packets
  /// than a reply. With equal budgets, a saturated interface card would start more than it ends,
  /// and a service card would send more writes than it stores.
  std::size_t get_min_read_budget() const {
    const auto* header = ByteReader(data_reader_.peek_message()).read_value<MessageHeader>();
    const bool ends_packets = header != nullptr && (header->type == MessageType::kReplies ||
                                                    header->type == MessageType::kDeferredReplies ||
                                                    header->type == MessageType::kStreamData);
    return std::max<std::size_t>(min_read_budget_, ends_packets ? kChannelByteBudget : 0);
  }
  void set_min_read_budget(std::uint32_t byte_count) { min_read_budget_ = byte_count; }

  /// A snapshot fills the control queue once, whereas data backlogs recur.
  void release_control_memory() { control_writer_.release_unused_memory(); }

  bool is_polled() const { return is_polled_; }
  void set_polled(bool is_polled) {
    is_polled_ = is_polled;
    memory_->is_polled[side_].store(is_polled, std::memory_order_relaxed);
  }
  void enable_doorbells() {
    memory_->link_numbers[side_].store(index_ + 1, std::memory_order_relaxed);
  }

 private:
  /// A handoff's packets wait for the idle ages of whole partitions, which would take a dozen duty
  /// cycles at the usual budget. The controller and the receiver limit how many are in flight.
  static constexpr std::uint32_t kPartitionReadBudget = 320 * 1024;

  static bool is_partition_data(ByteSpan message) {
    return message.size() > kMaxMessageSize * 3 / 4 &&
           reinterpret_cast<const MessageHeader*>(message.data())->type == MessageType::kStreamData;
  }

  // The data channel uses the first two cache lines: one to read, and both to write.
  QueueReader data_reader_;
  NodeId peer_;
  std::uint32_t min_read_budget_ = 0;
  std::uint16_t index_;
  /// At least kMaxLinkCount until the peer's doorbells are known.
  std::uint16_t peer_link_index_ = kMaxLinkCount;
  Side side_;
  bool is_polled_ = false;
  bool was_polled_by_peer_ = false;
  /// By channel: a message was sent after the last notify_peer().
  std::array<bool, kChannels.size()> is_written_{};
  SharedMapping<LinkMemory> memory_;
  SharedMapping<NodeStatus> peer_status_;
  Output& output_;
  QueueWriter data_writer_;
  QueueReader control_reader_;
  QueueWriter control_writer_;
  FileDescriptor socket_;
  FileDescriptor peer_wakeup_event_;
};

}  // namespace flowring

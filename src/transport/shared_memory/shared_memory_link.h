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
  /// While false, the writer announces its messages with a byte on the link's socket.
  std::array<std::atomic<bool>, 2> is_polled;
  std::array<std::array<QueueReleaseCount, kChannels.size()>, 2> release_counts;
  std::array<std::array<QueueMemory, kChannels.size()>, 2> queues;
};

/// One side of a link within a host: a queue per direction and channel, and a Unix socket.
class SharedMemoryLink final : public Link {
 public:
  enum Side : std::uint8_t { kConnector, kAcceptor };

  /// The link appends itself to `written_links` when it needs a call of notify_peer().
  SharedMemoryLink(NodeId peer, Side side, FileDescriptor socket, SharedMapping<LinkMemory> memory,
                   QueuePublisher& publisher, std::vector<SharedMemoryLink*>& written_links);

  NodeId get_peer() const { return peer_; }
  const FileDescriptor& get_socket() const { return socket_; }

  /// Stores what the peer's LinkHello carried. Messages may be sent before that.
  void complete_handshake(SharedMapping<NodeStatus> peer_status, FileDescriptor wakeup_event);
  bool is_handshake_complete() const { return peer_status_ != nullptr; }
  bool has_peer_exited() const { return peer_status_ && peer_status_->has_exited(); }

  bool send_message(Channel channel, MessageParts parts) override;

  /// Makes the peer notice the messages sent so far. A sequentially consistent fence must precede
  /// it. Returns whether a system call was needed.
  bool notify_peer();

  /// Starts loading the flags that notify_peer() reads.
  void prefetch_peer_flags() const {
    prefetch_line(&memory_->is_polled);
    if (is_handshake_complete()) {
      prefetch_line(&peer_status_->sleep_id);
    }
  }

  QueueReader& get_reader(Channel channel) { return readers_[to_index(channel)]; }
  bool has_input() const { return readers_[0].has_message() || readers_[1].has_message(); }

  /// As QueueReader::read_messages().
  std::size_t read_messages(Channel channel, std::size_t byte_budget,
                            std::vector<InboundMessage>& messages) {
    return readers_[to_index(channel)].read_messages(byte_budget, [&](ByteSpan bytes) {
      messages.push_back({peer_, channel, bytes});
      has_new_data_traffic_ |= channel == Channel::kData;
    });
  }

  bool has_message(Channel channel) const { return readers_[to_index(channel)].has_message(); }
  std::size_t get_data_entry_size() const {
    return readers_[to_index(Channel::kData)].get_entry_size();
  }
  /// As QueueReader::read_message().
  ByteSpan read_message(Channel channel) {
    has_new_data_traffic_ |= channel == Channel::kData;
    const ByteSpan message = get_reader(channel).read_message();
    if (is_partition_data(message)) [[unlikely]] {
      min_read_budget_ = std::max(min_read_budget_, kPartitionReadBudget);
    }
    return message;
  }

  std::size_t get_min_read_budget() const { return min_read_budget_; }
  void set_min_read_budget(std::uint32_t byte_count) { min_read_budget_ = byte_count; }

  /// A snapshot fills the control queue once, whereas data backlogs recur.
  void release_control_memory() { writers_[to_index(Channel::kControl)].release_unused_memory(); }

  bool is_polled() const { return is_polled_; }
  bool was_ever_polled() const { return was_ever_polled_; }
  void start_polling();
  /// Returns false, and stays polled, if a message is waiting.
  bool try_stop_polling();

  /// Returns the `now` of the first call after the latest message on the data channel.
  TimePoint update_data_traffic_time(TimePoint now);

 private:
  /// A handoff's packets wait for the idle ages of whole partitions, which would take a dozen duty
  /// cycles at the usual budget. The controller and the receiver limit how many are in flight.
  static constexpr std::uint32_t kPartitionReadBudget = 320 * 1024;

  static bool is_partition_data(ByteSpan message) {
    return message.size() > kMaxMessageSize * 3 / 4 &&
           reinterpret_cast<const MessageHeader*>(message.data())->type == MessageType::kStreamData;
  }

  std::array<QueueReader, kChannels.size()> readers_;
  NodeId peer_;
  std::uint32_t min_read_budget_ = 0;
  Side side_;
  bool is_polled_ = false;
  bool was_ever_polled_ = false;
  bool is_written_ = false;
  bool has_new_data_traffic_ = false;
  std::array<QueueWriter, kChannels.size()> writers_;
  SharedMapping<LinkMemory> memory_;
  SharedMapping<NodeStatus> peer_status_;
  QueuePublisher& publisher_;
  std::vector<SharedMemoryLink*>& written_links_;
  TimePoint data_traffic_time_{};
  FileDescriptor socket_;
  FileDescriptor peer_wakeup_event_;
};

}  // namespace flowring

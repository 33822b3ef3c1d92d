#include "transport/shared_memory/shared_memory_link.h"

#include <sys/socket.h>

namespace flowring {
namespace {

template <typename QueueEnd>
std::array<QueueEnd, 2> attach_queues(LinkMemory& memory, std::size_t reader_side) {
  auto& queues = memory.queues[reader_side];
  auto& release_counts = memory.release_counts[reader_side];
  return {QueueEnd(queues[0], release_counts[0]), QueueEnd(queues[1], release_counts[1])};
}

}  // namespace

SharedMemoryLink::SharedMemoryLink(NodeId peer, Side side, FileDescriptor socket,
                                   SharedMapping<LinkMemory> memory, QueuePublisher& publisher,
                                   std::vector<SharedMemoryLink*>& written_links)
    : readers_(attach_queues<QueueReader>(*memory, side)),
      peer_(peer),
      side_(side),
      writers_(attach_queues<QueueWriter>(*memory, 1 - side)),
      memory_(std::move(memory)),
      publisher_(publisher),
      written_links_(written_links),
      socket_(std::move(socket)) {}

void SharedMemoryLink::complete_handshake(SharedMapping<NodeStatus> peer_status,
                                          FileDescriptor wakeup_event) {
  peer_status_ = std::move(peer_status);
  peer_wakeup_event_ = std::move(wakeup_event);
}

bool SharedMemoryLink::send_message(Channel channel, MessageParts parts) {
  if (!writers_[to_index(channel)].write_message(parts, publisher_)) {
    return false;
  }
  has_new_data_traffic_ |= channel == Channel::kData;
  if (!std::exchange(is_written_, true)) {
    written_links_.push_back(this);
  }
  return true;
}

bool SharedMemoryLink::notify_peer() {
  is_written_ = false;
  // The peer stores `is_polled` or `sleep_id`, then fences, then looks for messages. So either it
  // sees the message, or these loads see its store.
  if (is_handshake_complete() && memory_->is_polled[1 - side_].load()) {
    return peer_status_->wake_if_sleeping(peer_wakeup_event_);
  }
  // If the socket is full, the peer has unread notifications. If it is closed, epoll reports that.
  ::send(socket_.get(), "", 1, MSG_NOSIGNAL);
  return true;
}

void SharedMemoryLink::start_polling() {
  is_polled_ = true;
  was_ever_polled_ = true;
  memory_->is_polled[side_].store(true, std::memory_order_relaxed);
}

bool SharedMemoryLink::try_stop_polling() {
  is_polled_ = false;
  memory_->is_polled[side_].store(false, std::memory_order_relaxed);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (has_input()) {
    start_polling();
  }
  return !is_polled_;
}

TimePoint SharedMemoryLink::update_data_traffic_time(TimePoint now) {
  if (std::exchange(has_new_data_traffic_, false)) {
    data_traffic_time_ = now;
  }
  return data_traffic_time_;
}

}  // namespace flowring

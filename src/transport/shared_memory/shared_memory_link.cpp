#include "transport/shared_memory/shared_memory_link.h"

#include <sys/socket.h>

namespace flowring {
namespace {

template <typename QueueEnd>
QueueEnd attach_queue(LinkMemory& memory, std::size_t reader_side, Channel channel) {
  return {memory.queues[reader_side][to_index(channel)],
          memory.release_counts[reader_side][to_index(channel)]};
}

}  // namespace

SharedMemoryLink::SharedMemoryLink(NodeId peer, std::uint32_t index, Side side,
                                   FileDescriptor socket, SharedMapping<LinkMemory> memory,
                                   Output& output)
    : data_reader_(attach_queue<QueueReader>(*memory, side, Channel::kData)),
      peer_(peer),
      index_(static_cast<std::uint16_t>(index)),
      side_(side),
      memory_(std::move(memory)),
      output_(output),
      data_writer_(attach_queue<QueueWriter>(*memory_, 1 - side, Channel::kData)),
      control_reader_(attach_queue<QueueReader>(*memory_, side, Channel::kControl)),
      control_writer_(attach_queue<QueueWriter>(*memory_, 1 - side, Channel::kControl)),
      socket_(std::move(socket)) {
  memory_->is_attached[side_].store(true);
}

void SharedMemoryLink::detach_link() {
  memory_->is_attached[side_].store(false);
  ::shutdown(socket_.get(), SHUT_RDWR);
}

void SharedMemoryLink::complete_handshake(SharedMapping<NodeStatus> peer_status,
                                          FileDescriptor wakeup_event) {
  peer_status_ = std::move(peer_status);
  peer_wakeup_event_ = std::move(wakeup_event);
}

bool SharedMemoryLink::send_message(Channel channel, MessageParts parts) {
  QueueWriter& writer = channel == Channel::kData ? data_writer_ : control_writer_;
  if (!writer.write_message(parts, output_.publisher)) {
    return false;
  }
  output_.has_data |= channel == Channel::kData;
  if (!is_written_[0] && !is_written_[1]) {
    output_.written_links.push_back(this);
  }
  is_written_[to_index(channel)] = true;
  return true;
}

SharedMemoryLink::Notification SharedMemoryLink::notify_peer() {
  auto needs_doorbell = std::exchange(is_written_, {});
  // The peer clears `is_polled` and stores `sleep_id`, then fences, then looks for messages and
  // doorbells. So either it sees them, or these loads see its stores.
  was_polled_by_peer_ = memory_->is_polled[1 - side_].load();
  needs_doorbell[to_index(Channel::kData)] &= !was_polled_by_peer_;
  if (!needs_doorbell[0] && !needs_doorbell[1]) {
    return Notification::kInMemory;
  }
  if (peer_link_index_ >= kMaxLinkCount && is_handshake_complete()) {
    peer_link_index_ = static_cast<std::uint16_t>(memory_->link_numbers[1 - side_].load() - 1);
  }
  if (peer_link_index_ >= kMaxLinkCount) {
    // If the socket is full, the peer has unread notifications. If it is closed, epoll reports
    // that.
    ::send(socket_.get(), "", 1, MSG_NOSIGNAL);
    return Notification::kSystemCall;
  }
  for (const Channel channel : kChannels) {
    if (needs_doorbell[to_index(channel)]) {
      peer_status_->ring_doorbell(peer_link_index_, channel);
    }
  }
  if (peer_status_->has_exited()) {
    return Notification::kPeerExited;
  }
  return peer_status_->wake_if_sleeping(peer_wakeup_event_) ? Notification::kSystemCall
                                                            : Notification::kInMemory;
}

}  // namespace flowring

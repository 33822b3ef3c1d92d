#include "cluster/control_channel.h"

#include <algorithm>

namespace flowring {
namespace {

using namespace std::chrono_literals;

// Bits of MessageHeader::flags.
constexpr std::uint8_t kFirstSegmentFlag = 1;
constexpr std::uint8_t kLastSegmentFlag = 2;

constexpr std::size_t kMaxSegmentBytes = kMaxMessageSize - sizeof(MessageHeader);
constexpr std::size_t kMaxControlMessageBytes = std::size_t{32} << 20U;
/// A queue at either limit accepts no further message.
constexpr std::size_t kMaxQueuedBytes = std::size_t{8} << 20U;
constexpr std::size_t kMaxQueuedMessages = 256;
/// A queue that makes no progress for this long is discarded.
constexpr Duration kQueueTimeout = 10s;
constexpr Duration kMinRetryDelay = 200us;
constexpr Duration kMaxRetryDelay = 50ms;

}  // namespace

void ControlChannel::send_message(std::span<const NodeId> peers, proto::ControlMessage& message) {
  message.set_cluster_id(state_.get_cluster_id());
  message.set_ring_version(state_.get_version());
  message.set_start_generation(state_.get_start_generation());
  message.set_is_from_embedded_card(is_embedded_card_);
  const auto bytes = std::make_shared<const std::string>(message.SerializeAsString());
  for (const NodeId peer : peers) {
    if (!is_blocked(peer)) {
      const std::size_t offset = send_segments(peer, *bytes, 0);
      if (offset == bytes->size()) {
        continue;
      }
      output_queues_[peer].offset = offset;
    }
    OutputQueue& queue = output_queues_[peer];
    if (queue.byte_count >= kMaxQueuedBytes || queue.messages.size() >= kMaxQueuedMessages) {
      ++discarded_count_;
      continue;
    }
    queue.messages.push_back(bytes);
    queue.byte_count += bytes->size();
  }
}

std::size_t ControlChannel::send_segments(NodeId peer, const std::string& bytes,
                                          std::size_t offset) {
  while (offset < bytes.size()) {
    const std::size_t size = std::min(bytes.size() - offset, kMaxSegmentBytes);
    MessageHeader header{MessageType::kControl};
    header.flags = (offset == 0 ? kFirstSegmentFlag : 0U) |
                   (offset + size == bytes.size() ? kLastSegmentFlag : 0U);
    const ByteSpan payload = std::as_bytes(std::span(bytes.data() + offset, size));
    if (!sink_.send_message(peer, Channel::kControl, {to_bytes(header), payload})) {
      break;
    }
    offset += size;
  }
  return offset;
}

std::optional<proto::ControlMessage> ControlChannel::receive_segment(
    const InboundMessage& segment, const ForeignHandler& handle_foreign_message) {
  ByteReader reader(segment.bytes);
  const auto* header = reader.read_value<MessageHeader>();
  if (header == nullptr || header->type != MessageType::kControl ||
      segment.channel != Channel::kControl) {
    ++malformed_count_;
    return std::nullopt;
  }
  const std::string_view payload(reinterpret_cast<const char*>(reader.get_remaining_bytes().data()),
                                 reader.get_remaining_bytes().size());
  auto partial_input = partial_inputs_.extract(segment.sender);
  std::string bytes;
  if ((header->flags & kFirstSegmentFlag) == 0) {
    if (partial_input.empty() || partial_input.mapped().size() >= kMaxControlMessageBytes) {
      ++malformed_count_;
      return std::nullopt;
    }
    bytes = std::move(partial_input.mapped());
  }
  bytes += payload;
  if ((header->flags & kLastSegmentFlag) != 0) {
    return parse_message(bytes, handle_foreign_message);
  }
  partial_inputs_[segment.sender] = std::move(bytes);
  return std::nullopt;
}

std::optional<proto::ControlMessage> ControlChannel::parse_message(
    std::string_view bytes, const ForeignHandler& handle_foreign_message) {
  proto::ControlMessage message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    ++malformed_count_;
    return std::nullopt;
  }
  if (message.ring_version() != 0 && state_.get_version() != 0 &&
      message.cluster_id() != state_.get_cluster_id()) {
    ++foreign_count_;
    if (handle_foreign_message) {
      handle_foreign_message(message);
    }
    return std::nullopt;
  }
  return message;
}

void ControlChannel::forget_peer(NodeId peer) {
  output_queues_.erase(peer);
  partial_inputs_.erase(peer);
}

void ControlChannel::flush_queue(NodeId peer, OutputQueue& queue, TimePoint now) {
  while (!queue.messages.empty()) {
    const std::string& bytes = *queue.messages.front();
    const std::size_t offset = send_segments(peer, bytes, queue.offset);
    if (offset != queue.offset || !queue.progress_time) {
      queue.progress_time = now;
    }
    if (offset < bytes.size()) {
      queue.offset = offset;
      return;
    }
    queue.offset = 0;
    queue.byte_count -= bytes.size();
    queue.messages.pop_front();
  }
}

TimePoint ControlChannel::process_timeouts(TimePoint now) {
  TimePoint retry_time = TimePoint::max();
  for (auto position = output_queues_.begin(); position != output_queues_.end();) {
    auto& [peer, queue] = *position;
    flush_queue(peer, queue, now);
    const Duration blocked_duration = now - queue.progress_time.value_or(now);
    if (queue.messages.empty() || blocked_duration >= kQueueTimeout) {
      discarded_count_ += queue.messages.size();
      position = output_queues_.erase(position);
    } else {
      retry_time = std::min(retry_time,
                            now + std::clamp(blocked_duration / 4, kMinRetryDelay, kMaxRetryDelay));
      ++position;
    }
  }
  return retry_time;
}

}  // namespace flowring

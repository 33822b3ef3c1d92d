#include "transport/udp/stream.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace flowring {
namespace {

constexpr std::size_t kWordSize = sizeof(std::uint64_t);

constexpr std::size_t get_record_size(std::size_t message_size) {
  return kWordSize + (message_size + kWordSize - 1) / kWordSize * kWordSize;
}

}  // namespace

std::byte* ByteQueue::append(std::size_t size) {
  if (begin_ > get_size()) {  // Moves fewer bytes than were removed.
    bytes_.erase(bytes_.begin(), bytes_.begin() + static_cast<std::ptrdiff_t>(begin_));
    begin_ = 0;
  }
  bytes_.resize(bytes_.size() + size, boost::container::default_init);
  return bytes_.data() + bytes_.size() - size;
}

ByteSpan ByteQueue::append_padded(ByteSpan header, MessageParts parts) {
  const std::size_t padded_size = get_record_size(get_message_size(parts)) - kWordSize;
  std::byte* output = append(header.size() + padded_size);
  std::memset(output + header.size() + padded_size - kWordSize, 0, kWordSize);
  output = std::copy(header.begin(), header.end(), output);
  for (const ByteSpan part : parts) {
    output = std::copy(part.begin(), part.end(), output);
  }
  return get_bytes().last(padded_size);
}

bool SendStream::append_message(MessageParts parts) {
  const std::uint64_t message_size = get_message_size(parts);
  if (buffer_.get_size() + get_record_size(message_size) > kStreamWindowSize) {
    return false;
  }
  buffer_.append_padded(to_bytes(message_size), parts);
  return true;
}

std::size_t SendStream::get_sendable_size() const {
  const std::size_t unsent_size = get_unsent_size();
  if (unsent_size == 0 || segments_.size() == kMaxOutstandingSegmentCount) {
    return 0;
  }
  return std::min<std::size_t>(unsent_size, offset_limit_ - sent_offset_);
}

SendStream::Transmission SendStream::take_segment(std::size_t max_size, std::uint64_t frame_number,
                                                  TimePoint now) {
  std::uint32_t index = 0;
  if (lost_count_ > 0) {
    while (segments_[index].state != SegmentState::kLost) {
      ++index;
    }
    --lost_count_;
    segments_[index].is_retransmitted = true;
  } else {
    index = segments_.size();
    const auto size = static_cast<std::uint32_t>(std::min(max_size, get_sendable_size()));
    segments_.push_back({.offset = sent_offset_, .size = size});
    sent_offset_ += size;
  }
  Segment& segment = segments_[index];
  segment.state = SegmentState::kInFlight;
  segment.frame_number = frame_number;
  segment.send_time = now;
  in_flight_size_ += segment.size;
  return {first_sequence_ + index,
          buffer_.get_bytes().subspan(segment.offset - acknowledged_offset_, segment.size),
          segment.is_retransmitted};
}

std::size_t SendStream::acknowledge_segment(Segment& segment) {
  const SegmentState old_state = std::exchange(segment.state, SegmentState::kAcknowledged);
  in_flight_size_ -= old_state == SegmentState::kInFlight ? segment.size : 0;
  lost_count_ -= old_state == SegmentState::kLost ? 1 : 0;
  if (old_state == SegmentState::kAcknowledged) {
    return 0;
  }
  if (segment.size >= segments_.front().size) {
    first_segment_loss_count_ = 0;
  }
  return segment.size;
}

std::size_t SendStream::apply_acknowledgement(const SegmentAcknowledgement& acknowledgement,
                                              const SelectiveAcknowledgement* selective) {
  if (acknowledgement.next_sequence - first_sequence_ > segments_.size()) {
    return 0;  // Outdated, or for segments that were never sent.
  }
  if (is_serial_before(offset_limit_, acknowledgement.offset_limit)) {
    offset_limit_ = acknowledgement.offset_limit;
  }
  std::size_t acknowledged_size = 0;
  for (; first_sequence_ != acknowledgement.next_sequence; ++first_sequence_) {
    Segment& segment = segments_.front();
    acknowledged_size += acknowledge_segment(segment);
    acknowledged_offset_ += segment.size;
    buffer_.remove_prefix(segment.size);
    segments_.pop_front();
  }
  for (std::size_t index = 0; selective != nullptr && index < segments_.size(); ++index) {
    if ((*selective)[index]) {
      acknowledged_size += acknowledge_segment(segments_[index]);
    }
  }
  return acknowledged_size;
}

SendStream::LossReport SendStream::detect_losses(std::uint64_t received_frame_number,
                                                 TimePoint latest_send_time) {
  LossReport report;
  for (Segment& segment : segments_) {
    const bool is_overtaken = segment.frame_number < received_frame_number;
    if (!is_overtaken && !segment.is_retransmitted) {
      break;  // All following segments were sent later.
    }
    if (!is_overtaken || segment.state != SegmentState::kInFlight) {
      continue;
    }
    if (segment.send_time > latest_send_time) {
      report.overtaken_send_time =
          std::min(segment.send_time, report.overtaken_send_time.value_or(TimePoint::max()));
      continue;
    }
    segment.state = SegmentState::kLost;
    in_flight_size_ -= segment.size;
    ++lost_count_;
    first_segment_loss_count_ += &segment == &segments_.front() ? 1 : 0;
    report.lost_frame_number = std::max(report.lost_frame_number, segment.frame_number);
  }
  return report;
}

void ReceiveStream::insert_segment(std::uint32_t sequence, ByteSpan payload) {
  if (sequence - next_sequence_ >= kMaxOutstandingSegmentCount ||
      buffer_.get_size() + early_size_ + payload.size() > kStreamWindowSize) {
    return;
  }
  if (sequence != next_sequence_) {
    if (early_segments_.try_emplace(sequence, payload.begin(), payload.end()).second) {
      early_size_ += payload.size();
    }
    return;
  }
  append_segment(payload);
  while (const auto entry = early_segments_.extract(next_sequence_)) {
    early_size_ -= entry.mapped().size();
    append_segment(entry.mapped());
  }
}

std::vector<std::byte> ReceiveStream::assemble_segment(std::uint32_t sequence,
                                                       SegmentPartHeader header, ByteSpan part) {
  const std::size_t offset = header.part_index * kSegmentPartSize;
  if (sequence - next_sequence_ >= kMaxOutstandingSegmentCount || offset >= header.segment_size ||
      part.size() != std::min(kSegmentPartSize, header.segment_size - offset)) {
    return {};
  }
  PartialSegment& segment = partial_segments_[sequence];
  if (segment.bytes.size() != header.segment_size) {
    segment = {std::vector<std::byte>(header.segment_size), {}};
  }
  std::ranges::copy(part, &segment.bytes[offset]);
  if (segment.has_part.set(header.part_index).count() < count_parts(header.segment_size)) {
    return {};
  }
  return std::move(partial_segments_.extract(sequence).mapped().bytes);
}

void ReceiveStream::append_segment(ByteSpan payload) {
  std::copy(payload.begin(), payload.end(), buffer_.append(payload.size()));
  partial_segments_.erase(next_sequence_);
  ++next_sequence_;
}

std::uint64_t ReceiveStream::get_next_message_size() const {
  const auto* size = ByteReader(buffer_.get_bytes()).read_value<std::uint64_t>();
  return size == nullptr ? 0 : *size;
}

bool ReceiveStream::has_message() const {
  return !is_corrupt() && buffer_.get_size() >= get_record_size(get_next_message_size());
}

ByteSpan ReceiveStream::read_message() {
  const ByteSpan message = buffer_.get_bytes().subspan(kWordSize, get_next_message_size());
  buffer_.remove_prefix(get_record_size(message.size()));
  read_offset_ += get_record_size(message.size());
  return message;
}

SelectiveAcknowledgement ReceiveStream::get_selective_acknowledgement() const {
  SelectiveAcknowledgement selective;
  for (const auto& [sequence, payload] : early_segments_) {
    selective.set(sequence - next_sequence_);
  }
  return selective;
}

}  // namespace flowring

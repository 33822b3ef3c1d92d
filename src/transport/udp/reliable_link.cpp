#include "transport/udp/reliable_link.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// How long an acknowledgement waits for a segment that can carry it.
constexpr Duration kAcknowledgementDelay = 400us;
constexpr Duration kMinTimeoutMargin = 200us;
constexpr Duration kInitialRoundTripTime = 2ms;
constexpr Duration kMaxProbeInterval = 500ms;

/// A path with a shorter round trip has no queue, and never coalesces.
constexpr Duration kMinCoalescingRoundTripTime = 1ms;
constexpr Duration kMaxCoalescingInterval = 10ms;
constexpr std::size_t kMaxCoalescedSize = std::size_t{16} * 1024;

constexpr std::size_t kMinCongestionWindow = std::size_t{32} * 1024;
constexpr std::size_t kInitialCongestionWindow = std::size_t{128} * 1024;
/// The growth of the congestion window for each window of acknowledged bytes.
constexpr std::size_t kCongestionWindowIncrement = std::size_t{16} * 1024;

/// A host can have thousands of direct links, so their minimums add up to megabytes.
constexpr DelayWindow::Limits kDirectWindowLimits{
    .target_delay = 30ms, .min_size = 2048, .initial_size = std::size_t{32} * 1024};
constexpr DelayWindow::Limits kSharedWindowLimits{.target_delay = 30ms,
                                                  .min_size = std::size_t{16} * 1024,
                                                  .initial_size = std::size_t{64} * 1024};

/// A data segment joins a control segment only if it can be at least this large.
constexpr std::size_t kMinJoinedSegmentSize = 256;

/// After this many losses of one segment, the link sends small frames for kSmallFrameDuration.
constexpr int kMaxSegmentLossCount = 4;
constexpr Duration kSmallFrameDuration = 2s;

std::uint32_t to_timestamp_us(TimePoint time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1us);
}

}  // namespace

ReliableLink::ReliableLink(std::size_t max_body_size)
    : max_segment_size_(max_body_size - sizeof(SegmentHeader)),
      congestion_window_(kInitialCongestionWindow),
      delay_window_(kDirectWindowLimits) {
  advertised_offset_limits_.fill(kInitialStreamPosition + kStreamWindowSize);
}

void ReliableLink::set_batch_interval(Duration interval) {
  if (!std::exchange(batch_interval_, interval)) {
    delay_window_ = DelayWindow(kSharedWindowLimits);
  }
}

bool ReliableLink::send_message(Channel channel, MessageParts parts) {
  SendStream& stream = send_streams_[to_index(channel)];
  // A full stream would take seconds to pass through a small window. The caller can refuse load.
  const bool is_backlogged = channel == Channel::kData && delay_window_.is_reduced() &&
                             stream.get_unsent_size() >= 2 * delay_window_.get_size();
  return !is_backlogged && stream.append_message(parts);
}

bool ReliableLink::handle_frame(std::uint64_t frame_number, ByteSpan body, TimePoint now) {
  SegmentHeader header;
  if (body.size() < sizeof(header)) {
    return false;
  }
  std::memcpy(&header, body.data(), sizeof(header));
  const ByteSpan payload = body.subspan(sizeof(header));
  const bool has_selective = (header.flags & SegmentHeader::kHasSelectiveAcknowledgements) != 0;
  if (header.channel_index >= kChannels.size() ||
      header.received_frame_number > sent_frame_number_ ||
      (header.first_segment_size != 0 &&
       header.first_segment_size + sizeof(header.sequence) > payload.size()) ||
      (has_selective && payload.size() != sizeof(SelectiveAcknowledgements))) {
    return false;
  }

  if (frame_number > received_frame_number_) {
    received_frame_number_ = frame_number;
    timestamp_offset_us_ = header.timestamp_us - to_timestamp_us(now);
  }
  if ((header.flags & SegmentHeader::kRequestsAcknowledgement) != 0) {
    acknowledgement_deadline_ = now;
  }
  if (has_selective) {
    SelectiveAcknowledgements selective;
    std::memcpy(&selective, payload.data(), sizeof(selective));
    handle_acknowledgements(header, &selective, now);
    return true;
  }
  handle_acknowledgements(header, nullptr, now);
  if ((header.flags & SegmentHeader::kHasPart) != 0) {
    return handle_part(header, payload, now);
  }
  if (header.first_segment_size == 0) {
    return handle_segment(header.channel_index, header.sequence, payload, now);
  }
  const ByteSpan rest = payload.subspan(header.first_segment_size);
  std::uint32_t data_sequence = 0;
  std::memcpy(&data_sequence, rest.data(), sizeof(data_sequence));
  return handle_segment(header.channel_index, header.sequence,
                        payload.first(header.first_segment_size), now) &&
         handle_segment(to_index(Channel::kData), data_sequence,
                        rest.subspan(sizeof(data_sequence)), now);
}

/// Returns false if the stream cannot continue.
bool ReliableLink::handle_segment(std::size_t channel_index, std::uint32_t sequence,
                                  ByteSpan payload, TimePoint now) {
  ReceiveStream& stream = receive_streams_[channel_index];
  if (!payload.empty()) {
    stream.insert_segment(sequence, payload);
    acknowledgement_deadline_ =
        std::min(acknowledgement_deadline_, has_gap() ? now : now + get_acknowledgement_delay());
    if (channel_index == to_index(Channel::kData) && !stream.has_gap()) {
      data_receive_time_ = now;
    }
  }
  return !stream.is_corrupt();
}

bool ReliableLink::handle_part(const SegmentHeader& header, ByteSpan payload, TimePoint now) {
  SegmentPartHeader part_header;
  if (payload.size() < sizeof(part_header)) {
    return false;
  }
  std::memcpy(&part_header, payload.data(), sizeof(part_header));
  const std::vector<std::byte> segment = receive_streams_[header.channel_index].assemble_segment(
      header.sequence, part_header, payload.subspan(sizeof(part_header)));
  return handle_segment(header.channel_index, header.sequence, segment, now);
}

void ReliableLink::handle_acknowledgements(const SegmentHeader& header,
                                           const SelectiveAcknowledgements* selective,
                                           TimePoint now) {
  std::array<std::size_t, kChannels.size()> sizes{};
  for (std::size_t index = 0; index < kChannels.size(); ++index) {
    sizes[index] = send_streams_[index].apply_acknowledgement(
        header.acknowledgements[index], selective == nullptr ? nullptr : &(*selective)[index]);
  }
  const std::size_t acknowledged_size = sizes[0] + sizes[1];
  if (acknowledged_size > 0) {
    const auto sample_us =
        static_cast<std::int32_t>(to_timestamp_us(now) - header.echoed_timestamp_us);
    const Duration sample = std::max(sample_us, 1) * 1us;
    update_round_trip_time(sample);
    base_round_trip_.record_sample(sample, delay_window_.is_exhausted(), now);
    if (const std::size_t data_size = sizes[to_index(Channel::kData)]) {
      record_data_acknowledgement(sample, data_size, now);
    }
    congestion_window_ = std::min<std::size_t>(
        congestion_window_ + kCongestionWindowIncrement * acknowledged_size / congestion_window_,
        kStreamWindowSize);
  }
  const bool is_complete = selective != nullptr || (header.flags & SegmentHeader::kHasGap) == 0;
  if (is_complete && header.received_frame_number > acknowledged_frame_number_) {
    acknowledged_frame_number_ = header.received_frame_number;
    loss_deadline_ = now;
    probe_deadline_ = TimePoint::max();  // prepare_frame() restarts the timer.
  }
}

void ReliableLink::record_data_acknowledgement(Duration round_trip, std::size_t size,
                                               TimePoint now) {
  const Duration path_delay = round_trip - base_round_trip_.get_value();
  delay_window_.record_acknowledgement(path_delay, size, get_in_flight_size() + size, now);
  const std::size_t window_count =
      send_streams_[to_index(Channel::kData)].get_unsent_size() / get_window_size(Channel::kData);
  queueing_delay_ = {path_delay + static_cast<int>(window_count) * round_trip, now};
}

TimePoint ReliableLink::get_backlog_progress_time() const {
  const SendStream& output = send_streams_[to_index(Channel::kData)];
  if (!output.is_empty()) {
    return output.get_unsent_size() != 0 || delay_window_.is_reduced() ? queueing_delay_.time
                                                                       : TimePoint::min();
  }
  return receive_streams_[to_index(Channel::kData)].is_empty() ? TimePoint::min()
                                                               : data_receive_time_;
}

void ReliableLink::update_round_trip_time(Duration sample) {
  // One pause of either process must not inflate the timeouts for long.
  sample = std::min(sample, 4 * round_trip_time_.value_or(kInitialRoundTripTime) + 1ms);
  if (!round_trip_time_) {
    round_trip_time_ = sample;
    round_trip_variation_ = sample / 2;
    return;
  }
  const Duration error = sample - *round_trip_time_;
  round_trip_variation_ += (std::chrono::abs(error) - round_trip_variation_) / 4;
  *round_trip_time_ += error / 8;
}

ByteSpan ReliableLink::read_message(Channel channel) {
  ReceiveStream& stream = receive_streams_[to_index(channel)];
  const ByteSpan message = stream.read_message();
  const std::uint32_t unadvertised_size =
      stream.get_acknowledgement().offset_limit - advertised_offset_limits_[to_index(channel)];
  if (unadvertised_size >= kStreamWindowSize / 4) {
    acknowledgement_deadline_ = TimePoint::min();
  }
  return message;
}

void ReliableLink::detect_losses(TimePoint now) {
  const Duration loss_delay = round_trip_time_.value_or(kInitialRoundTripTime) * 5 / 4;
  loss_deadline_ = TimePoint::max();
  for (SendStream& stream : send_streams_) {
    const auto report = stream.detect_losses(acknowledged_frame_number_, now - loss_delay);
    if (report.overtaken_send_time) {
      loss_deadline_ = std::min(loss_deadline_, *report.overtaken_send_time + loss_delay);
    }
    if (stream.get_first_segment_loss_count() >= kMaxSegmentLossCount) {
      small_frame_end_time_ = now + kSmallFrameDuration;
    }
    if (report.lost_frame_number > recovery_frame_number_) {
      recovery_frame_number_ = sent_frame_number_;
      congestion_window_ =
          std::max({congestion_window_ * 7 / 10, kMinCongestionWindow, 2 * max_segment_size_});
    }
  }
}

Duration ReliableLink::get_probe_timeout(TimePoint now) const {
  const Duration timeout = round_trip_time_.value_or(kInitialRoundTripTime) +
                           std::max(4 * round_trip_variation_, kMinTimeoutMargin) +
                           kAcknowledgementDelay + 3 * get_coalescing_interval();
  // Exponential back-off by 9/8: the link resumes within an eighth of an outage's duration.
  return std::min(std::max(timeout, (now - silence_start_time_) / 8), kMaxProbeInterval);
}

std::size_t ReliableLink::get_in_flight_size() const {
  return send_streams_[0].get_in_flight_size() + send_streams_[1].get_in_flight_size();
}

std::size_t ReliableLink::get_window_size(Channel channel) const {
  return channel == Channel::kData ? std::min(congestion_window_, delay_window_.get_size())
                                   : congestion_window_;
}

bool ReliableLink::is_sendable(Channel channel) const {
  // The congestion window applies to each channel separately, so data never blocks control.
  const SendStream& stream = send_streams_[to_index(channel)];
  return stream.get_in_flight_size() < get_window_size(channel) && stream.has_sendable_segment();
}

std::optional<Channel> ReliableLink::find_sendable_channel() const {
  for (const Channel channel : kChannels) {
    if (is_sendable(channel)) {
      return channel;
    }
  }
  return std::nullopt;
}

Duration ReliableLink::get_coalescing_interval() const {
  const Duration excess = round_trip_time_.value_or(Duration{}) - kMinCoalescingRoundTripTime;
  return batch_interval_.value_or(std::clamp(excess, Duration{}, kMaxCoalescingInterval));
}

/// Outlasts the coalescing interval, so that the next segment carries the acknowledgement.
Duration ReliableLink::get_acknowledgement_delay() const {
  return kAcknowledgementDelay + 2 * get_coalescing_interval();
}

bool ReliableLink::should_coalesce_data(TimePoint now) const {
  const SendStream& stream = send_streams_[to_index(Channel::kData)];
  return !batch_interval_ && now != data_send_time_ &&
         now < data_send_time_ + get_coalescing_interval() &&
         stream.get_unsent_size() < kMaxCoalescedSize && !stream.has_lost_segment();
}

bool ReliableLink::prepare_frame(TimePoint now) {
  if (now >= loss_deadline_) {
    detect_losses(now);
  }
  if (send_streams_[0].is_empty() && send_streams_[1].is_empty()) {
    probe_deadline_ = TimePoint::max();
  } else if (probe_deadline_ == TimePoint::max()) {
    silence_start_time_ = now;
    probe_deadline_ = now + get_probe_timeout(now);
  }
  const std::optional<Channel> channel = find_sendable_channel();
  const bool is_coalescing = channel == Channel::kData && should_coalesce_data(now);
  coalescing_deadline_ =
      is_coalescing ? data_send_time_ + get_coalescing_interval() : TimePoint::max();
  return now >= get_deadline() || split_segment_ || (channel && !is_coalescing);
}

SegmentHeader ReliableLink::make_header(TimePoint now) {
  SegmentHeader header{.received_frame_number = received_frame_number_,
                       .timestamp_us = to_timestamp_us(now),
                       .echoed_timestamp_us = to_timestamp_us(now) + timestamp_offset_us_,
                       .flags = has_gap() ? SegmentHeader::kHasGap : std::uint8_t{0}};
  for (std::size_t index = 0; index < kChannels.size(); ++index) {
    header.acknowledgements[index] = receive_streams_[index].get_acknowledgement();
    advertised_offset_limits_[index] = header.acknowledgements[index].offset_limit;
  }
  if (now >= probe_deadline_) {
    header.flags |= SegmentHeader::kRequestsAcknowledgement;
    probe_deadline_ = now + get_probe_timeout(now);
  }
  return header;
}

SendStream::Transmission ReliableLink::take_segment(Channel channel, std::size_t max_size,
                                                    SegmentHeader& header, TimePoint now) {
  data_send_time_ = channel == Channel::kData ? now : data_send_time_;
  const SendStream::Transmission transmission = send_streams_[to_index(channel)].take_segment(
      std::min(max_size, get_window_size(channel)), sent_frame_number_, now);
  if (transmission.is_retransmission || get_in_flight_size() >= get_window_size(channel) / 2) {
    header.flags |= SegmentHeader::kRequestsAcknowledgement;
  }
  return transmission;
}

std::size_t ReliableLink::write_part(SegmentHeader& header, std::byte* payload) {
  SplitSegment& segment = split_segment_.value();
  // The first part varies, so a short queue does not always drop the same ones.
  const SegmentPartHeader part_header{
      static_cast<std::uint16_t>(segment.bytes.size()),
      static_cast<std::uint16_t>(sent_frame_number_ % count_parts(segment.bytes.size()))};
  const ByteSpan rest = ByteSpan(segment.bytes).subspan(part_header.part_index * kSegmentPartSize);
  const std::size_t part_size = std::min(rest.size(), kSegmentPartSize);
  std::memcpy(payload, &part_header, sizeof(part_header));
  std::memcpy(payload + sizeof(part_header), rest.data(), part_size);
  header.channel_index = to_index(segment.channel);
  header.sequence = segment.sequence;
  header.flags |= SegmentHeader::kHasPart;
  if (sent_frame_number_ == segment.last_frame_number) {
    header.flags |= SegmentHeader::kRequestsAcknowledgement;
    split_segment_.reset();
  }
  return sizeof(part_header) + part_size;
}

ReliableLink::OutboundFrame ReliableLink::write_frame(std::byte* body, TimePoint now) {
  SegmentHeader header = make_header(now);
  OutboundFrame frame{.frame_number = ++sent_frame_number_, .body_size = sizeof(header)};
  const auto append_payload = [&](ByteSpan payload) {
    std::memcpy(body + frame.body_size, payload.data(), payload.size());
    frame.body_size += payload.size();
  };

  const std::size_t max_size =
      uses_small_frames(now) ? std::min(max_segment_size_, kSegmentPartSize) : max_segment_size_;
  const std::optional<Channel> channel =
      split_segment_ ? split_segment_->channel : find_sendable_channel();
  SendStream::Transmission first;
  if (channel && !split_segment_) {
    first = take_segment(*channel, max_size, header, now);
    if (first.payload.size() > max_size) {
      const std::uint64_t last_frame_number =
          sent_frame_number_ + count_parts(first.payload.size()) - 1;
      split_segment_ = {*channel,
                        first.sequence,
                        {first.payload.begin(), first.payload.end()},
                        last_frame_number};
      send_streams_[to_index(*channel)].set_last_frame_number(first.sequence, last_frame_number);
    }
  }
  if (split_segment_) {
    frame.is_retransmission = true;
    frame.body_size += write_part(header, body + sizeof(header));
  } else if (channel) {
    header.channel_index = to_index(*channel);
    header.sequence = first.sequence;
    frame.is_retransmission = first.is_retransmission;
    append_payload(first.payload);
    const std::size_t used_size = first.payload.size() + sizeof(first.sequence);
    if (channel == Channel::kControl && used_size + kMinJoinedSegmentSize <= max_size &&
        is_sendable(Channel::kData) &&
        !send_streams_[to_index(Channel::kData)].has_lost_segment()) {
      const auto second = take_segment(Channel::kData, max_size - used_size, header, now);
      header.first_segment_size = first.payload.size();
      append_payload(to_bytes(second.sequence));
      append_payload(second.payload);
    }
  } else if (has_gap()) {
    header.flags |= SegmentHeader::kHasSelectiveAcknowledgements;
    for (const ReceiveStream& stream : receive_streams_) {
      append_payload(to_bytes(stream.get_selective_acknowledgement()));
    }
  }
  if (!channel || !has_gap()) {  // The frame reports every received segment.
    acknowledgement_deadline_ = TimePoint::max();
  }
  std::memcpy(body, &header, sizeof(header));
  return frame;
}

TimePoint ReliableLink::get_deadline() const {
  return std::min(
      {acknowledgement_deadline_, loss_deadline_, probe_deadline_, coalescing_deadline_});
}

}  // namespace flowring

#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "transport/udp/base_round_trip.h"
#include "transport/udp/delay_window.h"
#include "transport/udp/stream.h"

namespace flowring {

/// The start of the body of a FrameType::kStream frame. A segment or, with
/// kHasSelectiveAcknowledgements, one SelectiveAcknowledgement per channel follows.
struct SegmentHeader {
  static constexpr std::uint8_t kRequestsAcknowledgement = 1;  ///< Without the usual delay.
  static constexpr std::uint8_t kHasGap = 2;  ///< `acknowledgements` omits received segments.
  static constexpr std::uint8_t kHasSelectiveAcknowledgements = 4;
  static constexpr std::uint8_t kHasPart = 8;  ///< A SegmentPartHeader and its part follow.

  std::array<SegmentAcknowledgement, kChannels.size()> acknowledgements{};
  /// The highest frame number that the sender has received.
  std::uint64_t received_frame_number = 0;
  std::uint32_t timestamp_us = 0;
  /// The `timestamp_us` of frame `received_frame_number`, plus the time since it arrived.
  std::uint32_t echoed_timestamp_us = 0;
  std::uint32_t sequence = 0;
  std::uint8_t channel_index = 0;
  std::uint8_t flags = 0;
  /// If not 0, the segment has only this size. A 32-bit sequence number and a segment of the data
  /// channel follow it.
  std::uint16_t first_segment_size = 0;
};
static_assert(sizeof(SegmentHeader) == 40);

/// One side of a reliable, ordered, flow-controlled link over unreliable frames. Performs no I/O.
///
/// Every transmission has a new frame number. A segment is lost if a later frame has arrived and
/// 1.25 round trips have passed. When acknowledgements stop, the link sends small probes, whose
/// answer reveals the losses, so a slow or paused receiver causes no retransmission.
///
/// On a slow path, small amounts of data wait for up to one round trip after the previous
/// segment. Queueing lengthens the round trip, so the frame rate settles below the path's limit.
///
/// If a segment keeps getting lost while only smaller frames arrive, the link sends small frames
/// for a while, and retransmits larger segments in parts.
class ReliableLink {
 public:
  struct OutboundFrame {
    std::uint64_t frame_number = 0;  ///< Starts at 1 and never repeats.
    std::size_t body_size = 0;
    bool is_retransmission = false;
  };

  explicit ReliableLink(std::size_t max_body_size);

  /// Declares that the caller carries the messages of many nodes, and batches them at `interval`.
  /// The link then holds no data back, and starts with a larger window.
  void set_batch_interval(Duration interval);

  /// Returns false, and queues nothing, if the channel is full.
  bool send_message(Channel channel, MessageParts parts);

  /// Returns false if `body` is malformed. Invalidates the messages read so far.
  bool handle_frame(std::uint64_t frame_number, ByteSpan body, TimePoint now);

  bool has_message(Channel channel) const {
    return receive_streams_[to_index(channel)].has_message();
  }
  /// Both require has_message().
  std::size_t get_next_message_size(Channel channel) const {
    return receive_streams_[to_index(channel)].get_next_message_size();
  }
  ByteSpan read_message(Channel channel);

  /// Runs the timers that are due and returns whether write_frame() has a frame to write.
  bool prepare_frame(TimePoint now);
  /// Writes at most `max_body_size` bytes. Requires that prepare_frame() has just returned true.
  OutboundFrame write_frame(std::byte* body, TimePoint now);

  /// Returns whether the path has lately seemed to drop large frames.
  bool uses_small_frames(TimePoint now) const { return now < small_frame_end_time_; }

  /// Returns the time of the next timer. Valid after prepare_frame() has returned false.
  TimePoint get_deadline() const;

  bool has_unacknowledged_data() const {
    return !send_streams_[to_index(Channel::kData)].is_empty();
  }
  std::optional<Duration> get_round_trip_time() const { return round_trip_time_; }
  /// Returns how much longer than on an idle path a new message on the data channel would take.
  Duration get_queueing_delay(TimePoint now) const {
    return queueing_delay_.get_current_delay(now);
  }
  /// Returns when a backlog of data last moved. While sent data is unacknowledged, only
  /// acknowledgements count, because the peer's data still arrives across a one-way cut.
  TimePoint get_backlog_progress_time() const;
  /// Returns for how long the link has waited for any acknowledgement.
  Duration get_silence(TimePoint now) const {
    return probe_deadline_ == TimePoint::max() ? Duration{} : now - silence_start_time_;
  }

 private:
  using SelectiveAcknowledgements = std::array<SelectiveAcknowledgement, kChannels.size()>;

  /// A retransmission whose parts take consecutive frames.
  struct SplitSegment {
    Channel channel{};
    std::uint32_t sequence = 0;
    std::vector<std::byte> bytes;
    std::uint64_t last_frame_number = 0;
  };

  void handle_acknowledgements(const SegmentHeader& header,
                               const SelectiveAcknowledgements* selective, TimePoint now);
  bool handle_segment(std::size_t channel_index, std::uint32_t sequence, ByteSpan payload,
                      TimePoint now);
  bool handle_part(const SegmentHeader& header, ByteSpan payload, TimePoint now);
  void record_data_acknowledgement(Duration round_trip, std::size_t size, TimePoint now);
  void update_round_trip_time(Duration sample);
  void detect_losses(TimePoint now);
  Duration get_probe_timeout(TimePoint now) const;
  std::size_t get_in_flight_size() const;
  std::size_t get_window_size(Channel channel) const;
  bool is_sendable(Channel channel) const;
  std::optional<Channel> find_sendable_channel() const;
  Duration get_coalescing_interval() const;
  Duration get_acknowledgement_delay() const;
  bool should_coalesce_data(TimePoint now) const;
  bool has_gap() const { return receive_streams_[0].has_gap() || receive_streams_[1].has_gap(); }
  SegmentHeader make_header(TimePoint now);
  SendStream::Transmission take_segment(Channel channel, std::size_t max_size,
                                        SegmentHeader& header, TimePoint now);
  /// Writes the next part of `split_segment_` to `payload`, and returns its size.
  std::size_t write_part(SegmentHeader& header, std::byte* payload);

  std::size_t max_segment_size_;
  std::array<SendStream, kChannels.size()> send_streams_;
  std::array<ReceiveStream, kChannels.size()> receive_streams_;

  // Sending.
  std::uint64_t sent_frame_number_ = 0;
  /// The peer has reported exactly which segments had arrived when it received this frame.
  std::uint64_t acknowledged_frame_number_ = 0;
  /// Losses up to this frame have already reduced the congestion window.
  std::uint64_t recovery_frame_number_ = 0;
  std::size_t congestion_window_;
  DelayWindow delay_window_;
  DelaySample queueing_delay_;
  BaseRoundTrip base_round_trip_;
  std::optional<Duration> batch_interval_;
  std::optional<Duration> round_trip_time_;
  Duration round_trip_variation_{};
  TimePoint loss_deadline_ = TimePoint::max();
  TimePoint probe_deadline_ = TimePoint::max();
  TimePoint silence_start_time_{};
  /// When the data channel last sent a segment.
  TimePoint data_send_time_{};
  TimePoint coalescing_deadline_ = TimePoint::max();
  TimePoint small_frame_end_time_ = TimePoint::min();
  std::optional<SplitSegment> split_segment_;

  // Receiving.
  std::uint64_t received_frame_number_ = 0;
  TimePoint data_receive_time_{};
  /// That frame's `timestamp_us` minus its arrival time on the local clock.
  std::uint32_t timestamp_offset_us_ = 0;
  std::array<std::uint32_t, kChannels.size()> advertised_offset_limits_{};
  TimePoint acknowledgement_deadline_ = TimePoint::max();
};

}  // namespace flowring

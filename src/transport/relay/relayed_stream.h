#pragma once

#include "transport/relay/envelope.h"
#include "transport/udp/delay_window.h"
#include "transport/udp/stream.h"

namespace flowring {

/// Both directions of one channel between two nodes whose hosts have relays. Performs no I/O.
///
/// Delivers each message once and in order, although a relay that exits or overflows loses
/// envelopes and a change of relay reorders them. The sender keeps a message until the peer has
/// read it. The receiver discards what is out of order, and requests a retransmission (go-back-N).
/// The window keeps a slow reader from filling the relays.
class RelayedStream {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(50);

  class Output {
   public:
    virtual ~Output() = default;
    /// `header` lacks the fields that identify the link. Returns false if it queued nothing.
    virtual bool send_envelope(Channel channel, EnvelopeHeader header, ByteSpan message) = 0;
  };

  /// `output` must outlive the stream.
  RelayedStream(Channel channel, Output& output) : output_(output), channel_(channel) {}

  /// Returns false, and queues nothing, if the window is full.
  bool send_message(MessageParts parts);
  /// Makes both ends detect a loss within a round trip. Call when envelopes may have been lost;
  /// process_tick() finds the other losses later.
  void resynchronize();

  /// Invalidates the messages read so far. `queueing_delay` is that between the two hosts.
  void handle_envelope(const Envelope& envelope, Duration queueing_delay, TimePoint now);

  /// Returns the offset after the last message that send_message() took.
  std::uint32_t get_send_offset() const {
    return acknowledged_offset_ + unacknowledged_.get_size();
  }
  /// Returns the offset after the last message that arrived in order.
  std::uint32_t get_receive_offset() const { return read_offset_ + unread_.get_size(); }

  bool has_message() const { return unread_.get_size() != 0; }
  /// Requires has_message().
  std::size_t get_next_message_size() const { return get_next_header().message_size; }
  /// Returns the next message, 8-byte aligned. Requires has_message().
  ByteSpan read_message();

  /// Call after handle_envelope() and read_message(). Sends what the peer waits for.
  void flush_output();
  /// Call every kTickInterval. Returns whether the stream needs another tick.
  bool process_tick();

 private:
  /// The relays' own window keeps the network's queues short, and their control queues are apart.
  /// This one only moves a long backlog to the sender, which can refuse load.
  static constexpr DelayWindow::Limits kDataWindowLimits{
      .target_delay = std::chrono::milliseconds(100),
      .min_size = kMaxMessageSize,
      .initial_size = kStreamWindowSize};
  /// The relays carry all control messages in one queue. A small, fixed window keeps the snapshots
  /// for joining cards from delaying the heartbeat replies to others.
  static constexpr DelayWindow::Limits kControlWindowLimits{
      .target_delay = {}, .min_size = 2 * kMaxMessageSize, .initial_size = 2 * kMaxMessageSize};

  const EnvelopeHeader& get_next_header() const {
    return *reinterpret_cast<const EnvelopeHeader*>(unread_.get_bytes().data());
  }
  bool awaits_answer() const { return unacknowledged_.get_size() != 0; }
  void transmit_messages();
  bool send_envelope(EnvelopeHeader header, ByteSpan message);
  void handle_unexpected_offset(const EnvelopeHeader& header);
  void handle_acknowledgement(std::uint32_t offset, Duration queueing_delay, TimePoint now);

  Output& output_;
  ByteQueue unread_;          ///< Envelopes from `read_offset_`.
  ByteQueue unacknowledged_;  ///< Envelopes from `acknowledged_offset_`.
  /// The prefix of `unacknowledged_` that was transmitted since the last retransmission request.
  std::uint32_t in_flight_size_ = 0;
  std::uint32_t acknowledged_offset_ = kInitialStreamPosition;
  std::uint32_t read_offset_ = kInitialStreamPosition;
  /// The `read_offset_` that the peer was last told.
  std::uint32_t reported_offset_ = kInitialStreamPosition;
  /// The offset that caused a retransmission request, until its message arrives. Meanwhile only a
  /// probe causes another request, so a gap does not cause one for each envelope behind it.
  std::optional<std::uint32_t> gap_end_offset_;
  std::uint8_t unacknowledged_tick_count_ = 0;
  std::uint8_t unreported_tick_count_ = 0;
  Channel channel_;
  bool is_acknowledgement_requested_ = false;
  bool needs_retransmission_request_ = false;
  DelayWindow window_{channel_ == Channel::kData ? kDataWindowLimits : kControlWindowLimits};
};

}  // namespace flowring

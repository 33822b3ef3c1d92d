#pragma once

#include "transport/relay/envelope.h"
#include "transport/udp/delay_window.h"
#include "transport/udp/stream.h"

namespace flowring {

/// Both directions of one channel between two nodes whose hosts have relays. Performs no I/O.
///
/// The relays keep the order, and lose envelopes only when one restarts or overflows. So the stream
/// has coarse timers, and after a loss it repeats everything that is unacknowledged. Its window
/// keeps a slow reader from filling the relays.
class RelayedStream {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(50);

  class Output {
   public:
    virtual ~Output() = default;
    /// `header` lacks the fields that identify the link.
    virtual void send_envelope(Channel channel, EnvelopeHeader header, ByteSpan padded_message) = 0;
  };

  /// `output` must outlive the stream.
  RelayedStream(Channel channel, Output& output) : output_(output), channel_(channel) {}

  /// Returns false, and sends nothing, if the window is full.
  bool send_message(MessageParts parts);
  /// Invalidates the messages read so far. `queueing_delay` is that between the two hosts.
  void handle_envelope(const Envelope& envelope, Duration queueing_delay, TimePoint now);

  bool has_message() const { return unread_.get_size() != 0; }
  /// Requires has_message().
  std::size_t get_next_message_size() const {
    return Envelope(unread_.get_bytes()).header.message_size;
  }
  /// Returns the next message, 8-byte aligned. Requires has_message().
  ByteSpan read_message();

  /// Sends an acknowledgement if the peer waits for one that no message has carried.
  void send_requested_acknowledgement();
  void resend_messages();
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

  std::uint32_t get_send_offset() const {
    return acknowledged_offset_ + static_cast<std::uint32_t>(unacknowledged_.get_size());
  }
  void send_envelope(EnvelopeHeader header, ByteSpan padded_message);
  void send_empty_envelope(EnvelopeType type);
  void handle_acknowledgement(std::uint32_t offset, Duration queueing_delay, TimePoint now);

  Output& output_;
  ByteQueue unacknowledged_;  ///< Envelopes from `acknowledged_offset_`.
  ByteQueue unread_;          ///< Envelopes from `read_offset_`.
  std::uint32_t acknowledged_offset_ = kInitialStreamPosition;
  std::uint32_t read_offset_ = kInitialStreamPosition;
  /// The `read_offset_` that the peer was last told.
  std::uint32_t reported_offset_ = kInitialStreamPosition;
  std::uint8_t unacknowledged_tick_count_ = 0;
  std::uint8_t unreported_tick_count_ = 0;
  Channel channel_;
  bool is_acknowledgement_requested_ = false;
  bool is_probing_ = false;
  DelayWindow window_{channel_ == Channel::kData ? kDataWindowLimits : kControlWindowLimits};
};

}  // namespace flowring

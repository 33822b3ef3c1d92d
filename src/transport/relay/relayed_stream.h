#pragma once

#include "transport/relay/envelope.h"
#include "transport/udp/delay_window.h"
#include "transport/udp/stream.h"

namespace flowring {

/// Both directions of one channel between two nodes whose hosts have relays. Performs no I/O.
///
/// The relays keep the order, and lose envelopes only when one fails or overflows. The stream
/// detects that and repeats nothing: its owner resets the link. Its window keeps a slow reader from
/// filling the relays.
class RelayedStream {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(50);

  class Output {
   public:
    virtual ~Output() = default;
    /// `header` lacks the fields that identify the link. Returns false if it queued nothing.
    virtual bool send_envelope(Channel channel, EnvelopeHeader header, MessageParts parts) = 0;
  };

  /// `output` must outlive the stream.
  RelayedStream(Channel channel, Output& output) : output_(output), channel_(channel) {}

  /// Returns false, and sends nothing, if the window or the output is full.
  bool send_message(MessageParts parts);
  /// Sends a probe, and repeats it until the peer sends anything on this stream.
  void start_probing();

  /// Returns false if an earlier envelope was lost. Invalidates the messages read so far.
  /// `queueing_delay` is that between the two hosts.
  bool handle_envelope(const Envelope& envelope, Duration queueing_delay, TimePoint now);

  bool has_message() const { return unread_.get_size() != 0; }
  /// Requires has_message().
  std::size_t get_next_message_size() const { return get_next_header().message_size; }
  /// Returns the next message, 8-byte aligned. Requires has_message().
  ByteSpan read_message();

  /// Sends an acknowledgement if the peer waits for one that no message has carried.
  void send_requested_acknowledgement();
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
  std::uint32_t get_in_flight_size() const { return send_offset_ - acknowledged_offset_; }
  bool awaits_answer() const { return get_in_flight_size() != 0 || is_probing_; }
  bool send_envelope(EnvelopeHeader header, MessageParts parts);
  void handle_acknowledgement(std::uint32_t offset, Duration queueing_delay, TimePoint now);

  Output& output_;
  ByteQueue unread_;  ///< Envelopes from `read_offset_`.
  std::uint32_t send_offset_ = kInitialStreamPosition;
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

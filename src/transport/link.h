#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "transport/transport_config.h"
#include "wire/state_machine.h"

// What shared memory, UDP and relayed links have in common.

namespace flowring {

inline constexpr std::array kChannels{Channel::kControl, Channel::kData};

constexpr std::size_t to_index(Channel channel) { return static_cast<std::size_t>(channel); }

/// One cycle stops reading a channel after kChannelByteBudget bytes, and all data channels after
/// kCycleByteBudget bytes. This bounds the time until the control channels are read again,
/// and keeps the copies that a cycle makes of its input in the L2 cache.
inline constexpr std::size_t kChannelByteBudget = std::size_t{24} * 1024;
inline constexpr std::size_t kCycleByteBudget = std::size_t{96} * 1024;

/// Links have room for the relays' headers in front of the largest message.
inline constexpr std::size_t kMaxLinkMessageSize = kMaxMessageSize + 72;

using MessageParts = std::initializer_list<ByteSpan>;

inline std::size_t get_message_size(MessageParts parts) {
  std::size_t size = 0;
  for (const ByteSpan part : parts) {
    size += part.size();
  }
  return size;
}

/// The sending side of a link.
class Link {
 public:
  virtual ~Link() = default;
  /// As MessageSink::send_message().
  virtual bool send_message(Channel channel, MessageParts parts) = 0;
};

/// Sleeps until one of `descriptors` is readable, a signal arrives or `timeout` has passed.
void wait_until_readable(std::array<int, 2> descriptors, Duration timeout);

struct TransportCounters {
  std::uint64_t messages_sent = 0;
  std::uint64_t messages_received = 0;
  std::uint64_t sends_blocked = 0;
  std::uint64_t links_reset = 0;
  std::uint64_t sleeps = 0;
  std::uint64_t shared_memory_notifications = 0;
  std::uint64_t shared_memory_open_errors = 0;
  std::uint64_t shared_memory_rejected_handshakes = 0;
  std::uint64_t udp_datagrams_sent = 0;
  std::uint64_t udp_datagrams_received = 0;
  std::uint64_t udp_bytes_sent = 0;
  std::uint64_t udp_send_errors = 0;
  std::uint64_t udp_retransmissions = 0;
  std::uint64_t udp_dropped_malformed = 0;
  std::uint64_t udp_dropped_wrong_version = 0;
  std::uint64_t udp_dropped_wrong_receiver = 0;
  std::uint64_t udp_dropped_forged = 0;
  std::uint64_t udp_dropped_replayed = 0;
  std::uint64_t udp_dropped_closed_link = 0;
  std::uint64_t relay_frames_sent = 0;
  std::uint64_t relay_frames_dropped = 0;
  std::uint64_t relay_resynchronizations = 0;

  std::map<std::string, std::uint64_t> to_map() const;
};

/// The state that a Transport shares with its endpoints.
struct LinkContext {
  /// Each kind is logged at most once in 10 seconds.
  enum class Warning : std::uint8_t { kVersion, kAuthentication, kAddress, kSend, kOpen, kKey };

  void log_warning(Warning kind, const std::string& text);
  void log_version_mismatch(const std::string& source, std::uint16_t version);
  bool has_pending_event(NodeId peer) const;
  bool has_pending_reset(NodeId peer) const;

  TransportConfig config;
  KeySource keys{config.cluster_key, config.key_file};
  /// The time given to the transport's latest call.
  TimePoint now{};
  TransportCounters counters{};
  /// Events that the state machine has yet to receive.
  std::vector<PeerEvent> pending_events{};
  /// The unread messages of network links whose peers have exited. They precede `pending_events`.
  std::vector<InboundMessage> final_messages{};
  std::map<Warning, TimePoint> next_warning_times{};
};

}  // namespace flowring

#pragma once

#include <cstdint>

#include "conntrack/record.h"

namespace flowring {

/// TCP's bits of a RecordValue. A pair has one bit for each value of Request::is_reversed().
namespace tcp_flags {

// Bits of `shared_flags`.
inline constexpr std::uint8_t kFinSeenPair = 0x0C;
/// Only in kEstablished, which has seen no FIN: packets are decided as in kSynReceived.
inline constexpr std::uint8_t kRestarted = 0x04;
inline constexpr std::uint8_t kSimultaneousOpen = 0x10;
/// The last packet was a SYN that left the state unchanged. A SYN-ACK now restarts the connection.
inline constexpr std::uint8_t kLastWasIgnoredSyn = 0x20;
/// The last packet was an RST in the original direction. A SYN now reuses the tuple.
inline constexpr std::uint8_t kLastWasOriginalReset = 0x40;

// Bits of `local_flags`.
inline constexpr std::uint8_t kAckKnownPair = 0x03;
/// The last packet was a kData segment in this direction.
inline constexpr std::uint8_t kLastWasDataPair = 0x0C;
/// An RST in this direction closed the connection with a plausible but inexact sequence number.
inline constexpr std::uint8_t kInexactResetPair = 0x30;

}  // namespace tcp_flags

/// Returns the bit of `pair`, two adjacent bits, that belongs to a direction.
constexpr std::uint8_t select_direction_bit(std::uint8_t pair, bool is_reversed) {
  return static_cast<std::uint8_t>((pair & pair >> 1U) << static_cast<unsigned>(is_reversed));
}

/// Returns true after an RST, or after a FIN from each side. The state alone does not say that: a
/// retransmitted FIN advances it.
inline bool is_fully_closed(const RecordValue& value) {
  return value.state == RecordState::kClosed ||
         (value.shared_flags & tcp_flags::kFinSeenPair) == tcp_flags::kFinSeenPair;
}

/// Advances `max_ack`, unless `acknowledgement` is further ahead than TCP's largest window.
inline void record_acknowledgement(RecordValue& value, bool is_reversed,
                                   std::uint32_t acknowledgement) {
  constexpr std::uint32_t kMaxWindow = 1U << 30U;
  const auto direction = static_cast<unsigned>(is_reversed);
  const std::uint32_t flags = value.local_flags;
  const std::uint32_t is_known =
      flags >> direction & select_direction_bit(tcp_flags::kAckKnownPair, false);
  const std::uint32_t advance = acknowledgement - value.max_ack[direction];
  const auto is_applied = static_cast<std::uint32_t>((advance & -is_known) < kMaxWindow);
  value.max_ack[direction] += advance & -is_applied;
  value.local_flags = flags | select_direction_bit(tcp_flags::kAckKnownPair, is_reversed);
}

inline void record_data_segment(RecordValue& value, bool is_reversed,
                                std::uint32_t acknowledgement) {
  record_acknowledgement(value, is_reversed, acknowledgement);
  value.local_flags = (value.local_flags & ~tcp_flags::kLastWasDataPair) |
                      select_direction_bit(tcp_flags::kLastWasDataPair, is_reversed);
}

}  // namespace flowring

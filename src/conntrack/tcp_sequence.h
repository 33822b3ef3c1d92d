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
/// Only in kClosed: Linux would have closed the connection on an RST that may be wrong. Packets are
/// decided as in kClosed, but the record keeps the timeout of an open connection, unless it also
/// has kProvisionalReset.
inline constexpr std::uint8_t kUnverifiedReset = 0x10;
/// The last packet was a SYN that left the state unchanged. A SYN-ACK now restarts the connection.
inline constexpr std::uint8_t kLastWasIgnoredSyn = 0x20;
/// The last packet was an RST in the original direction. A SYN now reuses the tuple.
inline constexpr std::uint8_t kLastWasOriginalReset = 0x40;

// Bits of `local_flags`.
/// `max_ack` of this direction is current. Otherwise it is a lower bound that a rollback has
/// restored, or 0 if it is unknown.
inline constexpr std::uint8_t kAckCurrentPair = 0x03;
/// Only in kLastAck: the last packet was the answer to an ignored SYN.
inline constexpr std::uint8_t kLastWasChallengeAck = 0x08;
/// Only in kClosed: no FIN preceded the RST, so as in Linux, a SYN does not reuse the tuple.
inline constexpr std::uint8_t kFinsFollowReset = 0x08;
/// Only with kUnverifiedReset: that RST is probably right, so the record has the timeout of a
/// closed connection until another segment of either side.
inline constexpr std::uint8_t kProvisionalReset = 0x10;

static_assert(kAckCurrentPair == RecordValue::kAckFlags);

}  // namespace tcp_flags

/// Returns the bit of `pair`, two adjacent bits, that belongs to a direction.
constexpr std::uint8_t select_direction_bit(std::uint8_t pair, bool is_reversed) {
  return static_cast<std::uint8_t>((pair & pair >> 1U) << static_cast<unsigned>(is_reversed));
}

inline bool has_unverified_reset(const RecordValue& value) {
  return value.state == RecordState::kClosed &&
         (value.shared_flags & tcp_flags::kUnverifiedReset) != 0 &&
         (value.local_flags & tcp_flags::kProvisionalReset) == 0;
}

/// Returns true if the client has reset a picked-up connection before any reply.
inline bool is_aborted_pickup(const RecordValue& value) {
  return value.state == RecordState::kUnreplied &&
         (value.shared_flags & tcp_flags::kLastWasOriginalReset) != 0;
}

/// Returns true after a credible RST, or after a FIN from each side. The state alone does not say
/// that: a retransmitted FIN advances it.
inline bool is_fully_closed(const RecordValue& value) {
  return (value.state == RecordState::kClosed && !has_unverified_reset(value)) ||
         (value.shared_flags & tcp_flags::kFinSeenPair) == tcp_flags::kFinSeenPair;
}

/// Returns true if the record has kSteadyFlag but not kDirtyFlag, and `sequence` is its direction's
/// `max_ack`. Branch-free.
inline bool is_steady_sequence(const RecordValue& value, bool is_reversed, std::uint32_t sequence) {
  constexpr unsigned kCheckedFlags = RecordValue::kSteadyFlag | RecordValue::kDirtyFlag;
  return ((value.max_ack[static_cast<std::size_t>(is_reversed)] ^ sequence) |
          ((value.local_flags & kCheckedFlags) ^ RecordValue::kSteadyFlag)) == 0;
}

}  // namespace flowring

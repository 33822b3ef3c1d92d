#pragma once

#include <array>
#include <cstdint>

#include "conntrack/record.h"
#include "packet/packet_kind.h"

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
/// Only in kLastAck and kTimeWait: a listing had the state, so both sides have sent a FIN. The FIN
/// flags count only those since the load, which may belong to the tuple's next connection.
inline constexpr std::uint8_t kLoadedClosed = 0x10;
/// The last packet was a SYN that left the state unchanged. A SYN-ACK now restarts the connection.
inline constexpr std::uint8_t kLastWasIgnoredSyn = 0x20;
/// The last packet was an RST in the original direction. A SYN now reuses the tuple.
inline constexpr std::uint8_t kLastWasOriginalReset = 0x40;

// Bits of `local_flags`.
/// `max_ack` of this direction is current. Otherwise it is a lower bound that a failed owner has
/// replicated, or 0 if it is unknown.
inline constexpr std::uint8_t kAckCurrentPair = 0x03;
/// Only in kLastAck: the last packet was the answer to an ignored SYN.
inline constexpr std::uint8_t kLastWasChallengeAck = 0x08;
/// Only in kClosed: no FIN preceded the RST, so as in Linux, a SYN does not reuse the tuple.
inline constexpr std::uint8_t kFinsFollowReset = 0x08;
/// Only in kClosed without a FIN flag: a listing had the connection as half-closed.
inline constexpr std::uint8_t kLoadedHalfClosed = 0x08;
/// Only in kEstablished: the replicas have the current `max_ack` of both directions, so it stays
/// current after a failover. The first advance is a write that clears the flag.
inline constexpr std::uint8_t kAcksSaved = RecordValue::kFixedAckFlag;
/// Only with kUnverifiedReset: that RST is probably right, so the record has the timeout of a
/// closed connection until another segment of either side.
inline constexpr std::uint8_t kProvisionalReset = RecordValue::kFixedAckFlag;
/// Only in kLastAck and kTimeWait: a segment has satisfied is_late_segment().
inline constexpr std::uint8_t kLateSegment = RecordValue::kFixedAckFlag;

static_assert(kAckCurrentPair == RecordValue::kVolatileFlags);

}  // namespace tcp_flags

/// An acknowledgement number that is further ahead is ignored.
inline constexpr std::uint32_t kMaxTcpWindow = 1U << 30U;
/// How far an RST that follows its sender's data may be ahead of the peer's acknowledgements.
inline constexpr std::uint32_t kMaxUnacknowledgedBytes = 65535;
/// See is_late_segment().
inline constexpr std::uint32_t kMinLateIntervalMs = 3000;

/// Returns the bit of `pair`, two adjacent bits, that belongs to a direction.
constexpr std::uint8_t select_direction_bit(std::uint8_t pair, bool is_reversed) {
  return static_cast<std::uint8_t>((pair & pair >> 1U) << static_cast<unsigned>(is_reversed));
}

inline bool has_saved_acks(const RecordValue& value) {
  return value.state == RecordState::kEstablished &&
         (value.local_flags & tcp_flags::kAcksSaved) != 0;
}

/// Returns true if the next write may set kAcksSaved.
inline bool can_save_acks(const RecordValue& value) {
  return value.state == RecordState::kEstablished &&
         (value.local_flags & tcp_flags::kAckCurrentPair) == tcp_flags::kAckCurrentPair;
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

/// Returns true for the states that follow a second FIN, which may be a retransmission.
constexpr bool follows_second_fin(RecordState state) {
  return state == RecordState::kLastAck || state == RecordState::kTimeWait;
}

/// Returns true after a credible RST, or after a FIN from each side. The state alone does not say
/// that: a retransmitted FIN advances it.
inline bool is_fully_closed(const RecordValue& value) {
  return (value.state == RecordState::kClosed && !has_unverified_reset(value)) ||
         (value.shared_flags & tcp_flags::kFinSeenPair) == tcp_flags::kFinSeenPair ||
         (follows_second_fin(value.state) && (value.shared_flags & tcp_flags::kLoadedClosed) != 0);
}

/// Returns true if nothing but an RST that may be wrong has ended an established connection.
inline bool is_open_after_reset(const RecordValue& value) {
  return has_unverified_reset(value) && (value.shared_flags & tcp_flags::kFinSeenPair) == 0 &&
         (value.local_flags & tcp_flags::kLoadedHalfClosed) == 0;
}

/// Returns true for a segment that shows a host to be retransmitting after both FINs. Its interval
/// doubles each time, and would soon exceed the timeout of a closed connection.
inline bool is_late_segment(const RecordValue& value, PacketKind kind, std::int64_t idle_ms) {
  return idle_ms >= kMinLateIntervalMs && follows_second_fin(value.state) &&
         is_fully_closed(value) && !value.is_listed() &&
         (kind == PacketKind::kData || kind == PacketKind::kTcpFin);
}

inline bool has_late_segment(const RecordValue& value) {
  return follows_second_fin(value.state) && (value.local_flags & tcp_flags::kLateSegment) != 0;
}

/// Returns the size of the aligned range within which `max_ack` advances without a write. With 512
/// MiB, a replica's number is never so far behind that a comparison with it wraps around.
constexpr std::uint32_t get_ack_range_size(std::uint8_t local_flags) {
  return (local_flags & RecordValue::kFixedAckFlag) != 0 ? 1U : 1U << 29U;
}

/// Returns one bit for each comparison of numbers or times that the decision of a segment makes,
/// apart from the test of expiry. The TransitionCache relies on the completeness of this list.
inline std::uint32_t classify_segment(const RecordValue& value, PacketKind kind, bool is_reversed,
                                      std::uint32_t sequence, std::uint32_t idle_ms) {
  std::uint32_t bits = 0;
  const auto compare = [&](std::uint32_t number, std::uint32_t limit) {
    // The compiler's own code has twice the instructions.
    asm("cmp %2, %1\n\tadc %0, %0" : "+r"(bits) : "r"(number), "ri"(limit) : "cc");
  };
  const std::uint32_t own_ack = value.max_ack[static_cast<std::size_t>(is_reversed)];
  const std::uint32_t peer_ack = value.max_ack[static_cast<std::size_t>(!is_reversed)];
  compare(own_ack, 1);
  compare(peer_ack, 1);
  compare(idle_ms, 1);
  compare(idle_ms, kMinLateIntervalMs);
  if (is_tcp_reset(kind)) [[unlikely]] {
    compare(sequence, 1);
    compare(sequence - peer_ack, 1);
    compare(sequence - peer_ack, kMaxUnacknowledgedBytes + 1);
    compare(sequence - peer_ack, 1U << 31U);
  } else {
    compare(sequence - own_ack, 1);
    compare(sequence - own_ack, kMaxTcpWindow);
    compare(sequence ^ own_ack, get_ack_range_size(0));
  }
  return bits;
}

/// Returns true if the record has kSteadyFlag but not kDirtyFlag, and `sequence` can replace a
/// direction's `max_ack` without a write. One comparison checks all three.
inline bool is_steady_sequence(const RecordValue& value, bool is_reversed, std::uint32_t sequence) {
  static constexpr auto kRangeSizes = [] {
    constexpr unsigned kCheckedFlags = RecordValue::kSteadyFlag | RecordValue::kDirtyFlag;
    std::array<std::uint32_t, 256> sizes{};
    for (unsigned flags = 0; flags < sizes.size(); ++flags) {
      if ((flags & kCheckedFlags) == RecordValue::kSteadyFlag) {
        sizes[flags] = get_ack_range_size(static_cast<std::uint8_t>(flags));
      }
    }
    return sizes;
  }();
  return (value.max_ack[static_cast<std::size_t>(is_reversed)] ^ sequence) <
         kRangeSizes[value.local_flags];
}

/// Applies a kData segment whose `acknowledgement` satisfies is_steady_sequence(). Branch-free.
inline void record_steady_segment(RecordValue& value, bool is_reversed,
                                  std::uint32_t acknowledgement) {
  static_assert(select_direction_bit(tcp_flags::kAckCurrentPair, false) == 1);
  const auto direction = static_cast<unsigned>(is_reversed);
  const std::uint32_t advance = acknowledgement - value.max_ack[direction];
  // All ones if `acknowledgement` is older than `max_ack`. A comparison compiles to a branch.
  const std::uint32_t older_mask = -(advance >> 31U);
  value.max_ack[direction] += advance & ~older_mask;
  value.local_flags |= (1 + older_mask) << direction;
}

}  // namespace flowring

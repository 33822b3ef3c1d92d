#pragma once

#include <emmintrin.h>

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "base/device_path_id.h"
#include "conntrack/sctp_state.h"
#include "packet/flow_key.h"

namespace flowring {

enum class RecordState : std::uint8_t {
  kEmpty = 0,      ///< An unused table slot.
  kTombstone = 1,  ///< A deleted record.
  /// Also a TCP connection that was picked up in mid-stream, until its first reply.
  kUnreplied = 2,
  kReplied = 3,
  kSynSent = 4,
  kSynSent2 = 5,
  kSynReceived = 6,
  kEstablished = 7,
  kFinWait = 8,
  kCloseWait = 9,
  kLastAck = 10,
  kTimeWait = 11,
  kClosed = 12,
  /// An SCTP record's state is one of these two plus its SctpState. It is assured once it has been
  /// established with packets from both sides.
  kSctpUnassured = 16,
  kSctpAssured = 24,
};

constexpr bool is_live_state(RecordState state) { return state > RecordState::kTombstone; }
constexpr bool is_tcp_state(RecordState state) {
  return state >= RecordState::kSynSent && state <= RecordState::kClosed;
}
constexpr bool is_sctp_state(RecordState state) { return state >= RecordState::kSctpUnassured; }
constexpr bool is_sctp_assured(RecordState state) { return state >= RecordState::kSctpAssured; }

constexpr SctpState get_sctp_state(RecordState state) {
  return static_cast<SctpState>(static_cast<unsigned>(state) % kSctpStateCount);
}

constexpr RecordState make_record_state(SctpState state, bool is_assured = false) {
  const RecordState base = is_assured ? RecordState::kSctpAssured : RecordState::kSctpUnassured;
  return static_cast<RecordState>(static_cast<unsigned>(base) + static_cast<unsigned>(state));
}

/// The mutable part of a record.
struct RecordValue {
  /// Bits of `local_flags`. Bits 0, 1, 3 and 4 belong to the protocol's state machine.
  /// kVolatileFlags: those that a packet may change without a write.
  static constexpr std::uint8_t kVolatileFlags = 0x03;
  /// kListedFlag: a load created the record, and no packet has opened or closed its connection
  /// since. Each change is a write.
  static constexpr std::uint8_t kListedFlag = 0x04;
  /// kChangeTimeFlag: only in kUnreplied and kReplied, and not for TCP. See get_change_age_ms().
  static constexpr std::uint8_t kChangeTimeFlag = 0x08;
  /// kFixedAckFlag: each change of `max_ack` is a write.
  static constexpr std::uint8_t kFixedAckFlag = 0x10;
  /// kRestartedTimerFlag: `last_seen_ms` is the time of a failover, not of a packet. Together with
  /// kExactAgeFlag it has another meaning: see has_deadline().
  static constexpr std::uint8_t kRestartedTimerFlag = 0x20;
  /// kCarriedFlags: those that travel with the record to other cards.
  static constexpr std::uint8_t kCarriedFlags = 0x7F;
  /// kSteadyFlag: under `policy_generation`, a kData packet in either direction is accepted as
  /// established and changes only `max_ack` and `last_seen_ms`. Revalidation keeps that true.
  /// See also TrackerRules::find_forward_side().
  static constexpr std::uint8_t kSteadyFlag = 0x40;
  /// kDirtyFlag: a replica may not have acknowledged this value. Only the service card uses it.
  static constexpr std::uint8_t kDirtyFlag = 0x80;

  /// Bits of `shared_flags`; the others belong to the protocol's state machine.
  /// kOriginReversedFlag: the high endpoint of the key opened the connection.
  static constexpr std::uint8_t kOriginReversedFlag = 0x01;
  /// kReplySeenFlag: a valid packet has travelled in the reply direction.
  static constexpr std::uint8_t kReplySeenFlag = 0x02;
  /// kExactAgeFlag: no packet has restarted the idle timer since the last replicated write, so a
  /// repair need not restart it (rule 9). Such a record never has kSteadyFlag.
  static constexpr std::uint8_t kExactAgeFlag = 0x80;

  /// Bits of `extra_flags`.
  /// kAuthenticatedFlag: the packet that opened the connection had an IPv6 authentication header.
  static constexpr std::uint8_t kAuthenticatedFlag = 0x01;
  /// kLostAcksFlag: a failed owner may have seen higher TCP acknowledgement numbers than `max_ack`,
  /// and segments from before its failure may still arrive. See Partition::get_current_value().
  static constexpr std::uint8_t kLostAcksFlag = 0x02;
  /// kSavedStateFlag: only with kDirtyFlag. A second card has stored the record, apart from its
  /// idle timer, its acknowledgement numbers and their marks. Only the service card uses it.
  static constexpr std::uint8_t kSavedStateFlag = 0x04;

  /// The idle time at which a record with a deadline expires. It exceeds every idle timeout.
  static constexpr std::uint32_t kDeadlineIdleMs = 1U << 31U;

  /// The bits of `max_ack[0]` that hold the time of a change. The next bit is set, so the steady
  /// path takes the `sequence` of a datagram for an old acknowledgement number.
  static constexpr std::uint32_t kChangeTimeMask = (1U << 28U) - 1;

  static constexpr std::size_t kLastWordOffset = 12;

  /// The highest acknowledgement number seen, indexed by Request::is_reversed(). Every write
  /// carries it, but most changes cause none: see get_ack_range_size().
  std::array<std::uint32_t, 2> max_ack;
  /// to_tick_ms() of the last packet. Between cards it travels as an idle age.
  std::uint32_t last_seen_ms;
  RecordState state : 5;           ///< Replicated.
  std::uint8_t extra_flags : 3;    ///< Replicated.
  std::uint8_t shared_flags;       ///< Replicated.
  std::uint8_t local_flags;        ///< See kCarriedFlags.
  std::uint8_t policy_generation;  ///< Of this card. 0 means that no policy was evaluated.

  /// Returns the four bytes from `state` on.
  std::uint32_t get_last_word() const {
    std::uint32_t word = 0;
    std::memcpy(&word, reinterpret_cast<const std::byte*>(this) + kLastWordOffset, sizeof word);
    return word;
  }
  /// Returns the three bytes from `state` to `local_flags`.
  std::uint32_t get_state_word() const { return get_last_word() & 0xFFFFFFU; }
  /// Copies `value`, and applies set_dirty(true) and set_saved_state().
  void assign_dirty(const RecordValue& value, bool is_state_saved) {
    constexpr std::uint32_t kSavedBit = kSavedStateFlag << 5U;
    const std::uint32_t last_word =
        (value.get_last_word() & ~kSavedBit) | kDirtyFlag << 16U | (is_state_saved ? kSavedBit : 0);
    *this = value;
    std::memcpy(reinterpret_cast<std::byte*>(this) + kLastWordOffset, &last_word, sizeof last_word);
  }
  /// Builds a value in a register. A copy of one that was built in memory would wait for the stores
  /// of its fields.
  static RecordValue from_words(std::uint64_t max_ack, std::uint32_t last_seen_ms,
                                std::uint32_t state_word, std::uint8_t policy_generation) {
    const std::uint64_t last_word = state_word | std::uint32_t{policy_generation} << 24U;
    return std::bit_cast<RecordValue>(
        _mm_set_epi64x(static_cast<std::int64_t>(last_word << 32U | last_seen_ms),
                       static_cast<std::int64_t>(max_ack)));
  }

  bool is_live() const { return is_live_state(state); }
  bool is_origin_reversed() const { return (shared_flags & kOriginReversedFlag) != 0; }
  bool is_reply_seen() const { return (shared_flags & kReplySeenFlag) != 0; }
  /// Returns the direction in which the policy admitted the record's latest connection.
  bool is_opener_reversed() const {
    return is_origin_reversed() !=
           (is_sctp_state(state) && (local_flags & sctp_flags::kOpenedByReplySide) != 0);
  }
  bool is_authenticated() const { return (extra_flags & kAuthenticatedFlag) != 0; }
  bool has_lost_acks() const { return (extra_flags & kLostAcksFlag) != 0; }
  bool is_listed() const { return (local_flags & kListedFlag) != 0; }
  bool has_exact_age() const { return (shared_flags & kExactAgeFlag) != 0; }

  void set_dirty(bool is_dirty) {
    local_flags = (local_flags & ~kDirtyFlag) | (is_dirty ? kDirtyFlag : 0);
  }
  bool has_saved_state() const {
    return (local_flags & kDirtyFlag) == 0 || (extra_flags & kSavedStateFlag) != 0;
  }
  void set_saved_state(bool is_saved) {
    extra_flags = (extra_flags & ~kSavedStateFlag) | (is_saved ? kSavedStateFlag : 0);
  }

  bool has_change_time() const {
    return (state == RecordState::kUnreplied || state == RecordState::kReplied) &&
           (local_flags & kChangeTimeFlag) != 0;
  }
  /// Returns the time since the flow was created or first replied, modulo three days. Requires
  /// has_change_time().
  std::uint32_t get_change_age_ms(std::uint32_t now_ms) const {
    return (now_ms - max_ack[0]) & kChangeTimeMask;
  }
  /// Changes nothing unless `is_enabled`.
  void set_change_time(std::uint32_t time_ms, bool is_enabled = true) {
    const std::uint32_t mask = -static_cast<std::uint32_t>(is_enabled);
    max_ack[0] ^= (max_ack[0] ^ ((time_ms & kChangeTimeMask) + kChangeTimeMask + 1)) & mask;
    local_flags |= kChangeTimeFlag & mask;
  }

  void mark_exact_age() {
    local_flags &= ~(kSteadyFlag | (has_deadline() ? 0 : kRestartedTimerFlag));
    shared_flags |= kExactAgeFlag;
  }

  /// Returns true if, until its next packet, the record expires at a time that no setting affects.
  bool has_deadline() const {
    return (shared_flags & kExactAgeFlag) != 0 && (local_flags & kRestartedTimerFlag) != 0;
  }
  void set_deadline(std::uint32_t deadline_ms) {
    mark_exact_age();
    local_flags |= kRestartedTimerFlag;
    last_seen_ms = deadline_ms - kDeadlineIdleMs;
  }
  /// Makes the record count as expired under any timeout and grace period.
  void mark_expired(std::uint32_t now_ms) { set_deadline(now_ms - kDeadlineIdleMs / 16); }

  /// Rule 9: allows for acknowledgements that a failed owner applied without a write.
  void assume_lost_acks() {
    // No number advances in a handshake. A picked-up connection is kUnreplied.
    const bool may_have_advanced =
        state == RecordState::kEstablished
            ? (local_flags & kFixedAckFlag) == 0
            : state == RecordState::kUnreplied ||
                  (state > RecordState::kEstablished && is_tcp_state(state));
    extra_flags |= may_have_advanced ? kLostAcksFlag : 0;
    local_flags &= ~kVolatileFlags;
  }

  /// Rule 9: allows for packets that a failed owner applied until `end_ms` without a write.
  void assume_lost_packets(std::uint32_t end_ms) {
    last_seen_ms = end_ms;
    shared_flags &= ~kExactAgeFlag;
    local_flags = (local_flags & ~kSteadyFlag) | kRestartedTimerFlag;
    assume_lost_acks();
  }

  /// As assume_lost_packets(), for packets that would have been writes of this value.
  void assume_lost_writes(std::uint32_t end_ms) {
    local_flags &= ~(state == RecordState::kEstablished ? kFixedAckFlag : 0);
    assume_lost_packets(end_ms);
  }
};

/// A record or a tombstone.
template <typename Address>
struct Entry {
  FlowKey<Address> key;
  RecordValue value;

  /// The devices of the connection's first packet. Replicated.
  DevicePathId device_path_id = 0;
};

static_assert(sizeof(RecordValue) == 16 &&
              offsetof(RecordValue, shared_flags) == RecordValue::kLastWordOffset + 1);
static_assert(static_cast<unsigned>(RecordState::kSctpAssured) + kSctpStateCount <= 1U << 5U);

}  // namespace flowring

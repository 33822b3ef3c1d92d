#pragma once

#include <array>
#include <cstdint>

#include "conntrack/resent_packet.h"

namespace flowring {

/// What the owner must know of a decision that continues a record's connection.
struct RecordUpdate {
  /// kLocal or kWrite, or kNone if the decision is of another kind, or an order-dependent write.
  RecordChange change = RecordChange::kNone;
  /// See has_state_change().
  bool keeps_state : 1 = false;
  /// See is_unconfirmed(). No update enters such a state, which would need admission.
  bool leaves_quota : 1 = false;
  bool is_confirmation : 1 = false;
  /// See WriteResult::is_reset.
  bool is_reset : 1 = false;
};

/// `decision` is the owner's for `request`, which is not re-sent, and the live `value`.
template <typename Address>
RecordUpdate describe_update(const Request<Address>& request, const RecordValue& value,
                             const Decision& decision) {
  const bool was_unconfirmed = is_unconfirmed(value.state);
  const bool stays_unconfirmed = is_unconfirmed(decision.value.state);
  if ((decision.change != RecordChange::kLocal && decision.change != RecordChange::kWrite) ||
      decision.is_new_record || (stays_unconfirmed && !was_unconfirmed) ||
      is_order_dependent_write(request, value, decision)) [[unlikely]] {
    return {};
  }
  return {decision.change, !has_state_change(value, decision.value),
          was_unconfirmed && !stays_unconfirmed, is_confirmation(value.state, decision.value.state),
          depends_on_local_state(request)};
}

/// The effect of a TCP segment that is accepted as established, by the policy's established rule.
struct Transition {
  /// Returns Decision::value. Branch-free.
  RecordValue compute_value(const RecordValue& value, bool is_reversed, std::uint32_t sequence,
                            std::uint32_t now_ms) const {
    const std::uint32_t difference =
        (value.max_ack[static_cast<std::size_t>(is_reversed)] ^ sequence) * stores_sequence;
    const std::uint64_t acks = std::bit_cast<std::uint64_t>(value.max_ack) ^
                               std::uint64_t{difference}
                                   << (32U * static_cast<unsigned>(is_reversed));
    const std::uint32_t time_ms =
        value.last_seen_ms + (now_ms - value.last_seen_ms) * restarts_timer;
    return RecordValue::from_words(acks, time_ms, state_word, value.policy_generation);
  }

  /// See RecordValue::get_state_word().
  std::uint32_t state_word = 0;
  std::uint8_t stores_sequence = 0;
  std::uint8_t restarts_timer = 0;
  /// With RecordChange::kNone, only decide_packet() can decide the segment.
  RecordUpdate update;
};

/// Memoizes decide_packet() for the TCP segments whose decision needs no key. The state machine
/// reads only a record's flags and the outcomes of classify_segment(), so few cases occur, and
/// looking one up needs neither a decryption nor an unpredictable branch. Not thread-safe. See
/// journal/decisions/short-write-path.md.
class TransitionCache {
 public:
  /// Returns an idle time below which no TCP record has expired. It is 0 while `rules` make every
  /// decision depend on the key.
  static std::uint32_t compute_idle_limit_ms(const TrackerRules& rules, RecordState state);

  /// Requires a `value` that has a TCP state, that `rules` have validated, and whose idle time is
  /// below compute_idle_limit_ms(). `flags` are the FlowKey::flags of a packet without an
  /// authentication header. The next call invalidates the result.
  const Transition& find_transition(const RecordValue& value, std::uint8_t flags,
                                    std::uint32_t sequence, const TrackerRules& rules,
                                    std::uint32_t now_ms) {
    using Key = FlowKey<Ipv6Address>;
    const std::uint32_t segment_class =
        classify_segment(value, static_cast<PacketKind>(flags & Key::kKindMask),
                         (flags & Key::kReversedFlag) != 0, sequence, now_ms - value.last_seen_ms);
    const std::uint64_t signature =
        (std::uint64_t{segment_class} << 24U | value.get_state_word()) << 8U | flags;
    const Entry& entry = entries_[get_home_index(signature)];
    return entry.signature == signature
               ? entry.transition
               : find_or_add_transition(signature, value, flags, sequence, rules, now_ms);
  }

 private:
  static constexpr unsigned kIndexBitCount = 10;

  struct alignas(16) Entry {
    /// 0 if the entry is empty.
    std::uint64_t signature = 0;
    Transition transition;
  };

  static std::size_t get_home_index(std::uint64_t signature) {
    return signature * 0x9E3779B97F4A7C15 >> (64 - kIndexBitCount);
  }
  const Transition& find_or_add_transition(std::uint64_t signature, const RecordValue& value,
                                           std::uint8_t flags, std::uint32_t sequence,
                                           const TrackerRules& rules, std::uint32_t now_ms);

  std::array<Entry, 1U << kIndexBitCount> entries_;
  std::size_t entry_count_ = 0;
};

}  // namespace flowring

#pragma once

#include "conntrack/result_log.h"
#include "conntrack/tracker.h"

namespace flowring {

/// Returns true if the writes of such packets leave a WriteResult. Fragment records recognize a
/// repeated attempt by its nonce.
constexpr bool has_write_result(PacketKind kind) {
  return kind < PacketKind::kLaterFragment && !is_stateless(kind);
}

/// Returns true if rule 17 lets several such packets of one connection be in flight together.
constexpr bool allows_concurrent_packets(PacketKind kind) {
  return is_payload_kind(kind) || kind == PacketKind::kTcpSyn || kind == PacketKind::kRelatedLookup;
}

/// `previous` is the value of the entry that the packet found.
inline WriteResult make_write_result(std::uint32_t packet_number, const RecordValue& previous,
                                     Verdict verdict) {
  WriteResult result{packet_number, verdict};
  result.previous_state = previous.state;
  result.previous_shared_flags = previous.shared_flags;
  result.previous_local_flags = previous.local_flags;
  return result;
}

/// Rule 18: replaces `decision` if the re-sent packet must not act on it. It is the result of
/// decide_packet() for `value`, the flow's entry.
template <typename Address>
void revise_decision(const Request<Address>& request, const EarlierAttempts& attempts,
                     const RecordValue& value, const TrackerRules& rules, std::uint32_t now_ms,
                     DevicePathIds path_ids, Decision& decision) {
  constexpr Verdict kTimeout = make_verdict(Action::kTimeout, Reason::kUnavailable);
  const auto changes_state = [](const RecordValue& before, const Decision& after) {
    return after.change == RecordChange::kCreate ||
           (after.change == RecordChange::kWrite && has_state_change(before, after.value));
  };
  const bool is_payload = is_payload_kind(request.get_kind());
  std::optional<Verdict> verdict = attempts.verdict;
  if (!verdict && attempts.is_indeterminate &&
      (is_payload ? changes_state(value, decision) : !is_lookup(request.get_kind()))) {
    verdict = kTimeout;
  }
  if (!verdict && allows_concurrent_packets(request.get_kind()) && attempts.next_write) {
    // An earlier attempt preceded that write and changed nothing, if only because it was refused.
    RecordValue previous = value;
    previous.state = attempts.next_write->previous_state;
    previous.shared_flags = attempts.next_write->previous_shared_flags;
    previous.local_flags =
        attempts.next_write->previous_local_flags & ~RecordValue::kRestartedTimerFlag;
    previous.last_seen_ms = now_ms;
    previous.policy_generation = rules.policy_generation;
    const Decision earlier =
        decide_packet(request, previous.is_live() ? &previous : nullptr, rules, now_ms, path_ids);
    verdict = changes_state(previous, earlier) ? kTimeout : earlier.verdict;
  }
  if (!verdict) {
    return;
  }
  // A failover can have made the record forget that the packet's number is its current one.
  const bool only_repeats_number =
      is_tcp_state(value.state) && *verdict == decision.verdict &&
      decision.change <= RecordChange::kWrite && decision.change != RecordChange::kNone &&
      !decision.has_expired && !changes_state(value, decision) &&
      decision.value.max_ack == value.max_ack && decision.device_path_id == path_ids.record;
  if (!only_repeats_number) {
    decision = {{}, kNoRule, *verdict, RecordChange::kNone};
  }
}

}  // namespace flowring

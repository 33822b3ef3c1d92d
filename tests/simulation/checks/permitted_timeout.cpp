#include "simulation/checks/permitted_timeout.h"

#include <algorithm>

namespace flowring::simulation {
namespace {

bool may_write(const Operation& operation) {
  return operation.packet.kind != PacketKind::kRelatedLookup;
}

bool has_next_write(const Flow& flow, const Operation& operation) {
  return std::any_of(&operation + 1, flow.operations.data() + flow.operations.size(),
                     [&](const Operation& other) {
                       return other.ingress_id == operation.ingress_id && may_write(other);
                     });
}

bool has_concurrent_write(const Flow& flow, const Operation& operation) {
  return std::ranges::any_of(flow.operations, [&](const Operation& other) {
    return other.ingress_id != operation.ingress_id && may_write(other) &&
           other.end_time >= operation.start_time;
  });
}

bool is_segment(const Operation& operation) {
  return operation.packet.kind == PacketKind::kData || operation.packet.kind == PacketKind::kTcpFin;
}

/// Returns whether `operation` may have deleted the record, or begun the tuple's next connection.
bool may_end_connection(const Flow& flow, const Operation& operation) {
  const auto may_have_verdict = [](const Operation& other, Verdict verdict) {
    return !other.is_decided() || other.verdict == verdict;
  };
  const auto may_be_ignored_syn = [&](const Operation& other) {
    return other.packet.kind == PacketKind::kTcpSyn && other.start_time <= operation.end_time &&
           may_have_verdict(other, kAcceptEstablished);
  };
  switch (operation.packet.kind) {
    case PacketKind::kDeleteRecord:
      return may_have_verdict(operation, kAcceptEstablished);
    case PacketKind::kTcpSyn:
      return may_have_verdict(operation, kAcceptNew) || operation.verdict == kDropPolicy;
    case PacketKind::kTcpSynAck:  // It restarts a connection only as the answer to such a SYN.
      return may_have_verdict(operation, kAcceptEstablished) &&
             std::ranges::any_of(flow.operations, may_be_ignored_syn);
    default:
      return false;
  }
}

/// Returns whether `reset` may have been checked against the number of `segment`, which takes a
/// segment of its receiver. It was not if a later number that no failover loses was in effect.
bool may_have_found_number(const Flow& flow, const Operation& reset, const Operation& segment) {
  constexpr std::uint32_t kMaxLostAdvance = kAckNumbers[1] - kAckNumbers[0];
  if (reset.packet.is_from_server == segment.packet.is_from_server) {
    return false;
  }
  return std::ranges::none_of(flow.operations, [&](const Operation& later) {
    const auto may_intervene = [&](const Operation& other) {
      return other.end_time >= later.start_time && other.start_time <= reset.end_time &&
             (other.packet.kind == PacketKind::kTcpSynAck || may_end_connection(flow, other));
    };
    return is_segment(later) && later.packet.is_from_server == segment.packet.is_from_server &&
           later.packet.sequence > segment.packet.sequence + kMaxLostAdvance &&
           later.verdict == kAcceptEstablished && later.end_time < reset.start_time &&
           std::ranges::none_of(flow.operations, may_intervene);
  });
}

/// Returns true for a segment whose number a concurrent RST of another ingress may have found, if
/// the connection may then have ended, so that its second attempt would be dropped or misapplied.
bool may_have_verified_reset(const Flow& flow, const Operation& operation,
                             const Periods& policy_loads, const Periods& policy_denials,
                             Duration max_hold) {
  if (flow.type != FlowType::kTcp || !is_segment(operation)) {
    return false;
  }
  // An owner has only an upper bound on the age of the first attempt.
  const TimePoint start_time = operation.start_time - max_hold / 16;
  return std::ranges::any_of(flow.operations, [&](const Operation& reset) {
    const TimePoint reset_time = std::max(start_time, reset.start_time);
    const auto may_follow_reset = [&](const Operation& other) {
      return other.end_time >= reset_time && may_end_connection(flow, other);
    };
    return reset.packet.is_reset() && reset.ingress_id != operation.ingress_id &&
           reset.end_time >= start_time && reset.verdict != kDropUnknown &&
           may_have_found_number(flow, reset, operation) &&
           (std::ranges::any_of(flow.operations, may_follow_reset) ||
            (policy_loads.has_overlap(start_time, operation.end_time) &&
             policy_denials.has_overlap(reset_time, operation.end_time)));
  });
}

}  // namespace

bool is_permitted_timeout(const Flow& flow, const Operation& operation,
                          const RefusalMonitor& refusals, const Periods& policy_loads,
                          const Periods& policy_denials, Duration max_hold) {
  if (operation.verdict != make_verdict(Action::kTimeout, Reason::kUnavailable) ||
      !operation.is_resent) {
    return false;
  }
  if (may_have_verified_reset(flow, operation, policy_loads, policy_denials, max_hold)) {
    return true;
  }
  // An interface card reports any refusal for `max_hold`, and an owner remembers that for as long,
  // on slow clocks.
  const TimePoint first_refusal_time = operation.start_time - max_hold * 204 / 100;
  return has_next_write(flow, operation) &&
         (policy_loads.has_overlap(operation.start_time, operation.end_time) ||
          refusals.has_own_refusal(flow, operation) ||
          (has_concurrent_write(flow, operation) &&
           refusals.has_refusal(first_refusal_time, operation.resend_time)));
}

}  // namespace flowring::simulation

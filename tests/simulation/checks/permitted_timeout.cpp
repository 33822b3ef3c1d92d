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

/// Returns true for a segment that is concurrent with the RST of another ingress, and with a packet
/// or a policy load that can end or replace the record.
bool may_have_verified_reset(const Flow& flow, const Operation& operation,
                             const Periods& policy_loads, Duration max_hold) {
  // An owner has only an upper bound on the age of the first attempt.
  const TimePoint start_time = operation.start_time - max_hold / 16;
  const auto is_concurrent_reset = [&](const Operation& other) {
    return other.packet.is_reset() && other.ingress_id != operation.ingress_id &&
           other.end_time >= start_time;
  };
  const auto may_replace_record = [&](const Operation& other) {
    const PacketKind kind = other.packet.kind;
    return other.end_time >= start_time &&
           (kind == PacketKind::kTcpSyn || kind == PacketKind::kTcpSynAck ||
            kind == PacketKind::kDeleteRecord);
  };
  const PacketKind kind = operation.packet.kind;
  return flow.type == FlowType::kTcp &&
         (kind == PacketKind::kData || kind == PacketKind::kTcpFin) &&
         std::ranges::any_of(flow.operations, is_concurrent_reset) &&
         (std::ranges::any_of(flow.operations, may_replace_record) ||
          policy_loads.has_overlap(start_time, operation.end_time));
}

}  // namespace

bool is_permitted_timeout(const Flow& flow, const Operation& operation,
                          const RefusalMonitor& refusals, const Periods& policy_loads,
                          Duration max_hold) {
  if (operation.verdict != make_verdict(Action::kTimeout, Reason::kUnavailable) ||
      !operation.is_resent) {
    return false;
  }
  if (may_have_verified_reset(flow, operation, policy_loads, max_hold)) {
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

// The part of RequestExecutor that answers for a partition without a replica.

#include "conntrack/connection_phase.h"
#include "service/datapath/request_executor.h"
#include "service/datapath/request_result.h"

namespace flowring {
namespace {

/// A packet of such a record may belong to the tuple's next connection, whose opening was refused.
bool is_closed(const RecordValue& value) {
  return is_tcp_state(value.state) ? is_fully_closed(value)
                                   : get_phase(value) == ConnectionPhase::kClosed;
}

}  // namespace

/// Gives only the verdicts that still hold if this card dies and the suspected card's copy returns.
/// That rollback restarts every idle timer, and takes acknowledgement numbers for lower bounds, so
/// packets may change those. See journal/decisions/no-write-without-a-replica.md.
template <typename Address>
[[gnu::noinline]] Verdict RequestExecutor::answer_without_replica(StagedRequest<Address>& staged,
                                                                  TimePoint now) {
  Decision& decision = staged.decision;
  const PacketKind kind = staged.request.get_kind();
  Slot& slot = *staged.slot;
  // Rule 18: later segments advance the numbers here too, so even a refused RST needs its result.
  const bool needs_result =
      decision.change == RecordChange::kWrite && depends_on_local_state(staged.request);
  const bool is_read = decision.change == RecordChange::kNone;
  // An earlier attempt may have changed the suspected card's copy, and no write can override it.
  const bool may_drop_applied_packet = staged.request.is_resent() && !is_lookup(kind) &&
                                       get_action(decision.verdict) == Action::kDrop;
  if (may_drop_applied_packet || kind == PacketKind::kDeleteRecord ||
      kind == PacketKind::kLoadRecord || is_closed(slot.value) ||
      !(is_read || keeps_state(staged)) || !replicator_.has_saved_state(*staged.header, slot)) {
    decision = {
        {}, kNoRule, make_refusal(staged.request, Reason::kUnavailable), RecordChange::kNone};
  }
  if (needs_result) {
    store_.get_result_log().add_result(
        staged.header->results,
        {get_flow_tag(staged.request.id), to_tick_ms(now), make_result(staged, now)},
        to_tick_ms(now));
  }
  if (decision.change != RecordChange::kNone) {
    slot.value = decision.value;
  }
  count_decision(staged, now);
  return decision.verdict;
}

template Verdict RequestExecutor::answer_without_replica(StagedRequest<Ipv4Address>&, TimePoint);
template Verdict RequestExecutor::answer_without_replica(StagedRequest<Ipv6Address>&, TimePoint);

}  // namespace flowring

// The part of RequestExecutor that answers for a partition without a replica.

#include "conntrack/connection_phase.h"
#include "conntrack/protocol_state.h"
#include "service/datapath/request_executor.h"
#include "service/datapath/request_result.h"

namespace flowring {
namespace {

/// Returns true if the packet would open a connection that two cards have not saved. `is_saved`
/// says that they have saved the connection of `before`.
bool opens_unsaved_connection(PacketKind kind, const RecordValue& before, bool is_saved,
                              const Decision& decision) {
  if (decision.is_new_record || (!is_saved && decision.verdict == kAdmitted)) {
    return true;
  }
  // A SYN on an open record may be a duplicate. Only the server's SYN-ACK would restart it.
  const bool continues_connection =
      is_saved && (get_phase(before) == ConnectionPhase::kOpening || is_closing_packet(kind) ||
                   (kind == PacketKind::kTcpSyn && before.state == RecordState::kEstablished));
  return !continues_connection && is_handshake_step(kind, before, decision.value);
}

}  // namespace

/// Answers for a partition without a replica. Stores the changes of saved connections and the
/// verdicts of fragments on this card alone. Refuses commands and the packets that would open
/// another connection.
template <typename Address>
[[gnu::noinline]] Verdict RequestExecutor::answer_without_replica(StagedRequest<Address>& staged,
                                                                  TimePoint now) {
  const Request<Address>& request = staged.request;
  const Decision& decision = staged.decision;
  const PacketKind kind = request.get_kind();
  Partition& partition = *staged.partition;
  Slot& slot = *staged.slot;
  const bool has_ended =
      decision.has_expired || (decision.change == RecordChange::kDelete && !is_deletion(kind));
  if (has_ended && slot.value.state != RecordState::kFragment) {
    slot.value.mark_expired(to_tick_ms(now));  // No later repair, setting or policy may revive it.
  }
  if (kind == PacketKind::kDeleteRecord || kind == PacketKind::kLoadRecord) {
    return make_refusal(request, Reason::kUnavailable);
  }
  if (decision.change == RecordChange::kNone || decision.change == RecordChange::kDelete) {
    // The last replica may have failed before it saved the write of an earlier attempt (rule 18).
    const bool repeats_opening =
        has_write_result(kind) && get_action(decision.verdict) == Action::kAccept &&
        !is_lookup(kind) && (decision.verdict == kAdmitted || is_handshake_packet(kind));
    return repeats_opening && slot.value.is_live() && !replicator_.was_saved(partition, slot)
               ? make_refusal(request, Reason::kUnavailable)
               : decision.verdict;
  }
  if (decision.value.state != RecordState::kFragment) {
    if (opens_unsaved_connection(kind, slot.value, replicator_.was_saved(partition, slot),
                                 decision)) {
      return make_refusal(request, Reason::kUnavailable);
    }
  } else if (decision.change != RecordChange::kLocal) {
    const Verdict admission =
        decision.change == RecordChange::kCreate ? check_admission(staged, now) : kAdmitted;
    if (admission != kAdmitted) {
      return admission == kDeferredReply ? hold_request(staged, HoldState::kAwaitingEntry)
                                         : make_refusal(request, get_reason(admission));
    }
    schedule_fragments(request.id.get_hash());
  }
  if (decision.change == RecordChange::kWrite && has_write_result(kind)) {
    store_.get_result_log().add_result(
        partition.get_results(),
        {get_flow_tag(request.id), partition.get_term(), make_result(staged, policy_.get_rules())},
        to_tick_ms(now));
  }
  const KeyRemainder remainder = get_remainder(request.key);
  replicator_.store_unreplicated_entry(partition, kIsIpv6<Address>, slot, request.id, &remainder,
                                       decision.value, decision.device_path_id, now);
  return decision.verdict;
}

template Verdict RequestExecutor::answer_without_replica(StagedRequest<Ipv4Address>&, TimePoint);
template Verdict RequestExecutor::answer_without_replica(StagedRequest<Ipv6Address>&, TimePoint);

}  // namespace flowring

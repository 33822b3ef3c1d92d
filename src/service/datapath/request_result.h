#pragma once

#include "conntrack/resent_packet.h"
#include "service/datapath/request_executor.h"

namespace flowring {

/// Rule 14: an earlier attempt of a re-sent packet may have had an effect that others have seen.
template <typename Address>
Verdict make_refusal(const Request<Address>& request, Reason reason) {
  return make_verdict(request.is_resent() ? Action::kTimeout : Action::kRefused, reason);
}

/// Returns true if the decision keeps a live record, and changes at most its idle timer, its
/// acknowledgement numbers and their marks. Call before the write.
template <typename Address>
bool keeps_state(const StagedRequest<Address>& staged) {
  const Decision& decision = staged.decision;
  return !decision.is_new_record && decision.value.is_live() &&
         decision.change != RecordChange::kDelete &&
         !has_state_change(staged.slot->value, decision.value) &&
         decision.device_path_id == staged.record_path_id;
}

/// Call before the write.
template <typename Address>
WriteResult RequestExecutor::make_result(const StagedRequest<Address>& staged,
                                         TimePoint now) const {
  return get_write_flags(now).make_result(staged.origin.packet_number, staged.request,
                                          staged.slot->value, staged.record_path_id,
                                          staged.decision);
}

}  // namespace flowring

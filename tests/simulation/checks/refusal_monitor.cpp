#include "simulation/checks/refusal_monitor.h"

#include <algorithm>

#include "cluster/reports.h"
#include "wire/client_messages.h"
#include "wire/request_messages.h"

namespace flowring::simulation {

void RefusalMonitor::observe_message(ByteSpan message, TimePoint now) {
  const auto observe_verdict = [&](Verdict verdict) {
    if (is_failure(verdict) || verdict == kLateReply) {
      refusal_times_.insert(now);
    }
  };
  ByteReader reader(message);
  const MessageType type = ByteReader(message).read_value<MessageHeader>()->type;
  if (type == MessageType::kReplies || type == MessageType::kDeferredReplies) {
    const RepliesHeader& header = *reader.read_value<RepliesHeader>();
    std::ranges::for_each(reader.read_array<DeferredReply>(header.deferred_count), observe_verdict,
                          &DeferredReply::verdict);
    std::ranges::for_each(reader.read_array<Verdict>(header.count), observe_verdict);
  } else if (type == MessageType::kClientVerdicts) {
    const SessionHeader& header = *reader.read_value<SessionHeader>();
    for (const VerdictGroup& group : reader.read_array<VerdictGroup>(header.count)) {
      observe_verdict(group.verdict);
    }
  }
}

bool RefusalMonitor::explains_timeout(const Flow& flow, const Operation& operation,
                                      Duration max_hold) const {
  const auto has_same_ingress = [&](const Operation& other) {
    return other.ingress_id == operation.ingress_id;
  };
  // An interface card reports a refusal for `max_hold`, and an owner remembers that for as long.
  // Their clocks may be slow.
  const auto refusal = refusal_times_.lower_bound(operation.start_time - max_hold * 204 / 100);
  return operation.verdict == make_verdict(Action::kTimeout, Reason::kUnavailable) &&
         operation.is_resent && refusal != refusal_times_.end() &&
         *refusal < operation.resend_time &&
         std::any_of(&operation + 1, flow.operations.data() + flow.operations.size(),
                     has_same_ingress);
}

}  // namespace flowring::simulation

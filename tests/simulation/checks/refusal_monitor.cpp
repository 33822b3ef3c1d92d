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
  const auto may_write = [](const Operation& other) {
    return other.packet.kind != PacketKind::kRelatedLookup;
  };
  const bool has_next_write = std::any_of(
      &operation + 1, flow.operations.data() + flow.operations.size(), [&](const Operation& other) {
        return other.ingress_id == operation.ingress_id && may_write(other);
      });
  const bool has_concurrent_write =
      std::ranges::any_of(flow.operations, [&](const Operation& other) {
        return other.ingress_id != operation.ingress_id && may_write(other) &&
               other.end_time >= operation.start_time;
      });
  // Without a concurrent write, only the packet's own refusal matters. Otherwise an interface card
  // reports any refusal for `max_hold`, and an owner remembers that for as long, on slow clocks.
  const auto refusal = refusal_times_.lower_bound(
      operation.start_time - (has_concurrent_write ? max_hold * 204 / 100 : Duration()));
  return operation.verdict == make_verdict(Action::kTimeout, Reason::kUnavailable) &&
         operation.is_resent && has_next_write && refusal != refusal_times_.end() &&
         *refusal < operation.resend_time;
}

}  // namespace flowring::simulation

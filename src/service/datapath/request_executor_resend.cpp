// The part of RequestExecutor that decides re-sent packets.

#include "service/datapath/request_executor.h"
#include "service/datapath/request_result.h"

namespace flowring {

/// Rule 18: replaces the decision of a re-sent packet that must not act. Returns the reply if the
/// packet is held.
template <typename Address>
[[gnu::noinline]] std::optional<Verdict> RequestExecutor::apply_earlier_attempts(
    StagedRequest<Address>& staged, TimePoint now) {
  const Request<Address>& request = staged.request;
  const RequestOrigin& origin = staged.origin;
  Partition& partition = *staged.partition;
  const Slot& slot = *staged.slot;
  const std::uint32_t now_ms = to_tick_ms(now);
  EarlierAttempts attempts = store_.get_result_log().find_attempts(
      partition.get_results(), get_flow_tag(request.id), origin.packet_number,
      now_ms - origin.first_send_ms, now_ms);
  // A write of rule 9 brings an entry without the results of its earlier writes.
  attempts.is_indeterminate |= !partition.is_complete();
  const DevicePathIds path_ids{origin.device_path_id, get_record_path_id(staged)};
  revise_decision(request, attempts, slot.value, policy_.get_rules(), now_ms, path_ids,
                  staged.decision);
  return std::nullopt;
}

template std::optional<Verdict> RequestExecutor::apply_earlier_attempts(StagedRequest<Ipv4Address>&,
                                                                        TimePoint);
template std::optional<Verdict> RequestExecutor::apply_earlier_attempts(StagedRequest<Ipv6Address>&,
                                                                        TimePoint);

}  // namespace flowring

// The part of RequestExecutor that decides re-sent packets (rule 18).
//
// A packet P without a result, whose ingress has a later write W, only read the record. If another
// ingress wrote directly before W, the log does not say on which side of that write P ran:
//
//   1. P reads the record, another ingress deletes it, and W creates it again.
//   2. The verdicts of P and W are lost. By rule 17, W's cannot arrive without P's.
//   3. P's second attempt is held, because the packets between P and W restrict its position.
//   4. W's second attempt follows them all, and assigns their positions from the last to the first.

#include <algorithm>

#include "service/datapath/request_executor.h"
#include "service/datapath/request_result.h"

namespace flowring {
namespace {

/// Returns the group of the packets whose next write is that of `packet_number`.
std::uint32_t get_write_group(const FlowId& id, std::uint64_t packet_number) {
  return id.get_hash() ^ static_cast<std::uint32_t>(packet_number);
}

/// After `max_hold`, the packet's next write may have had its `timeout`. That write then has no
/// second attempt, and the later packets of the ingress would overtake a held one.
bool may_await_write(const RequestOrigin& origin, Duration max_hold, TimePoint now) {
  return std::chrono::milliseconds(to_tick_ms(now) - origin.first_send_ms) < max_hold;
}

}  // namespace

EarlierAttempts RequestExecutor::find_attempts(Partition& partition, const FlowId& id,
                                               const RequestOrigin& origin, TimePoint now) {
  const std::uint32_t now_ms = to_tick_ms(now);
  const bool may_lack_writes =
      !partition.is_complete() && partition.get_results().has_copied_results;
  EarlierAttempts attempts = result_index_.find_attempts(
      may_lack_writes ? ResultChain{} : partition.get_results(),
      {partition.get_id(), get_flow_tag(id), origin.packet_number, now_ms - origin.first_send_ms},
      now_ms);
  // A write of rule 9 brings an entry without the results of its earlier writes.
  attempts.is_indeterminate |= !partition.is_complete();
  attempts.may_follow_order_dependent_write =
      !partition.get_copy().has_complete_order_history() ||
      partition.get_order_history().has_write_within(attempts.max_age_ms, now);
  return attempts;
}

/// Replaces the decision of a re-sent packet that must not act. Returns the reply if the packet is
/// held, or has been answered.
template <typename Address>
[[gnu::noinline]] std::optional<Verdict> RequestExecutor::apply_earlier_attempts(
    StagedRequest<Address>& staged, TimePoint now) {
  const Request<Address>& request = staged.request;
  const RequestOrigin& origin = staged.origin;
  if (ambiguous_.get_request_count() != 0 && release_ambiguous_requests(staged, now)) {
    return kDeferredReply;
  }
  EarlierAttempts attempts = find_attempts(*staged.partition, request.id, origin, now);
  attempts.assigned_verdict = origin.earlier_verdict;
  const std::uint32_t now_ms = to_tick_ms(now);
  // After a refusal the packet may not have run, and then has no position before its next write.
  if (const std::span<const WriteResult> writes = attempts.later_writes;
      !attempts.assigned_verdict && !writes.empty() && writes.front().follows_refusal == 0 &&
      can_decide_again(request, attempts, staged.slot->value, staged.decision, now_ms)) {
    const std::uint32_t group = get_write_group(request.id, writes.front().packet_number);
    if ((writes.size() > 1 && may_await_write(origin, state_.get_settings().max_hold, now)) ||
        ambiguous_.has_group(group)) {
      ambiguous_.add_request(group, {origin, request});
      return kDeferredReply;
    }
  }
  revise_decision(request, origin.device_path_id, attempts, staged.slot->value, policy_.get_rules(),
                  now_ms, staged.decision);
  // The first attempt may have supplied the number that verified the RST of another ingress.
  if (!attempts.verdict &&
      contradicts_acknowledgement(request, staged.slot->value, staged.decision) &&
      result_index_.has_concurrent_reset(
          staged.partition->get_id(),
          {get_flow_tag(request.id), request.is_reversed(), request.sequence}, origin.packet_number,
          attempts.max_age_ms, now_ms)) {
    staged.decision = {{}, kNoRule, kIndeterminateVerdict, RecordChange::kNone};
  }
  return std::nullopt;
}

/// Runs the packets whose next write is that of `staged`, and then `staged` itself. Returns false,
/// and runs nothing, if none is held.
template <typename Address>
bool RequestExecutor::release_ambiguous_requests(const StagedRequest<Address>& staged,
                                                 TimePoint now) {
  const FlowId& id = staged.request.id;
  const std::uint32_t group = get_write_group(id, staged.origin.packet_number);
  std::vector<HeldRequest> requests;
  ambiguous_.extract_group(group, requests);
  std::erase_if(requests, [&](const HeldRequest& held) {
    const auto* request = std::get_if<Request<Address>>(&held.request);
    const bool is_of_other_flow = request == nullptr || request->id != id;
    if (is_of_other_flow) {
      ambiguous_.add_request(group, held);
    }
    return is_of_other_flow || held.is_cancelled;
  });
  if (requests.empty()) {
    return false;
  }
  // After a link reset, the group can have two attempts of a packet.
  std::ranges::stable_sort(requests, {},
                           [](const HeldRequest& held) { return held.origin.packet_number; });

  // The first packet is the oldest, so the log shows it the most writes and gaps. The next write's
  // `follows_refusal` covers only `max_hold`.
  const EarlierAttempts attempts =
      find_attempts(*staged.partition, id, requests.front().origin, now);
  std::span<const WriteResult> writes = attempts.later_writes;
  if (writes.empty() || writes.front().packet_number != staged.origin.packet_number) {
    writes = {};
  } else if (attempts.is_indeterminate ||
             std::chrono::milliseconds(attempts.max_age_ms) >= state_.get_settings().max_hold) {
    writes = writes.first(1);
  }
  for (std::size_t index = requests.size(); index-- != 0;) {
    HeldRequest& held = requests[index];
    held.origin.earlier_verdict =
        assign_earlier_verdict(std::get<Request<Address>>(held.request), held.origin.device_path_id,
                               writes, policy_.get_rules(), to_tick_ms(now));
  }
  requests.push_back({staged.origin, staged.request});
  execute_held_requests(requests, now);
  return true;
}

/// Redirects the packets whose partition has moved, and runs those that may wait no longer.
void RequestExecutor::retry_ambiguous_requests(TimePoint now) {
  const Duration max_hold = state_.get_settings().max_hold;
  const auto can_progress = [&](std::uint32_t group, const RequestOrigin& oldest) {
    const Partition* partition =
        store_.find_partition(store_.to_partition(ambiguous_.get_oldest_id(group)));
    return !may_await_write(oldest, max_hold, now) || partition == nullptr ||
           !partition->accepts_requests(oldest.ring_version);
  };
  execute_held_requests(ambiguous_.extract_ready_groups(max_hold / 32, now, can_progress), now);
}

template std::optional<Verdict> RequestExecutor::apply_earlier_attempts(StagedRequest<Ipv4Address>&,
                                                                        TimePoint);
template std::optional<Verdict> RequestExecutor::apply_earlier_attempts(StagedRequest<Ipv6Address>&,
                                                                        TimePoint);

}  // namespace flowring

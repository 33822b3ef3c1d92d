// The part of RequestExecutor that holds fragments.

#include "packet/fragment_change.h"
#include "service/datapath/request_executor.h"

namespace flowring {
namespace {

constexpr std::size_t kMaxHeldFragmentCount = 16384;

}  // namespace

template <typename Address>
[[gnu::noinline]] bool RequestExecutor::has_expired(const StagedRequest<Address>& staged,
                                                    TimePoint now) const {
  const RecordValue& value = staged.slot->value;
  return value.is_live() &&
         is_expired(staged.request.key, value, *policy_.get_rules().timeouts, to_tick_ms(now));
}

/// Holds a later fragment and returns its reply, or else changes its decision to that of an orphan.
template <typename Address>
[[gnu::noinline]] std::optional<Verdict> RequestExecutor::await_fragment(
    StagedRequest<Address>& staged, TimePoint now) {
  if (now - staged.origin.arrival_time >= state_.get_settings().fragment_timeout) {
    // An expired record is deleted, or it would return when a repair restarts its idle timer.
    ++orphan_fragment_count_;
    staged.decision = {{},
                       kNoRule,
                       kOrphanFragmentVerdict,
                       has_expired(staged, now) ? RecordChange::kDelete : RecordChange::kNone};
    return std::nullopt;
  }
  constexpr Verdict kRefusal = make_verdict(Action::kRefused, Reason::kOverload);
  const FlowHash hash = staged.request.id.get_hash();
  const std::uint32_t sequence = staged.request.sequence;
  const bool is_blocking = sequence != kNonBlockingFragmentRead && sequence != kCancelFragmentReads;
  std::vector<HeldRequest> refused_requests;
  if (sequence == kCancelFragmentReads) {
    fragments_.extract_group(hash, refused_requests);
  } else if (is_blocking) {
    // Orphans wait longest, so they cannot keep out a fragment whose record is on its way.
    fragment_order_.make_room(fragments_, kMaxHeldFragmentCount, refused_requests);
    fragment_order_.add_request(fragments_, hash, {staged.origin, staged.request});
  }
  for (const HeldRequest& held : refused_requests) {
    replies_.add_deferred_reply(held.origin.target, kRefusal);
  }
  return is_blocking ? kDeferredReply : kRefusal;
}

[[gnu::noinline]] void RequestExecutor::schedule_fragments(FlowHash hash) {
  if (fragments_.has_group(hash)) {
    written_fragment_hashes_.push_back(hash);
  }
}

void RequestExecutor::retry_fragments(TimePoint now) {
  const Duration timeout = state_.get_settings().fragment_timeout;
  const auto can_progress = [&](FlowHash hash, const RequestOrigin& oldest) {
    return now - oldest.arrival_time >= timeout ||
           oldest.ring_version < state_.get_assignment(store_.to_partition(hash)).term;
  };
  std::vector<HeldRequest> requests =
      fragments_.extract_ready_groups(timeout / 32, now, can_progress);
  for (const FlowHash hash : std::exchange(written_fragment_hashes_, {})) {
    fragments_.extract_group(hash, requests);
  }
  execute_held_requests(requests, now);
}

template std::optional<Verdict> RequestExecutor::await_fragment(StagedRequest<Ipv4Address>&,
                                                                TimePoint);
template std::optional<Verdict> RequestExecutor::await_fragment(StagedRequest<Ipv6Address>&,
                                                                TimePoint);

}  // namespace flowring

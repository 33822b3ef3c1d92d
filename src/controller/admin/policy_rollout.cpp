#include "controller/admin/policy_rollout.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

namespace flowring {
namespace {

/// Such a partition has no record left to sweep. Its next owner may be unable to join before the
/// activation, if the active policy's large sets are lost.
bool are_all_holders_dead(const Assignment& assignment, const ClusterState& state) {
  const auto is_dead = [&](const Copy& copy) { return state.is_confirmed_dead(copy.holder); };
  return is_dead(assignment.owner) && std::ranges::all_of(assignment.replicas, is_dead) &&
         std::ranges::all_of(assignment.retired_copies, is_dead, &RetiredCopy::copy);
}

}  // namespace

bool is_policy_compiled(RingVersion policy_version, const ControllerContext& context) {
  const std::vector<Member>& members = context.state.get_members();
  return std::all_of(members.begin(), members.end(), [&](const Member& member) {
    return member.role != MemberRole::kServiceCard || !member.is_reachable() ||
           context.peers.get_record(member.node_id).statistics.compiled_policy_version >=
               policy_version;
  });
}

bool is_version_enforced(RingVersion version, const ControllerContext& context) {
  // A suspected owner can hold a lease until its retired copies are dropped (rule 3).
  const auto& usage_by_node = context.rebalancer.get_summary().usage_by_node;
  return std::all_of(usage_by_node.begin(), usage_by_node.end(), [&](const auto& item) {
    const auto& [node, usage] = item;
    return usage.owned_count + usage.open_transfer_count + usage.retired_owner_count == 0 ||
           context.state.is_confirmed_dead(node) ||
           context.peers.get_record(node).ring_version >= version;
  });
}

bool OutageTimer::poll_expiry(const ClusterState& state, TimePoint now) {
  if (std::ranges::all_of(state.get_assignments().get_runs(), [&](const AssignmentRun& run) {
        return is_usable_copy(state.get_member_table(), run.assignment.owner);
      })) {
    start_time_.reset();
    return false;
  }
  start_time_ = start_time_.value_or(now);
  return now - *start_time_ >= kTimeout;
}

std::string describe_outage(const ControllerContext& context) {
  std::vector<CardId> card_ids;
  for (const Member& member : context.state.get_members()) {
    if (!member.is_reachable() &&
        context.rebalancer.get_summary().usage_by_node.contains(member.node_id)) {
      card_ids.push_back(member.card_id);
    }
  }
  std::ranges::sort(card_ids);
  return fmt::format(
      "some partitions have had no reachable, complete copy for {} s; bring back service cards "
      "[{}] or remove them by force, then repeat the command",
      to_seconds(OutageTimer::kTimeout), fmt::join(card_ids, ", "));
}

bool PolicyActivator::add_activation(EntryBuilder& builder, TimePoint now) {
  const bool is_swept = poll_sweeps();
  const RingVersion staged_version = context_.state.get_staged_policy().version;
  if (staged_version != 0 && context_.chunk_keeper.has_lost_chunks() && builder.is_empty()) {
    builder.discard_staged_policy();
  }
  if (staged_version == 0 || !is_policy_compiled(staged_version, context_) ||
      !context_.chunk_keeper.are_stored(context_.state.get_staged_policy().sets)) {
    return false;
  }
  if (std::exchange(timed_policy_version_, staged_version) != staged_version) {
    outage_timer_ = {};
  }
  if (is_swept && builder.is_empty()) {
    builder.activate_policy();
  } else if (outage_timer_.poll_expiry(context_.state, now) && builder.is_empty()) {
    builder.discard_staged_policy();
  }
  return !is_swept;
}

bool PolicyActivator::poll_sweeps() {
  const ClusterState& state = context_.state;
  const RingVersion policy_version = state.get_active_policy().version;
  const auto is_run_swept = [&](const AssignmentRun& run) {
    if (are_all_holders_dead(run.assignment, state)) {
      return true;
    }
    const PeerRecord& owner = context_.peers.get_record(run.assignment.owner.holder);
    // A card that is ahead of this controller may have skipped the run as no longer its own.
    return owner.heartbeat_version <= state.get_version() &&
           owner.statistics.swept_policy_version == policy_version &&
           owner.statistics.swept_term >= run.assignment.term;
  };
  const bool is_swept = swept_policy_version_ == policy_version ||
                        std::ranges::all_of(state.get_assignments().get_runs(), is_run_swept);
  // An owner without a replica reports a sweep, but has yet to delete the records.
  if (is_swept && !context_.rebalancer.is_degraded()) {
    swept_policy_version_ = policy_version;
  }
  return is_swept;
}

}  // namespace flowring

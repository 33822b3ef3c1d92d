#include "controller/move_steps.h"

#include <algorithm>
#include <tuple>

namespace flowring {
namespace {

/// The pacing settings apply per this many partitions of a card, because the cards of a small
/// cluster own many small partitions.
constexpr std::uint32_t kPacingPartitionCount = 2048;

/// Returns how many more planned backfills may be open in the whole cluster. This bounds the size
/// of an entry and the copy traffic when hundreds of cards join together.
std::int64_t compute_backfill_budget(const ClusterState& state, const AssignmentSummary& summary) {
  constexpr std::int64_t kCardShareCount = 4;
  std::int64_t open_count = 0;
  for (const auto& [node, usage] : summary.usage_by_node) {
    open_count += usage.backfill_count;
  }
  const std::int64_t limit = std::max<std::int64_t>(
      state.get_settings().max_open_backfills,
      kCardShareCount * state.get_partition_count() / std::ssize(summary.usage_by_node));
  return limit - std::max<std::int64_t>(open_count - summary.degraded_partition_count, 0);
}

bool is_at_target(const Assignment& assignment, const TargetRun& target) {
  const bool is_settled = assignment.transfer_source == kNoNode &&
                          assignment.replicas.size() <= 1 &&
                          (assignment.replicas.empty() || assignment.replicas.front().is_complete);
  // With fewer than two available cards, no move can improve the placement.
  return is_settled &&
         (target.replica == kNoNode || (assignment.owner.holder == target.owner &&
                                        find_replica(assignment, target.replica) != nullptr));
}

class MovePlanner {
 public:
  MovePlanner(const ClusterState& state, const PeerRecordTable& peers, AssignmentSummary& summary,
              EntryBuilder& builder)
      : state_(state), peers_(peers), summary_(summary), builder_(builder) {}

  void add_next_step(PartitionRange range, const Assignment& assignment, const TargetRun& target) {
    if (is_at_target(assignment, target) || assignment.transfer_source != kNoNode ||
        !state_.is_reachable(assignment.owner.holder)) {
      return;
    }
    PartitionStep step = select_step(assignment, target);
    if (!can_apply_step(step, assignment, state_.get_member_table()) ||
        (step.kind == StepKind::kAddReplica && peers_.get_record(step.node).ring_version == 0)) {
      return;
    }
    for (PartitionId partition = range.begin; partition < range.end; ++partition) {
      if (builder_.has_step(partition)) {
        continue;
      }
      if (!reserve_capacity(step.kind, assignment.owner.holder)) {
        return;
      }
      step.range = {partition, partition + 1};
      builder_.add_step(step);
    }
  }

 private:
  /// The result's preconditions are false while the partition waits for a backfill.
  PartitionStep select_step(const Assignment& assignment, const TargetRun& target) const {
    const bool has_target = target.replica != kNoNode;
    if (has_target && find_replica(assignment, target.owner) != nullptr) {
      return {StepKind::kTransfer, {}, target.owner};
    }
    if (assignment.replicas.size() == 2) {
      return {StepKind::kRemoveReplica, {}, select_surplus_replica(assignment, target)};
    }
    const bool needs_owner = has_target && assignment.owner.holder != target.owner;
    return {StepKind::kAddReplica, {}, needs_owner ? target.owner : target.replica};
  }

  NodeId select_surplus_replica(const Assignment& assignment, const TargetRun& target) const {
    const std::string& owner_host = state_.find_member(assignment.owner.holder)->address.host;
    const auto get_rank = [&](const Copy& copy) {
      const Member& member = *state_.find_member(copy.holder);
      return std::tuple(copy.holder == target.replica, copy.is_complete,
                        member.address.host != owner_host, member.is_available());
    };
    const Copy& first = assignment.replicas.front();
    const Copy& second = assignment.replicas.back();
    return get_rank(first) < get_rank(second) ? first.holder : second.holder;
  }

  bool reserve_capacity(StepKind kind, NodeId owner) {
    if (kind == StepKind::kRemoveReplica) {
      return true;
    }
    CardUsage& usage = summary_.usage_by_node[owner];
    const auto mean_count =
        static_cast<std::uint32_t>(state_.get_partition_count() / summary_.usage_by_node.size());
    const std::uint32_t scale =
        (std::max(usage.owned_count, mean_count) - 1) / kPacingPartitionCount + 1;
    const bool is_transfer = kind == StepKind::kTransfer;
    const Settings& settings = state_.get_settings();
    std::uint32_t& open_count = is_transfer ? usage.open_transfer_count : usage.backfill_count;
    if (open_count >=
        scale * (is_transfer ? settings.max_open_transfers : settings.max_open_backfills)) {
      return false;
    }
    if (!is_transfer && backfill_budget_-- <= 0) {
      return false;
    }
    ++open_count;
    return true;
  }

  const ClusterState& state_;
  const PeerRecordTable& peers_;
  AssignmentSummary& summary_;
  EntryBuilder& builder_;
  std::int64_t backfill_budget_ = compute_backfill_budget(state_, summary_);
};

}  // namespace

void add_move_steps(const ClusterState& state, const TargetMap& targets,
                    const PeerRecordTable& peers, AssignmentSummary& summary,
                    EntryBuilder& builder) {
  MovePlanner planner(state, peers, summary, builder);
  for (const TargetRun& target : targets.get_runs()) {
    state.get_assignments().visit_range(target.range,
                                        [&](PartitionRange range, const Assignment& assignment) {
                                          planner.add_next_step(range, assignment, target);
                                        });
  }
}

std::uint32_t count_moving_partitions(const ClusterState& state, const TargetMap& targets) {
  std::uint32_t count = 0;
  for (const TargetRun& target : targets.get_runs()) {
    state.get_assignments().visit_range(
        target.range, [&](PartitionRange range, const Assignment& assignment) {
          count += is_at_target(assignment, target) ? 0 : range.end - range.begin;
        });
  }
  return count;
}

}  // namespace flowring

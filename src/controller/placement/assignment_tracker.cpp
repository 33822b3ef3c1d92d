#include "controller/placement/assignment_tracker.h"

#include <utility>

#include "controller/placement/move_steps.h"
#include "controller/placement/repair_steps.h"

namespace flowring {

void AssignmentTracker::record_change(const StateChange& change) {
  has_member_change_ |= change.has_member_change;
  changed_ranges_.insert(changed_ranges_.end(), change.partitions.begin(), change.partitions.end());
  // Replaying a log records many changes before the first call of apply_changes().
  if (changed_ranges_.size() > state_.get_partition_count()) {
    changed_ranges_ = {{0, state_.get_partition_count()}};
  }
}

void AssignmentTracker::apply_changes(const TargetMap& targets) {
  const std::uint32_t partition_count = state_.get_partition_count();
  if (counted_assignments_.get_partition_count() == 0) {
    counted_assignments_ = AssignmentTable(partition_count);
    moving_partitions_.resize(partition_count);
    replanned_partitions_.resize(partition_count, true);
    unstable_partitions_.resize(partition_count);
    degraded_partitions_.resize(partition_count);
    unrepaired_partitions_.resize(partition_count);
  }
  for (const PartitionRange range : changed_ranges_) {
    update_usage(range);
  }
  if (has_member_change_ || target_generation_ != targets.get_generation()) {
    has_member_change_ = false;
    target_generation_ = targets.get_generation();
    mark_replanned_partitions(targets);
    changed_ranges_ = {{0, partition_count}};
  }
  for (const PartitionRange range : std::exchange(changed_ranges_, {})) {
    classify_partitions(range, targets);
  }
  summary_.degraded_partition_count = degraded_partitions_.count();
  replanned_partitions_ &= moving_partitions_;
  record_suspected_nodes();
}

void AssignmentTracker::record_suspected_nodes() {
  if (moving_partitions_.none()) {
    suspected_nodes_.clear();
    rejoined_nodes_.clear();
    unstable_nodes_.clear();
  }
  for (const Member& member : state_.get_members()) {
    if (member.role == MemberRole::kServiceCard && member.is_suspected &&
        member.state != MemberState::kDead) {
      suspected_nodes_.insert(member.node_id);
      if (rejoined_nodes_.contains(member.node_id)) {
        unstable_nodes_.insert(member.node_id);
      }
    } else if (suspected_nodes_.contains(member.node_id)) {
      rejoined_nodes_.insert(member.node_id);
    }
  }
}

void AssignmentTracker::mark_replanned_partitions(const TargetMap& targets) {
  const std::vector<TargetRun> old_runs = std::exchange(target_runs_, targets.get_runs());
  if (std::exchange(plan_generation_, targets.get_plan_generation()) ==
      targets.get_plan_generation()) {
    return;
  }
  for (const TargetRun& old_run : old_runs) {
    for (const TargetRun& run : targets.get_runs(old_run.range)) {
      if (run.owner != old_run.owner || run.replica != old_run.replica) {
        const PartitionRange range = intersect_ranges(run.range, old_run.range);
        replanned_partitions_.set(range.begin, range.end - range.begin, true);
      }
    }
  }
}

void AssignmentTracker::update_usage(PartitionRange changed_range) {
  const auto count_partitions = [](PartitionRange range) {
    return static_cast<std::int32_t>(range.end - range.begin);
  };
  const auto remove_run = [&](PartitionRange range, const Assignment& assignment) {
    summary_.add_usage(assignment, -count_partitions(range));
  };
  const auto add_run = [&](PartitionRange range, const Assignment& assignment) {
    summary_.add_usage(assignment, count_partitions(range));
    counted_assignments_.update_range(range, [&](Assignment& counted) { counted = assignment; });
  };
  counted_assignments_.visit_range(changed_range, remove_run);
  state_.get_assignments().visit_range(changed_range, add_run);
}

void AssignmentTracker::classify_partitions(PartitionRange changed_range,
                                            const TargetMap& targets) {
  const auto is_draining = [&](const Copy& copy) {
    const Member* holder = state_.find_member(copy.holder);
    return holder != nullptr && holder->state == MemberState::kDraining;
  };
  for (const TargetRun& target : targets.get_runs(changed_range)) {
    const bool is_unstable =
        unstable_nodes_.contains(target.owner) || unstable_nodes_.contains(target.replica);
    const auto classify_run = [&](PartitionRange range, const Assignment& assignment) {
      const std::size_t count = range.end - range.begin;
      moving_partitions_.set(range.begin, count, !is_at_target(assignment, target));
      unstable_partitions_.set(range.begin, count, is_unstable);
      if (is_draining(assignment.owner) || std::ranges::any_of(assignment.replicas, is_draining)) {
        replanned_partitions_.set(range.begin, count, true);
      }
      degraded_partitions_.set(range.begin, count,
                               is_degraded(assignment, state_.get_member_table()));
      unrepaired_partitions_.set(range.begin, count,
                                 needs_repair(assignment, state_.get_member_table()));
    };
    state_.get_assignments().visit_range(intersect_ranges(changed_range, target.range),
                                         classify_run);
  }
}

}  // namespace flowring

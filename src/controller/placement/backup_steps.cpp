#include "controller/placement/backup_steps.h"

#include <algorithm>
#include <span>
#include <vector>

#include "controller/placement/move_steps.h"

namespace flowring {
namespace {

/// Returns whether a single failure of a host or of a failure domain can take all of `holders` and
/// spare `survivor`.
bool can_fail_without(std::span<const NodeId> holders, NodeId survivor,
                      const MemberTable& members) {
  if (holders.empty()) {
    return false;
  }
  const Member& first_holder = *members.find_member(holders.front());
  const auto get_node_separation = [&](NodeId node) {
    return get_separation(first_holder, *members.find_member(node));
  };
  return std::ranges::all_of(holders, [&](NodeId holder) {
    return get_node_separation(holder) < get_node_separation(survivor);
  });
}

/// Returns whether `copy` is complete, and all live copies except it share one other host or
/// domain.
bool can_serve_as_backup(const Copy& copy, const Assignment& assignment,
                         const MemberTable& members) {
  if (!copy.is_complete || members.find_member(copy.holder)->state != MemberState::kActive) {
    return false;
  }
  boost::container::static_vector<NodeId, 3> holders{assignment.owner.holder};
  for (const Copy& replica : assignment.replicas) {
    if (replica != copy) {
      holders.push_back(replica.holder);
    }
  }
  return can_fail_without({holders.data(), holders.size()}, copy.holder, members);
}

/// Returns whether the dead copies that outlasted `candidate` shared one other host or domain.
bool is_outlasted_by_one_failure(const RetiredCopy& candidate, const Assignment& assignment,
                                 const MemberTable& members) {
  std::vector<NodeId> holders;
  for (const RetiredCopy& retired : assignment.retired_copies) {
    if (retired.retired_version > candidate.retired_version &&
        members.is_confirmed_dead(retired.copy.holder)) {
      holders.push_back(retired.copy.holder);
    }
  }
  return can_fail_without(holders, candidate.copy.holder, members);
}

}  // namespace

NodeId select_backup_holder(const Assignment& assignment, const MemberTable& members) {
  NodeId holder = can_serve_as_backup(assignment.backup, assignment, members)
                      ? assignment.backup.holder
                      : kNoNode;
  for (const RetiredCopy& retired : assignment.retired_copies) {
    holder = can_serve_as_backup(retired.copy, assignment, members) ? retired.copy.holder : holder;
  }
  return holder;
}

bool is_replica_needed_as_backup(const Assignment& assignment, NodeId node,
                                 const MemberTable& members) {
  const Copy* replica = find_replica(assignment, node);
  return replica != nullptr && can_serve_as_backup(*replica, assignment, members);
}

NodeId select_restoration_source(const Assignment& assignment, const MemberTable& members) {
  const auto has_survived = [&](const Copy& copy) {
    return copy.is_complete && !members.is_confirmed_dead(copy.holder);
  };
  NodeId source = has_survived(assignment.backup) ? assignment.backup.holder : kNoNode;
  // The host can also fail before the repair has ended.
  for (const RetiredCopy& retired : assignment.retired_copies) {
    if (has_survived(retired.copy) && is_outlasted_by_one_failure(retired, assignment, members)) {
      source = retired.copy.holder;
    }
  }
  return source;
}

void add_backup_drops(const ClusterState& state, const TargetMap& targets,
                      const AssignmentSummary& summary, EntryBuilder& builder) {
  const auto may_drop_backups = [&](const auto& item) {
    const Member& holder = *state.find_member(item.first);
    return item.second.backup_count != 0 &&
           (!holder.is_suspected || holder.state != MemberState::kActive);
  };
  if (std::ranges::none_of(summary.usage_by_node, may_drop_backups)) {
    return;
  }
  const auto is_obsolete = [&](const Assignment& assignment, const TargetRun& target) {
    const Member& holder = *state.find_member(assignment.backup.holder);
    return holder.state == MemberState::kDead ||
           (!is_degraded(assignment, state.get_member_table()) &&
            (holder.state == MemberState::kDraining ||
             (!holder.is_suspected && is_at_target(assignment, target))));
  };
  for (const TargetRun& target : targets.get_runs()) {
    state.get_assignments().visit_range(
        target.range, [&](PartitionRange range, const Assignment& assignment) {
          if (assignment.backup.holder == kNoNode || !is_obsolete(assignment, target)) {
            return;
          }
          for (PartitionId partition = range.begin; partition < range.end; ++partition) {
            if (!builder.has_step(partition)) {
              builder.add_step({StepKind::kDropBackup, {partition, partition + 1}});
            }
          }
        });
  }
}

}  // namespace flowring

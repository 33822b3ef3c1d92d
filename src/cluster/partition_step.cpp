#include "cluster/partition_step.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/check.h"

namespace flowring {
namespace {

bool can_hold_new_copy(NodeId node, const MemberTable& members) {
  return members.is_reachable(node) && members.find_member(node)->role == MemberRole::kServiceCard;
}

bool is_steady(const Assignment& assignment) {
  return assignment.transfer_source == kNoNode &&
         count_complete_copies(assignment) == assignment.replicas.size() + 1;
}

bool can_remove_replica(const Assignment& assignment, NodeId node) {
  const Copy* replica = find_replica(assignment, node);
  return replica != nullptr && node != assignment.transfer_source &&
         count_complete_copies(assignment) - (replica->is_complete ? 1 : 0) == 2;
}

bool can_retire_copy(const Assignment& assignment, NodeId node, const MemberTable& members) {
  if (!holds_live_copy(assignment, node) || members.is_reachable(node) ||
      can_remove_replica(assignment, node)) {
    return false;
  }
  const auto is_reachable = [&](const Copy& copy) { return members.is_reachable(copy.holder); };
  return members.is_confirmed_dead(node) || is_reachable(assignment.owner) ||
         std::any_of(assignment.replicas.begin(), assignment.replicas.end(), is_reachable);
}

bool can_repair(const PartitionStep& step, const Assignment& assignment,
                const MemberTable& members) {
  const bool has_cause = step.node == kNoNode
                             ? assignment.replicas.empty() && step.new_replica != kNoNode
                             : can_retire_copy(assignment, step.node, members);
  if (assignment.term == 0 || !has_cause) {
    return false;
  }
  const Copy* survivor = select_surviving_copy(assignment, step.node, members);
  if (step.new_replica == kNoNode) {
    return survivor != nullptr;
  }
  return can_hold_new_copy(step.new_replica, members) &&
         (survivor == nullptr || survivor->holder != step.new_replica);
}

bool can_promote(const PartitionStep& step, const Assignment& assignment,
                 const MemberTable& members) {
  const auto has_failed = [&](const Copy& copy) { return !members.is_reachable(copy.holder); };
  return count_complete_copies(assignment) == 3 && find_replica(assignment, step.node) != nullptr &&
         members.is_reachable(step.node) &&
         (has_failed(assignment.owner) || std::ranges::any_of(assignment.replicas, has_failed)) &&
         step.new_replica != step.node &&
         (step.new_replica == kNoNode || can_hold_new_copy(step.new_replica, members));
}

void start_term(RingVersion version, Assignment& assignment) {
  assignment.previous_term = assignment.term;
  assignment.term = version;
}

auto get_replica_position(Assignment& assignment, NodeId node) {
  return assignment.replicas.begin() +
         (find_replica(assignment, node) - assignment.replicas.data());
}

void apply_transfer(NodeId node, RingVersion version, Assignment& assignment) {
  const auto position = get_replica_position(assignment, node);
  assignment.transfer_source = assignment.owner.holder;
  std::swap(assignment.owner, *position);
  std::iter_swap(assignment.replicas.begin(), position);
  start_term(version, assignment);
}

void apply_repair(const PartitionStep& step, RingVersion version, const MemberTable& members,
                  Assignment& assignment) {
  const Copy* survivor = step.kind == StepKind::kPromote
                             ? find_replica(assignment, step.node)
                             : select_surviving_copy(assignment, step.node, members);
  // A complete third copy is retired too: the survivor may be failing with the same host.
  const auto retire_copy = [&](const Copy& copy, bool was_owner) {
    if (&copy != survivor && (copy.holder == step.node || copy.is_complete)) {
      assignment.retired_copies.push_back({copy, version, was_owner});
    }
  };
  retire_copy(assignment.owner, true);
  for (const Copy& replica : assignment.replicas) {
    retire_copy(replica, replica.holder == assignment.transfer_source);
  }

  const Copy new_copy{step.new_replica, version, false};
  assignment.owner = survivor != nullptr ? *survivor : new_copy;
  assignment.replicas.clear();
  if (survivor != nullptr && step.new_replica != kNoNode) {
    assignment.replicas.push_back(new_copy);
  }
  assignment.transfer_source = kNoNode;
  assignment.repair_version = version;
  start_term(version, assignment);
}

/// Returns the first version from `first_version` at which the partition had two live copies, so
/// that a write could commit, or else `next_version`. While any copy is retired, the assignment
/// lists every copy that has been live since.
RingVersion find_first_replicated_version(const Assignment& assignment, RingVersion first_version,
                                          RingVersion next_version) {
  std::vector<RetiredCopy> copies = assignment.retired_copies;
  copies.push_back({assignment.owner, next_version});
  for (const Copy& replica : assignment.replicas) {
    copies.push_back({replica, next_version});
  }
  RingVersion result = next_version;
  for (const RetiredCopy& candidate : copies) {
    const RingVersion version = std::max(first_version, candidate.copy.created_version);
    const auto is_live = [&](const RetiredCopy& other) {
      return other.copy.created_version <= version && version < other.retired_version;
    };
    if (std::count_if(copies.begin(), copies.end(), is_live) >= 2) {
      result = std::min(result, version);
    }
  }
  return result;
}

void restart_recovery(RingVersion version, const MemberTable& members, Assignment& assignment) {
  assignment.is_rolled_back = true;
  // The new term discards writes in flight, so the replica starts a new copy, as in any repair.
  const NodeId replica = assignment.replicas.empty() ? kNoNode : assignment.replicas.front().holder;
  apply_repair({StepKind::kRepair, {}, replica, replica}, version, members, assignment);
}

void apply_rollback(RingVersion version, const MemberTable& members, Assignment& assignment) {
  const Assignment previous = assignment;
  for (RetiredCopy& retired : assignment.retired_copies) {
    retired.retired_version =
        find_first_replicated_version(previous, retired.retired_version, version);
  }
  restart_recovery(version, members, assignment);
}

void apply_restoration(NodeId node, RingVersion version, const MemberTable& members,
                       Assignment& assignment) {
  const Copy copy = *find_restorable_copy(assignment, node);
  auto retired = std::ranges::find(assignment.retired_copies, copy, &RetiredCopy::copy);
  if (retired == assignment.retired_copies.end()) {
    retired = assignment.retired_copies.insert(retired, {std::exchange(assignment.backup, {})});
  }
  // A copy that is created at `version` must merge the present owner's newer entries first.
  retired->retired_version = version - 1;
  restart_recovery(version, members, assignment);
}

/// `backup_holder` may be kNoNode.
void finish_recovery(NodeId backup_holder, Assignment& assignment) {
  const Copy* backup = find_restorable_copy(assignment, backup_holder);
  assignment.backup = backup != nullptr ? *backup : Copy{};
  assignment.owner.is_complete = true;
  assignment.retired_copies.clear();
  assignment.is_rolled_back = false;
}

}  // namespace

const Copy* find_replica(const Assignment& assignment, NodeId node) {
  for (const Copy& replica : assignment.replicas) {
    if (replica.holder == node) {
      return &replica;
    }
  }
  return nullptr;
}

bool holds_live_copy(const Assignment& assignment, NodeId node) {
  return assignment.owner.holder == node || find_replica(assignment, node) != nullptr;
}

const Copy* find_restorable_copy(const Assignment& assignment, NodeId node) {
  const auto is_restorable = [&](const Copy& copy) {
    return copy.holder == node && copy.is_complete;
  };
  const Copy* newest = is_restorable(assignment.backup) ? &assignment.backup : nullptr;
  for (const RetiredCopy& retired : assignment.retired_copies) {
    newest = is_restorable(retired.copy) ? &retired.copy : newest;
  }
  return newest;
}

std::size_t count_complete_copies(const Assignment& assignment) {
  std::size_t count = assignment.owner.is_complete ? 1 : 0;
  for (const Copy& replica : assignment.replicas) {
    count += replica.is_complete ? 1 : 0;
  }
  return count;
}

bool has_rollback_source(const Assignment& assignment, const MemberTable& members) {
  const auto is_source = [&](const RetiredCopy& retired) {
    return !members.is_confirmed_dead(retired.copy.holder) &&
           find_first_replicated_version(assignment, retired.retired_version, assignment.term) >
               retired.retired_version;
  };
  return std::any_of(assignment.retired_copies.begin(), assignment.retired_copies.end(), is_source);
}

bool can_apply_step(const PartitionStep& step, const Assignment& assignment,
                    const MemberTable& members) {
  switch (step.kind) {
    case StepKind::kAssign:
      return assignment.term == 0 && step.node != step.new_replica &&
             can_hold_new_copy(step.node, members) && can_hold_new_copy(step.new_replica, members);
    case StepKind::kAddReplica:
      return is_steady(assignment) && assignment.replicas.size() == 1 &&
             !holds_live_copy(assignment, step.node) && can_hold_new_copy(step.node, members);
    case StepKind::kMarkComplete: {
      const Copy* replica = find_replica(assignment, step.node);
      return replica != nullptr && !replica->is_complete;
    }
    case StepKind::kTransfer:
      return is_steady(assignment) && find_replica(assignment, step.node) != nullptr;
    case StepKind::kFinishTransfer:
      return assignment.transfer_source != kNoNode;
    case StepKind::kRemoveReplica:
      return can_remove_replica(assignment, step.node);
    case StepKind::kRepair:
      return can_repair(step, assignment, members);
    case StepKind::kPromote:
      return can_promote(step, assignment, members);
    case StepKind::kDeclareLoss:
      return assignment.term != 0 && !assignment.owner.is_complete;
    case StepKind::kRollBack:
      return !assignment.owner.is_complete && has_rollback_source(assignment, members);
    case StepKind::kRestoreCopy:
      return !assignment.owner.is_complete &&
             find_restorable_copy(assignment, step.node) != nullptr;
    case StepKind::kDropBackup:
      return assignment.backup.holder != kNoNode;
  }
  return false;
}

const Copy* select_surviving_copy(const Assignment& assignment, NodeId failed_node,
                                  const MemberTable& members) {
  if (assignment.owner.holder != failed_node) {
    return &assignment.owner;
  }
  const auto get_rank = [&](const Copy& copy) {
    return std::tuple(!members.is_confirmed_dead(copy.holder), copy.is_complete,
                      members.is_reachable(copy.holder), copy.holder == assignment.transfer_source);
  };
  const Copy* best = nullptr;
  for (const Copy& replica : assignment.replicas) {
    if (best == nullptr || get_rank(replica) > get_rank(*best)) {
      best = &replica;
    }
  }
  return best;
}

void apply_step(const PartitionStep& step, RingVersion version, const MemberTable& members,
                Assignment& assignment) {
  FLOWRING_CHECK(can_apply_step(step, assignment, members));
  switch (step.kind) {
    case StepKind::kAssign:
      assignment.owner = {step.node, version, true};
      assignment.replicas.push_back({step.new_replica, version, true});
      start_term(version, assignment);
      break;
    case StepKind::kAddReplica:
      assignment.replicas.push_back({step.node, version, false});
      break;
    case StepKind::kMarkComplete:
      get_replica_position(assignment, step.node)->is_complete = true;
      [[fallthrough]];
    case StepKind::kDeclareLoss:
      finish_recovery(step.new_replica, assignment);
      break;
    case StepKind::kTransfer:
      apply_transfer(step.node, version, assignment);
      break;
    case StepKind::kFinishTransfer:
      assignment.transfer_source = kNoNode;
      break;
    case StepKind::kRemoveReplica:
      if (step.new_replica == step.node) {
        assignment.backup = *find_replica(assignment, step.node);
      }
      assignment.replicas.erase(get_replica_position(assignment, step.node));
      break;
    case StepKind::kRepair:
    case StepKind::kPromote:
      apply_repair(step, version, members, assignment);
      break;
    case StepKind::kRollBack:
      apply_rollback(version, members, assignment);
      break;
    case StepKind::kRestoreCopy:
      apply_restoration(step.node, version, members, assignment);
      break;
    case StepKind::kDropBackup:
      assignment.backup = {};
      break;
  }
}

}  // namespace flowring

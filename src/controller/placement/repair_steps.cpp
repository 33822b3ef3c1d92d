#include "controller/placement/repair_steps.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "controller/placement/backup_steps.h"

namespace flowring {
namespace {

class RepairPlanner {
 public:
  explicit RepairPlanner(const MemberTable& members) : members_(members) {
    for (const Member& member : members.get_members()) {
      if (member.role == MemberRole::kServiceCard && member.is_reachable()) {
        reachable_cards_.push_back(member.node_id);
      }
    }
  }

  /// Tries the owner first, because only its repair lets the best replica survive.
  std::optional<PartitionStep> select_step(const Assignment& assignment,
                                           const TargetRun& target) const {
    boost::container::static_vector<NodeId, 4> failed_nodes{assignment.owner.holder};
    for (const Copy& replica : assignment.replicas) {
      failed_nodes.push_back(replica.holder);
    }
    if (assignment.replicas.empty() && members_.is_reachable(assignment.owner.holder)) {
      failed_nodes.push_back(kNoNode);
    }
    for (const NodeId node : failed_nodes) {
      if (members_.is_reachable(node)) {
        continue;
      }
      const Copy* survivor = select_surviving_copy(assignment, node, members_);
      const NodeId owner = survivor != nullptr ? survivor->holder : node;
      const NodeId outside_holder = find_outside_holder(assignment, owner, node);
      const PartitionStep repair =
          outside_holder != kNoNode
              ? PartitionStep{StepKind::kPromote, target.range, outside_holder,
                              select_new_replica(outside_holder, target)}
              : PartitionStep{StepKind::kRepair, target.range, node,
                              select_new_replica(owner, target)};
      const NodeId backup_holder =
          is_replica_needed_as_backup(assignment, node, members_) ? node : kNoNode;
      for (const PartitionStep& step :
           {PartitionStep{StepKind::kRemoveReplica, target.range, node, backup_holder}, repair}) {
        if (can_apply_step(step, assignment, members_)) {
          return step;
        }
      }
    }
    return std::nullopt;
  }

 private:
  /// An `owner` on the host or in the failure domain of `failed_node` may have failed with it.
  /// Returns the card of a complete third copy outside, which must survive instead, or kNoNode.
  NodeId find_outside_holder(const Assignment& assignment, NodeId owner, NodeId failed_node) const {
    const Member* failed_member = members_.find_member(failed_node);
    if (failed_member == nullptr || owner == failed_node) {
      return kNoNode;
    }
    const auto get_node_separation = [&](NodeId node) {
      return get_separation(*members_.find_member(node), *failed_member);
    };
    const auto copy = std::ranges::find_if(assignment.replicas, [&](const Copy& replica) {
      return replica.is_complete && members_.is_reachable(replica.holder) &&
             get_node_separation(replica.holder) > get_node_separation(owner);
    });
    return copy != assignment.replicas.end() ? copy->holder : kNoNode;
  }

  /// Prefers the ring's cards, so that no further copy is needed. The ring has no other card than
  /// `owner` only if the rest are draining or have no tokens yet.
  NodeId select_new_replica(NodeId owner, const TargetRun& target) const {
    const NodeId node = select_best_card(owner, std::array{target.owner, target.replica}, 0);
    return node != kNoNode ? node : select_best_card(owner, reachable_cards_, target.range.begin);
  }

  NodeId select_best_card(NodeId owner, std::span<const NodeId> candidates,
                          std::size_t first_index) const {
    const Member& owner_member = *members_.find_member(owner);
    const auto get_rank = [&](NodeId node) {
      const Member& member = *members_.find_member(node);
      return std::tuple(member.is_available(), get_separation(member, owner_member));
    };
    NodeId best = kNoNode;
    for (std::size_t offset = 0; offset < candidates.size(); ++offset) {
      const NodeId node = candidates[(first_index + offset) % candidates.size()];
      if (node != owner && members_.is_reachable(node) &&
          (best == kNoNode || get_rank(node) > get_rank(best))) {
        best = node;
      }
    }
    return best;
  }

  const MemberTable& members_;
  std::vector<NodeId> reachable_cards_;
};

}  // namespace

bool needs_repair(const Assignment& assignment, const MemberTable& members) {
  const auto has_failed = [&](const Copy& copy) { return !members.is_reachable(copy.holder); };
  return assignment.replicas.empty() || has_failed(assignment.owner) ||
         std::any_of(assignment.replicas.begin(), assignment.replicas.end(), has_failed);
}

void add_repair_steps(const ClusterState& state, const TargetMap& targets, EntryBuilder& builder) {
  const RepairPlanner planner(builder.get_members());
  state.get_assignments().visit_range(
      {0, state.get_partition_count()}, [&](PartitionRange range, const Assignment& assignment) {
        if (!needs_repair(assignment, builder.get_members())) {
          return;
        }
        for (TargetRun target : targets.get_runs(range)) {
          target.range = intersect_ranges(range, target.range);
          if (const std::optional<PartitionStep> step = planner.select_step(assignment, target)) {
            builder.add_step(*step);
          }
        }
      });
}

}  // namespace flowring

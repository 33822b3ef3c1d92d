#include "controller/placement/assignment_summary.h"

#include <algorithm>
#include <functional>

namespace flowring {

bool is_usable_copy(const MemberTable& members, const Copy& copy) {
  return copy.is_complete && members.is_reachable(copy.holder);
}

void AssignmentSummary::add_usage(const Assignment& assignment, std::int32_t count) {
  if (assignment.term == 0) {
    return;
  }
  const auto add_copy = [&](NodeId holder) {
    if ((usage_by_node[holder].copy_count += count) == 0) {
      usage_by_node.erase(holder);
    }
  };
  const NodeId owner = assignment.owner.holder;
  usage_by_node[owner].owned_count += count;
  if (assignment.transfer_source != kNoNode) {
    usage_by_node[assignment.transfer_source].open_transfer_count += count;
    usage_by_node[owner].incoming_transfer_count += count;
  }
  for (const Copy& replica : assignment.replicas) {
    if (assignment.owner.is_complete && !replica.is_complete) {
      usage_by_node[owner].backfill_count += count;
      usage_by_node[replica.holder].incoming_backfill_count += count;
    }
    add_copy(replica.holder);
  }
  for (const RetiredCopy& retired : assignment.retired_copies) {
    usage_by_node[retired.copy.holder].retired_owner_count += retired.was_owner ? count : 0;
    add_copy(retired.copy.holder);
  }
  if (assignment.backup.holder != kNoNode) {
    usage_by_node[assignment.backup.holder].backup_count += count;
    add_copy(assignment.backup.holder);
  }
  add_copy(owner);
}

bool is_degraded(const Assignment& assignment, const MemberTable& members) {
  const auto is_usable = std::bind_front(is_usable_copy, std::cref(members));
  return std::count_if(assignment.replicas.begin(), assignment.replicas.end(), is_usable) <
         (is_usable(assignment.owner) ? 1 : 2);
}

std::uint32_t count_degraded_partitions(const AssignmentTable& assignments,
                                        const MemberTable& members) {
  std::uint32_t count = 0;
  for (const auto& [range, assignment] : assignments.get_runs()) {
    count += is_degraded(assignment, members) ? range.end - range.begin : 0;
  }
  return count;
}

bool is_unreachable(const Assignment& assignment, const MemberTable& members) {
  const auto is_usable = std::bind_front(is_usable_copy, std::cref(members));
  return !is_usable(assignment.owner) && std::ranges::none_of(assignment.replicas, is_usable) &&
         std::ranges::none_of(assignment.retired_copies, is_usable, &RetiredCopy::copy);
}

std::uint32_t count_unreachable_partitions(const AssignmentTable& assignments,
                                           const MemberTable& members) {
  std::uint32_t count = 0;
  for (const auto& [range, assignment] : assignments.get_runs()) {
    count += is_unreachable(assignment, members) ? range.end - range.begin : 0;
  }
  return count;
}

std::uint32_t count_unseparated_partitions(const ClusterState& state, Separation separation) {
  std::uint32_t count = 0;
  for (const auto& [range, assignment] : state.get_assignments().get_runs()) {
    boost::container::static_vector<const Member*, 3> holders;
    const auto add_holder = [&](const Copy& copy) {
      if (is_usable_copy(state.get_member_table(), copy)) {
        holders.push_back(state.find_member(copy.holder));
      }
    };
    add_holder(assignment.owner);
    std::for_each(assignment.replicas.begin(), assignment.replicas.end(), add_holder);
    if (std::ranges::none_of(holders, [&](const Member* holder) {
          return get_separation(*holder, *holders.front()) >= separation;
        })) {
      count += range.end - range.begin;
    }
  }
  return count;
}

}  // namespace flowring

#include "controller/assignment_summary.h"

#include <algorithm>

namespace flowring {
namespace {

std::ptrdiff_t count_usable_copies(const Assignment& assignment, const ClusterState& state) {
  const auto is_usable = [&](const Copy& copy) {
    return copy.is_complete && state.is_reachable(copy.holder);
  };
  return (is_usable(assignment.owner) ? 1 : 0) +
         std::count_if(assignment.replicas.begin(), assignment.replicas.end(), is_usable);
}

}  // namespace

AssignmentSummary summarize_assignments(const ClusterState& state) {
  AssignmentSummary summary;
  auto& usage = summary.usage_by_node;
  for (const auto& [range, assignment] : state.get_assignments().get_runs()) {
    const std::uint32_t count = range.end - range.begin;
    usage[assignment.owner.holder].owned_count += count;
    for (const Copy& replica : assignment.replicas) {
      usage[replica.holder].open_transfer_count +=
          replica.holder == assignment.transfer_source ? count : 0;
      if (assignment.owner.is_complete && !replica.is_complete) {
        usage[assignment.owner.holder].backfill_count += count;
      }
    }
    for (const RetiredCopy& retired : assignment.retired_copies) {
      usage[retired.copy.holder].retired_owner_count += retired.was_owner ? count : 0;
    }
    summary.degraded_partition_count += count_usable_copies(assignment, state) < 2 ? count : 0;
  }
  return summary;
}

std::uint32_t count_same_host_partitions(const ClusterState& state) {
  std::uint32_t count = 0;
  for (const auto& [range, assignment] : state.get_assignments().get_runs()) {
    const std::string& host = state.find_member(assignment.owner.holder)->address.host;
    if (std::all_of(assignment.replicas.begin(), assignment.replicas.end(), [&](const Copy& copy) {
          return state.find_member(copy.holder)->address.host == host;
        })) {
      count += range.end - range.begin;
    }
  }
  return count;
}

}  // namespace flowring

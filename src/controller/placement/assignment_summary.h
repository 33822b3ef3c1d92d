#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "cluster/cluster_state.h"

namespace flowring {

/// One card's part in the assignments, in partitions.
struct CardUsage {
  /// Live, retired and backup copies.
  std::uint32_t copy_count = 0;
  std::uint32_t owned_count = 0;
  /// Open transfers in which it is the old owner.
  std::uint32_t open_transfer_count = 0;
  /// Open transfers in which it is the new owner.
  std::uint32_t incoming_transfer_count = 0;
  /// Owned partitions with an incomplete replica.
  std::uint32_t backfill_count = 0;
  /// Incomplete replicas.
  std::uint32_t incoming_backfill_count = 0;
  /// Retired copies from which it could answer, if it has not applied their repair.
  std::uint32_t retired_owner_count = 0;
  std::uint32_t backup_count = 0;

  bool operator==(const CardUsage&) const = default;
};

struct AssignmentSummary {
  /// Adds `count` partitions with `assignment` to `usage_by_node`. A negative count removes them.
  void add_usage(const Assignment& assignment, std::int32_t count);

  /// Has exactly the nodes that hold a live, retired or backup copy.
  boost::unordered_flat_map<NodeId, CardUsage> usage_by_node;
  /// Partitions without two complete copies on reachable cards.
  std::uint32_t degraded_partition_count = 0;
};

/// Returns whether `copy` is complete and on a reachable card.
bool is_usable_copy(const MemberTable& members, const Copy& copy);

/// Returns true unless two complete copies are on reachable cards.
bool is_degraded(const Assignment& assignment, const MemberTable& members);
std::uint32_t count_degraded_partitions(const AssignmentTable& assignments,
                                        const MemberTable& members);

/// Returns true unless a complete copy, live or retired, is on a reachable card.
bool is_unreachable(const Assignment& assignment, const MemberTable& members);
std::uint32_t count_unreachable_partitions(const AssignmentTable& assignments,
                                           const MemberTable& members);

/// Counts the partitions that lack two usable live copies that are at least `separation` apart.
std::uint32_t count_unseparated_partitions(const ClusterState& state, Separation separation);

}  // namespace flowring

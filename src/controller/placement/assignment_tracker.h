#pragma once

#include <vector>

#include <boost/dynamic_bitset.hpp>

#include "controller/placement/assignment_summary.h"
#include "controller/placement/target_map.h"

namespace flowring {

/// Keeps what the controller derives from the assignments up to date, at a cost that follows the
/// partitions of each entry. A rebalance commits up to 150 entries a second, and the controller may
/// run on a card's core. Not thread-safe.
class AssignmentTracker {
 public:
  /// `state` must outlive the tracker.
  explicit AssignmentTracker(const ClusterState& state) : state_(state) {}

  /// Call it after every change of the state.
  void record_change(const StateChange& change);
  /// Brings the getters up to date. `targets` must be current for the state.
  void apply_changes(const TargetMap& targets);

  const AssignmentSummary& get_summary() const { return summary_; }
  /// Returns the partitions that differ from their target, or have an open transfer or backfill.
  const boost::dynamic_bitset<>& get_moving_partitions() const { return moving_partitions_; }
  /// Returns true if needs_repair() holds for a partition.
  bool has_unrepaired_partition() const { return unrepaired_partitions_.any(); }

 private:
  void update_usage(PartitionRange changed_range);
  void classify_partitions(PartitionRange changed_range, const TargetMap& targets);

  const ClusterState& state_;
  std::vector<PartitionRange> changed_ranges_;
  bool has_member_change_ = false;
  std::uint64_t target_generation_ = 0;

  /// The assignments that `summary_` includes.
  AssignmentTable counted_assignments_;
  AssignmentSummary summary_;
  boost::dynamic_bitset<> moving_partitions_;
  boost::dynamic_bitset<> degraded_partitions_;
  boost::dynamic_bitset<> unrepaired_partitions_;
};

}  // namespace flowring

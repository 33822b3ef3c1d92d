#pragma once

#include <set>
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
  /// Returns those of them that are on a draining card, or whose target was changed by new tokens
  /// or members. The others move only because of a suspicion or a rejoin.
  const boost::dynamic_bitset<>& get_replanned_partitions() const { return replanned_partitions_; }
  /// Returns the partitions whose target has a card that was suspected again after a rejoin.
  const boost::dynamic_bitset<>& get_unstable_partitions() const { return unstable_partitions_; }
  /// Returns the service cards that were suspected at any time of the current rebalance.
  const std::set<NodeId>& get_suspected_nodes() const { return suspected_nodes_; }
  /// Returns true if needs_repair() holds for a partition.
  bool has_unrepaired_partition() const { return unrepaired_partitions_.any(); }

 private:
  void update_usage(PartitionRange changed_range);
  void record_suspected_nodes();
  void mark_replanned_partitions(const TargetMap& targets);
  void classify_partitions(PartitionRange changed_range, const TargetMap& targets);

  const ClusterState& state_;
  std::vector<PartitionRange> changed_ranges_;
  bool has_member_change_ = false;
  std::uint64_t target_generation_ = 0;
  std::uint64_t plan_generation_ = 0;
  /// The runs of `target_generation_`.
  std::vector<TargetRun> target_runs_;

  /// The assignments that `summary_` includes.
  AssignmentTable counted_assignments_;
  AssignmentSummary summary_;
  boost::dynamic_bitset<> moving_partitions_;
  boost::dynamic_bitset<> replanned_partitions_;
  boost::dynamic_bitset<> degraded_partitions_;
  boost::dynamic_bitset<> unrepaired_partitions_;
  boost::dynamic_bitset<> unstable_partitions_;

  // Of the current rebalance. Each is a subset of the previous one.
  std::set<NodeId> suspected_nodes_;
  std::set<NodeId> rejoined_nodes_;
  std::set<NodeId> unstable_nodes_;
};

}  // namespace flowring

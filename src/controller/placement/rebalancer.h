#pragma once

#include <optional>
#include <set>

#include "controller/placement/assignment_tracker.h"
#include "controller/placement/promotion_pacer.h"
#include "controller/placement/rebalance_history.h"
#include "controller/placement/report_queue.h"
#include "controller/placement/ring_manager.h"
#include "controller/placement/target_map.h"

namespace flowring {

/// Decides all partition steps of a started cluster, and measures each rebalance.
class Rebalancer {
 public:
  /// The references must outlive the rebalancer.
  Rebalancer(const ClusterState& state, const PeerRecordTable& peers, RingManager& ring_manager)
      : state_(state), peers_(peers), ring_manager_(ring_manager), reports_(state, peers) {}

  ReportQueue& get_report_queue() { return reports_; }

  /// Adds the steps that take failed cards out of the assignments.
  void add_failover_steps(EntryBuilder& builder);
  /// Adds new tokens, the answers to reports, and if `allows_moves` the next steps of moves.
  void add_planned_steps(EntryBuilder& builder, bool allows_moves, TimePoint now);
  /// Returns whether a planned step waits only for time to pass.
  bool has_deferred_step(TimePoint now) const {
    return promotion_pacer_.has_deferred_transfer(now);
  }
  /// Call it with the outcome of each append.
  void handle_append_result(bool is_committed);

  void handle_state_change(const StateChange& change) { tracker_.record_change(change); }
  /// Brings the getters below up to date with the state. Call it before adding steps.
  void update_progress(TimePoint now);
  const AssignmentSummary& get_summary() const { return tracker_.get_summary(); }
  std::uint32_t get_moving_partition_count() const { return moving_partition_count_; }
  /// Continues the last entry's figures, so that the total outlasts a change of leader.
  RebalanceProgress get_progress() const { return progress_; }
  /// When the number of degraded partitions last changed.
  TimePoint get_repair_progress_time() const { return repair_progress_time_; }
  bool is_degraded() const { return get_summary().degraded_partition_count != 0; }
  bool is_rebalancing() const { return is_rebalancing_; }
  /// Returns true if `nodes` have all their copies, and the rebalance continues only because other
  /// cards were suspected. That can last for any time.
  bool has_only_failover_moves(const std::set<NodeId>& nodes) const;
  /// Describes the moves from `first_version` to the end of that rebalance, or for 0 the latest
  /// rebalance. Returns zeros if there was none.
  RebalanceSummary summarize_rebalance(RingVersion first_version) const;

 private:
  const ClusterState& state_;
  const PeerRecordTable& peers_;
  RingManager& ring_manager_;
  ReportQueue reports_;
  TargetMap targets_;
  /// At this version no failover step was possible.
  RingVersion repaired_version_ = 0;
  PromotionPacer promotion_pacer_;

  RingVersion progress_version_ = 0;
  AssignmentTracker tracker_{state_};
  std::uint32_t moving_partition_count_ = 0;
  bool is_rebalancing_ = false;
  RebalanceProgress progress_;
  TimePoint repair_progress_time_;

  RebalanceHistory history_;
  std::uint64_t plan_generation_ = 0;
  TransferCounts transfers_;
  TransferCounts uncommitted_transfers_;
};

}  // namespace flowring

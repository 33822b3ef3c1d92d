#pragma once

#include <optional>
#include <vector>

#include "cluster/entry_builder.h"
#include "controller/controller.h"
#include "controller/membership/peer_record_table.h"
#include "controller/placement/assignment_summary.h"
#include "controller/placement/load_monitor.h"

namespace flowring {

/// The result of a PlanTask.
struct RingPlan {
  std::uint64_t input_hash = 0;
  /// Empty if a load shift found no better ring.
  std::vector<Token> tokens;
  RecordFactors record_factors;
  /// Of a load shift: the ring version under which the load was measured. Otherwise 0.
  RingVersion load_version = 0;
};

/// Runs the planner in the background when the service cards, their weights or their loads change,
/// and commits its tokens. The log records a hash of the planner's input, so any leader knows if
/// they are stale.
///
/// A single dead card keeps its tokens until the next run, so that its new incarnation gets the
/// same partitions back.
class RingManager {
 public:
  /// The references must outlive the manager.
  RingManager(const ClusterState& state, Controller::Listener& listener)
      : state_(state), listener_(listener) {}

  bool has_stale_tokens();
  /// Adds new tokens to the entry if they are needed and ready, or starts planning them.
  void update_tokens(EntryBuilder& builder, TimePoint now);
  /// Likewise, for tokens that shift load between cards. `is_settled`: no partition is moving.
  void shift_load(const PeerRecordTable& peers, const AssignmentSummary& summary, bool is_settled,
                  EntryBuilder& builder, TimePoint now);
  /// The version of the last entry in which shift_load() began a shift, or 0.
  RingVersion get_load_shift_version() const { return load_shift_version_; }

  /// Returns a ring for the start of a cluster, or nullptr while one is being planned. It may have
  /// been planned for the `cards` of an earlier call.
  PlanResult take_initial_plan(std::vector<RingCard> cards, const Settings& settings,
                               std::uint32_t partition_count);

  void handle_plan_result(PlanResult result);

 private:
  void start_planning(std::vector<RingCard> cards, std::vector<Token> tokens,
                      const Settings& settings, std::uint32_t partition_count);
  void start_load_planning(std::vector<CardTraffic> traffic);
  void add_planned_tokens(const RingPlan& plan, EntryBuilder& builder);
  std::vector<LoadMonitor::CardReport> collect_reports(const PeerRecordTable& peers,
                                                       const AssignmentSummary& summary) const;
  void update_inputs();

  const ClusterState& state_;
  Controller::Listener& listener_;
  bool is_planning_ = false;
  PlanResult plan_;
  PlanResult load_plan_;
  LoadMonitor load_monitor_;
  /// The ring version under which `load_monitor_` took its samples.
  RingVersion sampled_version_ = 0;
  RingVersion load_shift_version_ = 0;
  /// Of the latest tokens, if this controller planned them.
  RecordFactors record_factors_;

  // Derived from the state at `input_version_`.
  RingVersion input_version_ = 0;
  std::vector<RingCard> active_cards_;
  std::uint64_t input_hash_ = 0;
  bool has_stale_tokens_ = false;
  /// When update_tokens() first saw `input_hash_`.
  std::optional<TimePoint> input_change_time_;
};

}  // namespace flowring

#include "controller/placement/rebalancer.h"

#include <algorithm>
#include <utility>

#include "controller/placement/backup_steps.h"
#include "controller/placement/move_steps.h"
#include "controller/placement/repair_steps.h"

namespace flowring {
namespace {

/// Planned moves wait for repairs, unless those have made no progress for this long. A repair can
/// wait for a card that never returns, or for memory that only a move releases.
constexpr Duration kRepairStallTimeout = std::chrono::seconds(2);

}  // namespace

void Rebalancer::add_failover_steps(EntryBuilder& builder) {
  if (!builder.has_member_update() &&
      (repaired_version_ == state_.get_version() || !tracker_.has_unrepaired_partition())) {
    return;
  }
  targets_.update_targets(builder.get_members(), state_.get_tokens(), state_.get_partition_count());
  add_repair_steps(state_, targets_, builder);
  if (builder.is_empty()) {
    repaired_version_ = state_.get_version();
  }
}

void Rebalancer::add_planned_steps(EntryBuilder& builder, bool allows_moves, TimePoint now) {
  ring_manager_.update_tokens(builder, now);
  // The preparation of a policy distorts the cards' busy times.
  const bool is_settled = moving_partition_count_ == 0 && state_.get_staged_policy().version == 0;
  ring_manager_.shift_load(peers_, get_summary(), is_settled, builder, now);
  if (!builder.has_member_update()) {
    targets_.update_targets(state_.get_member_table(), state_.get_tokens(),
                            state_.get_partition_count());
    add_backup_drops(state_, targets_, get_summary(), builder);
  }
  if (reports_.is_empty() && moving_partition_count_ == 0) {
    return;
  }
  AssignmentSummary summary = get_summary();
  uncommitted_transfers_ = reports_.add_steps(builder, summary);
  const bool is_repairing = is_degraded() && now - repair_progress_time_ < kRepairStallTimeout;
  // A member update can change the targets, and stale tokens would move partitions twice.
  if (allows_moves && !is_repairing && !builder.has_member_update() &&
      !ring_manager_.has_stale_tokens()) {
    promotion_pacer_.advance_time(now);
    add_move_steps(state_, targets_, tracker_, peers_, promotion_pacer_, summary, builder);
  }
}

void Rebalancer::handle_append_result(bool is_committed) {
  const TransferCounts transfers = std::exchange(uncommitted_transfers_, {});
  if (is_committed) {
    transfers_.partition_count += transfers.partition_count;
    transfers_.record_count += transfers.record_count;
  }
}

void Rebalancer::update_progress(TimePoint now) {
  if (std::exchange(progress_version_, state_.get_version()) == state_.get_version()) {
    return;
  }
  targets_.update_targets(state_.get_member_table(), state_.get_tokens(),
                          state_.get_partition_count());
  const std::uint32_t old_degraded_count = get_summary().degraded_partition_count;
  tracker_.apply_changes(targets_);
  if (get_summary().degraded_partition_count != old_degraded_count) {
    repair_progress_time_ = now;
  }
  moving_partition_count_ = tracker_.get_moving_partitions().count();
  const bool was_rebalancing = std::exchange(
      is_rebalancing_, moving_partition_count_ != 0 || ring_manager_.has_stale_tokens());
  const RebalanceProgress& logged = state_.get_annotation().rebalance;
  const std::uint32_t total_count = std::max(
      logged.total_partition_count, logged.moved_partition_count + moving_partition_count_);
  const bool is_load_shift = was_rebalancing
                                 ? progress_.is_load_shift
                                 : ring_manager_.get_load_shift_version() == state_.get_version();
  progress_ =
      is_rebalancing_
          ? RebalanceProgress{total_count, total_count - moving_partition_count_, is_load_shift}
          : RebalanceProgress{};
  const RebalanceCheckpoint checkpoint{state_.get_version(), now, transfers_,
                                       peers_.get_copied_record_count()};
  const bool has_new_plan = std::exchange(plan_generation_, targets_.get_plan_generation()) !=
                            targets_.get_plan_generation();
  if (was_rebalancing) {
    history_.extend_intervals(checkpoint);
  } else if (is_rebalancing_) {
    history_.close_intervals(checkpoint.copied_record_count);
  }
  if (is_rebalancing_ && (has_new_plan || !was_rebalancing)) {
    history_.start_interval(checkpoint);
  }
}

bool Rebalancer::has_only_failover_moves(const std::set<NodeId>& nodes) const {
  if (!is_rebalancing_ || std::ranges::includes(nodes, tracker_.get_suspected_nodes()) ||
      ring_manager_.has_stale_tokens() || tracker_.get_replanned_partitions().any()) {
    return false;
  }
  bool has_copies = true;
  for (const TargetRun& target : targets_.get_runs()) {
    const bool is_owner = nodes.contains(target.owner);
    const bool is_replica = nodes.contains(target.replica);
    const auto check_run = [&](PartitionRange /*range*/, const Assignment& assignment) {
      const Copy* replica = assignment.owner.holder == target.replica
                                ? &assignment.owner
                                : find_replica(assignment, target.replica);
      has_copies &= !is_owner || (assignment.owner.holder == target.owner &&
                                  assignment.transfer_source == kNoNode);
      has_copies &= !is_replica || (replica != nullptr && replica->is_complete);
    };
    if (is_owner || is_replica) {
      state_.get_assignments().visit_range(target.range, check_run);
    }
  }
  return has_copies;
}

RebalanceSummary Rebalancer::summarize_rebalance(RingVersion first_version) const {
  const RebalanceHistory::Interval* interval = history_.find_interval(first_version);
  if (interval == nullptr) {
    return {};
  }
  const auto& [start, end, is_closed] = *interval;
  std::uint64_t moved_count = end.transfers.record_count - start.transfers.record_count;
  std::uint64_t total_count = peers_.count_connections();
  if (total_count == 0) {
    moved_count = end.transfers.partition_count - start.transfers.partition_count;
    total_count = state_.get_partition_count();
  }
  const std::uint64_t copied_count =
      is_closed ? end.copied_record_count : peers_.get_copied_record_count();
  return {static_cast<double>(moved_count) / static_cast<double>(total_count),
          copied_count - start.copied_record_count, end.time - start.time};
}

}  // namespace flowring

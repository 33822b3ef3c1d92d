#include "controller/placement/rebalancer.h"

#include <algorithm>
#include <utility>

#include "controller/placement/move_steps.h"
#include "controller/placement/repair_steps.h"

namespace flowring {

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
  if (reports_.is_empty() && moving_partition_count_ == 0) {
    return;
  }
  AssignmentSummary summary = get_summary();
  uncommitted_moved_record_count_ = reports_.add_steps(builder, summary);
  // A member update can change the targets, and stale tokens would move partitions twice.
  if (allows_moves && !builder.has_member_update() && !ring_manager_.has_stale_tokens()) {
    targets_.update_targets(state_.get_member_table(), state_.get_tokens(),
                            state_.get_partition_count());
    promotion_pacer_.advance_time(now);
    add_move_steps(state_, targets_, tracker_, peers_, promotion_pacer_, summary, builder);
  }
}

void Rebalancer::handle_append_result(bool is_committed) {
  const std::uint64_t record_count = std::exchange(uncommitted_moved_record_count_, 0);
  moved_record_count_ += is_committed ? record_count : 0;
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
  progress_ = is_rebalancing_
                  ? RebalanceProgress{total_count, total_count - moving_partition_count_}
                  : RebalanceProgress{};
  if (was_rebalancing) {
    end_time_ = now;
    end_version_ = state_.get_version();
  } else if (is_rebalancing_) {
    start_time_ = end_time_ = now;
    moved_record_count_ = 0;
    initial_copied_record_count_ = peers_.get_copied_record_count();
    initial_owners_.resize(state_.get_partition_count());
    for (PartitionId partition = 0; partition < initial_owners_.size(); ++partition) {
      initial_owners_[partition] = state_.get_assignment(partition).owner.holder;
    }
  }
}

bool Rebalancer::has_only_failover_moves(const std::set<NodeId>& nodes) const {
  if (!is_rebalancing_ || std::ranges::includes(nodes, tracker_.get_suspected_nodes()) ||
      ring_manager_.has_stale_tokens() || tracker_.get_replanned_partitions().any()) {
    return false;
  }
  bool owns_shares = true;
  for (const TargetRun& target : targets_.get_runs()) {
    if (nodes.contains(target.owner)) {
      state_.get_assignments().visit_range(
          target.range, [&](PartitionRange /*range*/, const Assignment& assignment) {
            owns_shares = owns_shares && assignment.owner.holder == target.owner;
          });
    }
  }
  return owns_shares;
}

RebalanceSummary Rebalancer::summarize_rebalance(RingVersion first_version) const {
  if (end_version_ == 0 || end_version_ < first_version) {
    return {};
  }
  std::uint64_t moved_count = moved_record_count_;
  std::uint64_t total_count = peers_.count_connections();
  if (total_count == 0) {
    moved_count = 0;
    total_count = initial_owners_.size();
    for (PartitionId partition = 0; partition < initial_owners_.size(); ++partition) {
      moved_count +=
          initial_owners_[partition] != state_.get_assignment(partition).owner.holder ? 1 : 0;
    }
  }
  return {static_cast<double>(moved_count) / static_cast<double>(total_count),
          peers_.get_copied_record_count() - initial_copied_record_count_, end_time_ - start_time_};
}

}  // namespace flowring

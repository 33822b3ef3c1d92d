#include "service/policy/policy_sweeper.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

// Estimates of CPU time, because a state machine reads no clock.
constexpr Duration kPartitionCost = 200ns;
constexpr Duration kEntryCost = 10ns;
constexpr Duration kFastRevalidationCost = 30ns;
constexpr Duration kSlowRevalidationCost = 200ns;
constexpr Duration kDeletionCost = 100ns;
constexpr Duration kMinStepCost = 40us;
/// Packets evict a large classifier from the cache between two steps.
constexpr Duration kMinPrevalidationStepCost = 500us;

// A sweep takes the reciprocal of one of these factors of a core.
constexpr int kIdleSlowdownFactor = 3;
/// While the card has kBusyRequestCount requests between two steps.
constexpr int kBusySlowdownFactor = 20;
constexpr std::size_t kBusyRequestCount = 256;
/// While packets queue, or no policy load waits for the sweep.
constexpr int kBackgroundSlowdownFactor = 64;
constexpr Duration kBacklogTimeout = 2ms;

}  // namespace

TimePoint PolicySweeper::sweep_partitions(RingVersion latest_term, CycleLoad load, TimePoint now) {
  handle_policy_change();
  if (pass_version_ == swept_term_ && latest_term <= swept_term_) [[likely]] {
    return TimePoint::max();
  }
  request_count_ += load.request_count;
  backlog_time_ = load.has_backlog ? now : backlog_time_;
  if (now >= compute_step_time()) {
    run_step(now);
  }
  return compute_step_time();
}

void PolicySweeper::handle_policy_change() {
  const RingVersion active_version = state_.get_active_policy().version;
  const bool was_prevalidating =
      std::exchange(is_prevalidating_, policy_.find_prevalidation_rules() != nullptr);
  if (std::exchange(swept_policy_version_, active_version) != active_version ||
      (is_prevalidating_ && !was_prevalidating)) {
    swept_term_ = 0;
    is_second_prevalidation_ = false;
    start_pass();
  }
  if (ready_policy_version_ != policy_.get_ready_version()) {
    ready_policy_version_ = policy_.get_ready_version();
    agent_.request_heartbeat();
  }
}

void PolicySweeper::start_pass() {
  pass_version_ = state_.get_version();
  pending_partitions_.clear();
  for (PartitionId id = 0; id < store_.get_partition_count(); ++id) {
    if (store_.get_term(id) > swept_term_) {
      pending_partitions_.push_back({id, std::nullopt});
    }
  }
  unvisited_count_ = pending_partitions_.size();
}

TimePoint PolicySweeper::compute_step_time() const {
  const Duration cost = std::max(step_cost_, kMinStepCost);
  const TimePoint latest_time = step_time_ + cost * kBackgroundSlowdownFactor;
  if (state_.get_staged_policy().version == 0) {
    return latest_time;
  }
  const int factor =
      request_count_ >= kBusyRequestCount ? kBusySlowdownFactor : kIdleSlowdownFactor;
  return std::clamp(backlog_time_ + kBacklogTimeout, step_time_ + cost * factor, latest_time);
}

void PolicySweeper::run_step(TimePoint now) {
  if (pass_version_ == swept_term_) {
    start_pass();
  }
  step_time_ = now;
  request_count_ = 0;
  has_prefetched_classifier_ = false;
  step_cost_ = {};
  const Duration min_cost = is_prevalidating_ ? kMinPrevalidationStepCost : kMinStepCost;
  for (std::size_t count = pending_partitions_.size(); count != 0 && step_cost_ < min_cost;
       --count) {
    step_cost_ += kPartitionCost;
    const Progress progress = advance_partition(pending_partitions_.front(), now);
    if (progress == Progress::kAwaitingAuthority) {
      step_cost_ = {};  // The retry must come before the requested lease expires.
      return;
    }
    if (progress == Progress::kDeferred) {
      pending_partitions_.push_back(pending_partitions_.front());
    }
    pending_partitions_.pop_front();
    unvisited_count_ -= unvisited_count_ != 0 ? 1 : 0;
  }
  // The second pass takes the records that were created during the first. Packets evaluate the
  // rest.
  if (is_prevalidating_ && unvisited_count_ == 0 &&
      !std::exchange(is_second_prevalidation_, true)) {
    start_pass();
  }
  if (is_prevalidating_ && unvisited_count_ == 0) {
    policy_.finish_prevalidation();
  }
  if (pending_partitions_.empty()) {
    swept_term_ = pass_version_;
    if (state_.get_staged_policy().version != 0) {
      agent_.request_heartbeat();
    }
  }
}

PolicySweeper::Progress PolicySweeper::advance_partition(PendingPartition& pending, TimePoint now) {
  Partition* partition = store_.find_partition(pending.id);
  // A later term belongs to a later pass. The last reachable card changes no record.
  if (partition == nullptr || !is_assigned_owner(partition->role) ||
      partition->term > pass_version_ || partition->remote_copies.empty()) {
    return Progress::kFinished;
  }
  // A release or a merge can still add records.
  if (partition->role != PartitionRole::kOwner || !partition->copy.is_complete()) {
    return Progress::kDeferred;
  }
  if (!pending.write_number) {
    if (!sweep_records(*partition, now)) {
      return Progress::kAwaitingAuthority;
    }
    pending.write_number = partition->last_write_number;
  }
  // Rule 9: until the end of a repair, a deletion of an earlier term may be on this card alone.
  return partition->is_repairing ||
                 replicator_.find_lagging_peer(*partition, *pending.write_number) != kNoPeer
             ? Progress::kDeferred
             : Progress::kFinished;
}

/// Returns false if a denied record cannot be deleted yet.
bool PolicySweeper::sweep_records(Partition& partition, TimePoint now) {
  const TrackerRules* const staged_rules = policy_.find_prevalidation_rules();
  if (staged_rules != nullptr && partition.copy.get_entry_count() != 0 &&
      !std::exchange(has_prefetched_classifier_, true)) {
    staged_rules->policy->prefetch_classifier();
  }
  std::optional<bool> can_write;
  step_cost_ += partition.copy.get_entry_count() * kEntryCost;
  const auto sweep_slot = [&](const RecordTable& table, Slot& slot) {
    if (!slot.value.is_live() || can_write == false) {
      return;
    }
    if (revalidate_record(table, slot, policy_.get_rules())) {
      if (staged_rules != nullptr) {
        revalidate_record(table, slot, *staged_rules);
      }
      return;
    }
    can_write = can_write.has_value() || executor_.can_write_records(partition, now);
    if (*can_write) {
      ++deleted_record_count_;
      step_cost_ += kDeletionCost;
      replicator_.write_value(partition, table, slot, PartitionStore::make_tombstone(), now);
    }
  };
  partition.copy.visit_entries(sweep_slot, /*reads_keys=*/true);
  return can_write.value_or(true);
}

bool PolicySweeper::revalidate_record(const RecordTable& table, Slot& slot,
                                      const TrackerRules& rules) {
  if (rules.is_validated(slot.value)) {
    return true;
  }
  step_cost_ += is_revalidation_fast(rules, slot.value.policy_generation) ? kFastRevalidationCost
                                                                          : kSlowRevalidationCost;
  return revalidate_slot(table, slot, rules);
}

void PolicySweeper::fill_statistics(CardStatistics& statistics) const {
  statistics.compiled_policy_version = policy_.get_ready_version();
  statistics.swept_policy_version = swept_policy_version_;
  statistics.swept_term = swept_term_;
}

}  // namespace flowring

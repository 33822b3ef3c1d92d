#include "service/policy/policy_sweeper.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// Packets evict a large classifier from the cache between two steps, so those are longer.
constexpr std::int64_t kPrevalidationStepFactor = 8;
constexpr std::size_t kMaxStepPartitionCount = 200;
/// After a step that only found partitions which wait for another card.
constexpr Duration kBlockedRetryInterval = 500us;

bool revalidate_record(const RecordTable& table, Slot& slot, const TrackerRules& rules) {
  return rules.is_validated(slot.value) || revalidate_slot(table, slot, rules);
}

}  // namespace

void PolicySweeper::poll_changes(RingVersion latest_term) {
  latest_term_ = latest_term;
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

StepWork PolicySweeper::run_step(std::uint32_t entry_limit, TimePoint now) {
  if (pass_version_ == swept_term_) {
    start_pass();
  }
  has_prefetched_classifier_ = false;
  const std::int64_t initial_budget =
      entry_limit * (is_prevalidating_ ? kPrevalidationStepFactor : 1);
  std::int64_t entry_budget = initial_budget;
  const std::size_t pending_count = pending_partitions_.size();
  Progress progress = Progress::kFinished;
  for (std::size_t count = std::min(pending_count, kMaxStepPartitionCount);
       count != 0 && entry_budget > 0; --count) {
    progress = advance_partition(pending_partitions_.front(), entry_budget, now);
    if (progress == Progress::kBlocked || progress == Progress::kPartlyRead) {
      break;
    }
    if (progress == Progress::kDeferred) {
      pending_partitions_.push_back(pending_partitions_.front());
    }
    pending_partitions_.pop_front();
    unvisited_count_ -= unvisited_count_ != 0 ? 1 : 0;
  }
  if (progress == Progress::kBlocked || (progress == Progress::kDeferred && unvisited_count_ == 0 &&
                                         pending_partitions_.size() == pending_count)) {
    next_step_time_ = now + kBlockedRetryInterval;
  }
  finish_step();
  return {static_cast<std::uint32_t>(initial_budget - entry_budget)};
}

void PolicySweeper::finish_step() {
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

PolicySweeper::Progress PolicySweeper::advance_partition(PendingPartition& pending,
                                                         std::int64_t& entry_budget,
                                                         TimePoint now) {
  Partition* partition = store_.find_partition(pending.id);
  // A later term belongs to a later pass.
  if (partition == nullptr || !is_assigned_owner(partition->get_role()) ||
      partition->get_term() > pass_version_) {
    return Progress::kFinished;
  }
  // A release or a merge can still add records.
  if (partition->get_role() != PartitionRole::kOwner || !partition->is_complete()) {
    return Progress::kDeferred;
  }
  if (!pending.write_number) {
    if (!sweep_records(*partition, pending.cursor, entry_budget, now)) {
      return Progress::kBlocked;
    }
    if (!pending.cursor.is_at_end()) {
      return Progress::kPartlyRead;
    }
    pending.write_number = partition->get_last_write_number();
  }
  // Rule 9: until the end of a repair, a deletion of an earlier term may be on this card alone.
  return (partition->is_repairing() && !partition->get_remote_copies().empty()) ||
                 replicator_.find_lagging_peer(*partition, *pending.write_number) != kNoPeer
             ? Progress::kDeferred
             : Progress::kFinished;
}

/// Returns false, and leaves `cursor` unchanged, if a denied record cannot be deleted yet.
bool PolicySweeper::sweep_records(Partition& partition, EntryCursor& cursor,
                                  std::int64_t& entry_budget, TimePoint now) {
  const TrackerRules* const staged_rules = policy_.find_prevalidation_rules();
  if (staged_rules != nullptr && partition.get_copy().get_entry_count() != 0 &&
      !std::exchange(has_prefetched_classifier_, true)) {
    staged_rules->policy->prefetch_classifier();
  }
  std::optional<bool> can_write;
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
    // A staged policy awaits this pass, and must not wait for an exporter.
    can_write = can_write.has_value() || ((state_.get_staged_policy().version != 0 ||
                                           !flow_log_server_.should_delay_deletions(now)) &&
                                          executor_.can_write_records(partition, now));
    if (*can_write && partition.get_remote_copies().empty()) {
      slot.value.mark_expired(to_tick_ms(now));  // It is deleted once there is a replica.
    } else if (*can_write) {
      ++deleted_record_count_;
      replicator_.write_value(partition, table, slot, PartitionStore::make_tombstone(), now);
    }
  };
  EntryCursor next_cursor = cursor;
  const std::uint32_t entry_count = partition.get_copy().visit_next_entries(
      next_cursor, entry_budget, sweep_slot, /*reads_keys=*/true);
  if (can_write == false) {
    return false;
  }
  cursor = next_cursor;
  entry_budget -= entry_count;
  return true;
}

void PolicySweeper::fill_statistics(CardStatistics& statistics) const {
  statistics.compiled_policy_version = policy_.get_ready_version();
  statistics.swept_policy_version = swept_policy_version_;
  statistics.swept_term = swept_term_;
}

}  // namespace flowring

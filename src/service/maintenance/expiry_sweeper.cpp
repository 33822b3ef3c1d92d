#include "service/maintenance/expiry_sweeper.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/prefetch.h"
#include "service/partition/record_expiry.h"

namespace flowring {
namespace {

/// The deletions of a step share one message and one acknowledgement.
constexpr std::int64_t kStepSlotCount = 512;
constexpr double kPreferredSlotsPerSecond = 500'000;
/// Steps are early while one entry in this many has expired, over about kMaxExpiryExcess entries.
constexpr std::int64_t kEntriesPerExpiredRecord = 8;
constexpr std::int64_t kMaxExpiryExcess = 4096;
/// Of one step, and of one table in a pass. Records may keep expiring in a large table.
constexpr std::size_t kMaxRepeatedVisitCount = 32;
constexpr std::uint32_t kMaxRepeatCount = 8;
/// An idle card wakes this late, and then runs many steps.
constexpr Duration kWakeUpSlack = std::chrono::milliseconds(100);
constexpr Duration kBlockedRetryInterval = std::chrono::milliseconds(1);

bool is_swept(const Partition* partition) {
  return partition != nullptr && partition->get_role() == PartitionRole::kOwner &&
         !partition->get_remote_copies().empty();
}

std::span<Slot> get_group(const RecordTable& table, std::size_t first_index) {
  const std::span slots = table.get_slots().subspan(first_index);
  return slots.first(std::min(SweepFilter::kMaxSlotCount, slots.size()));
}

/// Returns `visit(key)`. Decrypts the key only if the record's timeout depends on it.
template <typename Visitor>
auto visit_timeout_key(const RecordTable& table, const Slot& slot, const TrackerRules& rules,
                       const Visitor& visit) {
  if (is_tcp_state(slot.value.state) && rules.timeouts->port_overrides.empty() &&
      rules.timeout_history->is_empty()) {
    return visit(FlowKey<Ipv4Address>{});
  }
  return table.read_entry(slot, [&](const auto& entry) { return visit(entry.key); });
}

}  // namespace

StepWork ExpirySweeper::run_step(std::uint32_t entry_limit, TimePoint now) {
  const std::uint32_t write_limit = 1 + entry_limit / 2;
  Budget budget{kStepSlotCount, write_limit};
  if (const std::pair inputs(state_.get_version(), rules_.timeout_history->is_empty());
      std::exchange(filter_inputs_, inputs) != inputs) {
    filter_.set_timeouts(*rules_.timeouts, *rules_.timeout_history);
  }
  repeat_visits(budget, now);
  const std::int64_t pass_slot_count = budget.slot_count;
  while (!budget.is_exhausted()) {
    if (!continue_visit(pass_visit_, budget, now)) {
      break;
    }
    pass_visit_ = {(pass_visit_.table_index + 1) & (2 * store_.get_partition_count() - 1)};
    --budget.slot_count;
  }
  schedule_step(pass_slot_count - budget.slot_count, now);
  return {static_cast<std::uint32_t>(write_limit - budget.write_count)};
}

/// Continues the visits of `unfinished_visits_` whose partitions can be written again.
void ExpirySweeper::repeat_visits(Budget& budget, TimePoint now) {
  for (std::size_t count = std::min(unfinished_visits_.size(), kMaxRepeatedVisitCount);
       count != 0 && !budget.is_exhausted(); --count) {
    Visit visit = unfinished_visits_.front();
    unfinished_visits_.pop_front();
    const Partition* partition = store_.find_partition(visit.table_index / 2);
    if (!is_swept(partition)) {
      continue;
    }
    if (replicator_.find_lagging_peer(*partition, visit.awaited_write_number) != kNoPeer ||
        !executor_.can_write_records(*partition, now)) {
      unfinished_visits_.push_back(visit);
    } else if (!continue_visit(visit, budget, now)) {
      visit.awaited_write_number = partition->get_last_write_number();
      unfinished_visits_.push_back(visit);
    }
  }
}

/// Returns true if `visit` has ended, or has been left to `unfinished_visits_`.
bool ExpirySweeper::continue_visit(Visit& visit, Budget& budget, TimePoint now) {
  Partition* partition = store_.find_partition(visit.table_index / 2);
  if (partition == nullptr || partition->get_role() != PartitionRole::kOwner) {
    return true;
  }
  const RecordTable& table = partition->get_table(visit.table_index % 2 != 0);
  if (!is_swept(partition)) {
    sweep_without_replica(*partition, table, budget, now);
    return true;
  }
  const auto repeat_later = [&](const Visit& unfinished) {
    if (unfinished_visits_.size() < std::size_t{2} * store_.get_partition_count()) {
      unfinished_visits_.push_back(unfinished);
    }
  };
  if (!sweep_table(*partition, table, visit, budget, now)) {
    // A replica that stays silent must not stop the expiry of the other partitions.
    if (now - visit.blocked_since.value_or(now) < state_.get_settings().suspicion_timeout) {
      return false;
    }
    visit.blocked_since.reset();
    repeat_later(visit);
  } else if (visit.has_undeleted_records && visit.repeat_count < kMaxRepeatCount) {
    repeat_later({.table_index = visit.table_index,
                  .repeat_count = visit.repeat_count + 1,
                  .awaited_write_number = partition->get_last_write_number()});
  }
  return true;
}

/// The last reachable card deletes nothing. It marks the records that earlier timeouts have ended,
/// before it forgets those timeouts.
void ExpirySweeper::sweep_without_replica(Partition& partition, const RecordTable& table,
                                          Budget& budget, TimePoint now) {
  if (rules_.timeout_history->is_empty() || !executor_.acquire_authority(partition, now)) {
    return;
  }
  budget.slot_count -= std::ssize(table.get_slots());
  for (Slot& slot : table.get_slots()) {
    if (is_connection(slot.value.state) &&
        visit_timeout_key(table, slot, rules_, [&](const auto& key) {
          return has_entry_expired(partition, key, slot.value, rules_, now);
        })) {
      slot.value.mark_expired(to_tick_ms(now));
    }
  }
}

void ExpirySweeper::write_slot(Partition& partition, const RecordTable& table, Slot& slot,
                               const RecordValue& value, TimePoint now) {
  if (!value.is_live()) {
    ++deleted_record_count_;
    expiry_excess_ += kEntriesPerExpiredRecord;
  }
  const bool saves_acks = has_saved_acks(value) && !has_saved_acks(slot.value);
  replicator_.write_value(partition, table, slot, value, now);
  if (saves_acks) {
    partition.record_saved_acks_write();
  }
}

void ExpirySweeper::schedule_step(std::int64_t scanned_slot_count, TimePoint now) {
  // About half of the tables are owned.
  const double pass_slot_count =
      static_cast<double>(store_.get_table_context().get_slot_count()) / 2 +
      2.0 * store_.get_partition_count() + 4.0 * kStepSlotCount;
  const auto compute_interval = [&](double slots_per_second) {
    return std::chrono::ceil<Duration>(std::chrono::seconds(scanned_slot_count) / slots_per_second);
  };
  const Duration max_pass_duration =
      kMaxPassDuration - std::min<Duration>(state_.get_settings().max_hold, kMaxPassDuration / 2);
  next_step_time_ = std::clamp(next_step_time_, now - 2 * kWakeUpSlack, now) +
                    compute_interval(std::clamp(kPreferredSlotsPerSecond,
                                                pass_slot_count / to_seconds(max_pass_duration),
                                                pass_slot_count));
  early_step_time_ = expiry_excess_ > 0
                         ? std::min(next_step_time_, now + compute_interval(pass_slot_count))
                         : next_step_time_;
  wake_up_time_ =
      early_step_time_ < next_step_time_ ? early_step_time_ : next_step_time_ + kWakeUpSlack;
  if (pass_visit_.blocked_since) {
    // A step that awaits a lease must resume before that lease expires.
    early_step_time_ = now + Duration(1);
    wake_up_time_ = now + kBlockedRetryInterval;
  } else if (!unfinished_visits_.empty()) {
    wake_up_time_ = early_step_time_ = std::min(early_step_time_, now + kBlockedRetryInterval);
  }
}

/// Applies the filter to the group from `first_index`, and starts loading what the candidates need.
std::uint64_t ExpirySweeper::find_candidates(const Partition& partition, const RecordTable& table,
                                             std::size_t first_index, TimePoint now) const {
  const std::span group = get_group(table, first_index);
  const std::uint64_t candidates =
      filter_.find_candidates(group, partition.get_promotion_age_ms(now), to_tick_ms(now));
  for (std::uint64_t mask = candidates; mask != 0; mask &= mask - 1) {
    const Slot& slot = group[std::countr_zero(mask)];
    replicator_.prefetch_write_number(slot.id.get_hash());
    // An erasure moves the next remainder to this one.
    const void* remainders = table.get_view().get_remainder_bytes<2>(slot, table.is_ipv6());
    prefetch_line(remainders);
    prefetch_line_at<2 * sizeof(KeyRemainder) - 1>(remainders);
  }
  return candidates;
}

/// Returns true if `visit` has reached the end of the table.
[[gnu::flatten]] bool ExpirySweeper::sweep_table(Partition& partition, const RecordTable& table,
                                                 Visit& visit, Budget& budget, TimePoint now) {
  const std::span slots = table.get_slots();
  if (std::exchange(visit.slot_count, slots.size()) != slots.size()) {
    visit.run_start_index = visit.slot_index = 0;  // The table is new, or has been resized.
  }
  std::uint32_t index = visit.run_start_index;
  const auto interrupt_visit = [&] {
    visit.slot_index = index;
    while (index != 0 && !slots[index - 1].is_empty()) {
      --index;
    }
    visit.run_start_index = index;
    return false;
  };
  // This step's own writes would make some of the records count as unacknowledged again.
  const bool is_clean =
      visit.repeat_count != 0 && !partition.is_repairing() &&
      replicator_.find_lagging_peer(partition, partition.get_last_write_number()) == kNoPeer;
  bool can_write = false;
  bool has_next_mask = false;
  std::uint64_t next_mask = 0;
  while (index < slots.size()) {
    if (budget.is_exhausted()) {
      visit.blocked_since.reset();
      return interrupt_visit();
    }
    const std::span group = get_group(table, index);
    const std::uint32_t entry_count = table.get_entry_count();
    std::uint64_t mask = has_next_mask ? next_mask : find_candidates(partition, table, index, now);
    has_next_mask = budget.slot_count > std::ssize(group);
    if (has_next_mask) {  // Its prefetches complete meanwhile.
      next_mask = find_candidates(partition, table, index + group.size(), now);
    }
    for (; mask != 0; mask &= mask - 1) {
      Slot& slot = group[std::countr_zero(mask)];
      if (is_clean && slot.value.is_live()) {
        slot.value.local_flags &= ~RecordValue::kDirtyFlag;
      }
      if (const std::optional<RecordValue> value =
              examine_slot(partition, table, slot, visit, now)) {
        can_write = can_write || executor_.can_write_records(partition, now);
        if (!can_write) {
          visit.blocked_since = visit.blocked_since.value_or(now);
          return interrupt_visit();
        }
        --budget.write_count;
        write_slot(partition, table, slot, *value, now);
      }
    }
    index += group.size();
    has_next_mask &= table.get_entry_count() == entry_count;  // An erasure moves later entries.
    budget.slot_count -=
        std::clamp<std::int64_t>(std::int64_t{index} - visit.slot_index, 0, std::ssize(group));
  }
  expiry_excess_ = std::clamp(expiry_excess_ - std::max(table.get_entry_count(), 1U),
                              -kMaxExpiryExcess, kMaxExpiryExcess);
  if (partition.is_complete()) {  // A merge needs the slots that it has reserved.
    store_.update_table(partition, table.is_ipv6(), [](auto& swept) { swept.shrink_if_sparse(); });
  }
  return true;
}

/// Drops an acknowledged tombstone. Returns the value to be written to `slot`, if any.
std::optional<RecordValue> ExpirySweeper::examine_slot(Partition& partition,
                                                       const RecordTable& table, Slot& slot,
                                                       Visit& visit, TimePoint now) {
  while (slot.value.state == RecordState::kTombstone &&
         replicator_.can_drop_tombstone(partition, slot.value)) {
    store_.erase_entry(partition, table.is_ipv6(), slot);
  }
  if (!slot.value.is_live()) {
    return std::nullopt;
  }
  RecordValue value = partition.get_current_value(slot.value, now);
  const std::uint32_t idle_ms = to_tick_ms(now) - value.last_seen_ms;
  const auto [timeout_ms, has_expired] =
      visit_timeout_key(table, slot, rules_, [&](const auto& key) {
        return std::pair(get_state_timeout_ms(key, value, *rules_.timeouts),
                         has_entry_expired(partition, key, slot.value, rules_, now));
      });
  if (has_expired && replicator_.can_expire(partition, slot)) {
    return PartitionStore::make_tombstone();
  }
  visit.has_undeleted_records |= has_expired;
  // Each transfer to another card rounds a deadline up.
  constexpr std::uint32_t kDeadlineToleranceMs = 100;
  if (value.has_deadline() &&
      std::uint64_t{idle_ms} + timeout_ms + kDeadlineToleranceMs < RecordValue::kDeadlineIdleMs &&
      !partition.is_repairing()) {
    // The timeout has been lowered. Unlike a deadline, an idle time follows it if it is restored.
    restart_idle_timer(value, to_tick_ms(now));
    value.mark_exact_age();
    return value;
  }
  if (value.has_exact_age()) {
    replicator_.mark_clean_if_acknowledged(partition, slot);
    return std::nullopt;
  }
  // Entries that precede a backfill in slot order would make the replica's inserts quadratic.
  if (partition.is_repairing() && !has_expired) {
    return std::nullopt;
  }
  const bool has_unsaved_acks =
      idle_ms >= kAckReplicationAgeMs && is_tcp_state(value.state) && !has_saved_acks(value);
  // kExactAgeFlag saves the numbers too, but makes the next packet a write even if it changes none.
  if (idle_ms >= timeout_ms / kExactAgeDivisor ||
      (value.local_flags & RecordValue::kRestartedTimerFlag) != 0 ||
      (has_unsaved_acks && !can_save_acks(value))) {
    value.mark_exact_age();
    return value;
  }
  if (has_unsaved_acks) {
    value.local_flags |= tcp_flags::kAcksSaved;
    return value;
  }
  return std::nullopt;
}

}  // namespace flowring

#include "service/maintenance/expiry_sweeper.h"

#include <algorithm>
#include <bit>

#include "base/prefetch.h"

namespace flowring {
namespace {

/// The deletions of a step share one message and one acknowledgement.
constexpr std::int64_t kMinStepSlotCount = 512;
constexpr std::size_t kGroupSlotCount = 64;
/// An idle card wakes this late, and then runs many steps.
constexpr Duration kWakeUpSlack = std::chrono::milliseconds(100);
constexpr Duration kBlockedRetryInterval = std::chrono::milliseconds(1);

/// A record gets kExactAgeFlag once it has been idle for its timeout, and for the mean lifetime of
/// a record, over this divisor. The timers that a repair restarts then add about that fraction to
/// a partition's records, at most. It always gets the flag at half of its timeout, because the mean
/// lifetime reveals a burst of idle connections only as they expire. See journal/idle-timers.md.
constexpr std::uint32_t kExactAgeDivisor = 8;

/// Returns a bit for each of the at most 64 `slots` that may need work. A replied or established
/// record needs none while it is idle for less than `min_idle_ms`.
/// Branch-free, because the content of a slot is unpredictable.
template <typename Address>
std::uint64_t find_candidates(std::span<const Slot<Address>> slots, std::uint32_t min_idle_ms,
                              std::uint32_t now_ms) {
  constexpr std::uintptr_t kPrefetchByteCount = 32 * kCacheLineSize;
  constexpr unsigned kUsedStates = ~(1U << static_cast<unsigned>(RecordState::kEmpty));
  constexpr unsigned kOpenStates = 1U << static_cast<unsigned>(RecordState::kReplied) |
                                   1U << static_cast<unsigned>(RecordState::kEstablished);
  std::uint64_t mask = 0;
  for (std::size_t index = 0; index < slots.size(); ++index) {
    const RecordValue& value = slots[index].value;
    prefetch_line(reinterpret_cast<const std::byte*>(&value) + kPrefetchByteCount);
    const auto is_recent = static_cast<unsigned>(now_ms - value.last_seen_ms < min_idle_ms);
    const unsigned states = kUsedStates & ~(kOpenStates * is_recent);
    mask |= std::uint64_t{states >> static_cast<unsigned>(value.state) % 32 & 1U} << index;
  }
  return mask;
}

}  // namespace

TimePoint ExpirySweeper::sweep_tables(std::size_t request_count, TimePoint now) {
  if (store_.get_table_context().get_slot_count() == 0) {
    return TimePoint::max();
  }
  // A step that awaits a lease must resume before that lease expires.
  if (now < next_step_time_ && !blocked_since_) {
    return next_step_time_ + kWakeUpSlack;
  }
  const std::int64_t initial_budget =
      std::max(kMinStepSlotCount, static_cast<std::int64_t>(request_count));
  std::int64_t slot_budget = initial_budget;
  while (slot_budget > 0) {
    Partition* partition = store_.find_partition(table_index_ / 2);
    if (partition != nullptr && partition->role == PartitionRole::kOwner &&
        !partition->remote_copies.empty()) {
      const bool is_finished = table_index_ % 2 == 0
                                   ? sweep_table<Ipv4Address>(*partition, slot_budget, now)
                                   : sweep_table<Ipv6Address>(*partition, slot_budget, now);
      // A replica that stays silent must not stop the expiry of the other partitions.
      if (!is_finished &&
          now - blocked_since_.value_or(now) < state_.get_settings().suspicion_timeout) {
        break;
      }
    }
    table_index_ = (table_index_ + 1) & (2 * store_.get_partition_count() - 1);
    slot_index_ = 0;
    blocked_since_.reset();
    --slot_budget;
    if (table_index_ == 0) {
      finish_pass(now);
    }
  }

  next_step_time_ = std::clamp(next_step_time_, now - 2 * kWakeUpSlack, now) +
                    pacer_.finish_step(static_cast<double>(initial_budget - slot_budget),
                                       estimate_pass_slot_count());
  if (blocked_since_) {
    return now + kBlockedRetryInterval;
  }
  return next_step_time_ <= now ? now : next_step_time_ + kWakeUpSlack;
}

double ExpirySweeper::estimate_pass_slot_count() const {
  // About half of the tables are owned.
  return static_cast<double>(store_.get_table_context().get_slot_count()) / 2 +
         2.0 * store_.get_partition_count() + 4.0 * kMinStepSlotCount;
}

// Little's law. A flood must not shorten the estimate, so only confirmed records count.
void ExpirySweeper::finish_pass(TimePoint now) {
  const RecordCounts& counts = store_.get_owned_counts();
  const double pass_ms = 1000 * to_seconds(now - std::exchange(pass_start_time_, now));
  const auto deleted_count = static_cast<double>(std::exchange(pass_deleted_count_, 0));
  const auto record_count = static_cast<double>(counts.live_count - counts.unconfirmed_count);
  mean_lifetime_ms_ = record_count * pass_ms < UINT32_MAX * deleted_count
                          ? static_cast<std::uint32_t>(record_count * pass_ms / deleted_count)
                          : UINT32_MAX;
}

/// Returns the idle time from which a record without kExactAgeFlag is marked or deleted.
std::uint32_t ExpirySweeper::get_marking_age_ms(RecordState state, std::uint32_t timeout_ms) const {
  const std::uint32_t lifetime_ms = is_unconfirmed(state) ? 0 : mean_lifetime_ms_;
  return std::min(timeout_ms / 2, std::max(timeout_ms, lifetime_ms) / kExactAgeDivisor);
}

/// Returns true if the cursor has reached the end of the table.
template <typename Address>
bool ExpirySweeper::sweep_table(Partition& partition, std::int64_t& slot_budget, TimePoint now) {
  const RecordTable<Address>& table = partition.copy.tables.get<Address>();
  const std::span slots = table.get_slots();
  const std::uint32_t min_idle_ms = get_marking_age_ms(
      RecordState::kEstablished, get_min_open_timeout_ms(state_.get_settings().timeouts));
  bool can_write = false;
  while (slot_index_ < slots.size() && slot_budget > 0) {
    const std::span group =
        slots.subspan(slot_index_, std::min(kGroupSlotCount, slots.size() - slot_index_));
    for (std::uint64_t mask = find_candidates<Address>(group, min_idle_ms, to_tick_ms(now));
         mask != 0; mask &= mask - 1) {
      Slot<Address>& slot = group[std::countr_zero(mask)];
      if (const std::optional<RecordValue> value = examine_slot(partition, slot, now)) {
        can_write = can_write || executor_.can_write_records(partition, now);
        if (!can_write) {
          blocked_since_ = blocked_since_.value_or(now);
          return false;
        }
        if (!value->is_live()) {
          ++deleted_record_count_;
          pass_deleted_count_ += is_unconfirmed(slot.value.state) ? 0 : 1;
          pacer_.record_deletion();
        }
        replicator_.write_entry(partition, slot, slot.key, table.get_hash(slot), *value, now);
      }
    }
    slot_index_ += group.size();
    slot_budget -= std::ssize(group);
  }
  blocked_since_.reset();
  if (slot_index_ < slots.size()) {
    return false;
  }
  pacer_.finish_table(table.get_entry_count());
  store_.update_table<Address>(partition, [](auto& swept) { swept.shrink_if_sparse(); });
  return true;
}

/// Drops an acknowledged tombstone. Returns the value to be written to `slot`, if any.
template <typename Address>
std::optional<RecordValue> ExpirySweeper::examine_slot(Partition& partition, Slot<Address>& slot,
                                                       TimePoint now) {
  while (slot.value.state == RecordState::kTombstone &&
         replicator_.can_drop_tombstone(partition, slot.value)) {
    store_.erase_entry(partition, slot);
  }
  if (!slot.value.is_live()) {
    return std::nullopt;
  }
  const std::uint32_t idle_ms = partition.get_idle_ms(slot.value, now);
  const std::uint32_t timeout_ms = get_timeout_ms<Address>(slot, state_.get_settings().timeouts);
  if (idle_ms >= timeout_ms) {
    return PartitionStore::make_tombstone();
  }
  if (slot.value.has_exact_age() || slot.value.state == RecordState::kFragment ||
      idle_ms < get_marking_age_ms(slot.value.state, timeout_ms)) {
    return std::nullopt;
  }
  RecordValue value = slot.value;
  value.last_seen_ms = to_tick_ms(now) - idle_ms;
  value.shared_flags |= RecordValue::kExactAgeFlag;
  value.local_flags &= ~RecordValue::kSteadyFlag;
  return value;
}

}  // namespace flowring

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

/// A record gets kExactAgeFlag once it has been idle for its timeout over this divisor, which
/// bounds how much a failover prolongs it. See journal/idle-timers.md.
constexpr std::uint32_t kExactAgeDivisor = 8;
/// The acknowledgement numbers of a TCP connection are replicated once it has been idle this long.
/// See journal/reset-validation.md.
constexpr std::uint32_t kAckReplicationAgeMs = 10'000;

/// The idle times below which a replied or established record needs no work.
struct MinIdleTimes {
  std::uint32_t steady_ms;
  std::uint32_t other_ms;
};

MinIdleTimes compute_min_idle_times(const Timeouts& timeouts, std::uint32_t promotion_age_ms) {
  return {std::min({get_min_steady_timeout_ms(timeouts, ip_protocol::kTcp) / kExactAgeDivisor,
                    get_min_steady_timeout_ms(timeouts, ip_protocol::kUdp) / kExactAgeDivisor,
                    kAckReplicationAgeMs}),
          std::min({get_min_open_timeout_ms(timeouts) / kExactAgeDivisor, kAckReplicationAgeMs,
                    promotion_age_ms})};
}

/// Returns a bit for each of the at most 64 `slots` that may need work.
/// Branch-free, because the content of a slot is unpredictable.
template <typename Address>
std::uint64_t find_candidates(std::span<const Slot<Address>> slots, MinIdleTimes min_idle_times,
                              std::uint32_t now_ms) {
  // Indexed by kRestartedTimerFlag and kSteadyFlag.
  static_assert(RecordValue::kSteadyFlag == 2 * RecordValue::kRestartedTimerFlag);
  const std::array min_idle_ms = {min_idle_times.other_ms, 0U, min_idle_times.steady_ms, 0U};
  constexpr std::uintptr_t kPrefetchByteCount = 32 * kCacheLineSize;
  constexpr unsigned kUsedStates = ~(1U << static_cast<unsigned>(RecordState::kEmpty));
  constexpr unsigned kOpenStates = 1U << static_cast<unsigned>(RecordState::kReplied) |
                                   1U << static_cast<unsigned>(RecordState::kEstablished);
  std::uint64_t mask = 0;
  for (std::size_t index = 0; index < slots.size(); ++index) {
    const RecordValue& value = slots[index].value;
    prefetch_line(reinterpret_cast<const std::byte*>(&value) + kPrefetchByteCount);
    const std::size_t flag_index =
        value.local_flags / RecordValue::kRestartedTimerFlag % min_idle_ms.size();
    const auto is_recent =
        static_cast<unsigned>(now_ms - value.last_seen_ms < min_idle_ms[flag_index]);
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

/// Returns true if the cursor has reached the end of the table.
template <typename Address>
bool ExpirySweeper::sweep_table(Partition& partition, std::int64_t& slot_budget, TimePoint now) {
  const RecordTable<Address>& table = partition.copy.tables.get<Address>();
  const std::span slots = table.get_slots();
  const MinIdleTimes min_idle_times =
      compute_min_idle_times(state_.get_settings().timeouts, partition.get_promotion_age_ms(now));
  bool can_write = false;
  while (slot_index_ < slots.size() && slot_budget > 0) {
    const std::span group =
        slots.subspan(slot_index_, std::min(kGroupSlotCount, slots.size() - slot_index_));
    for (std::uint64_t mask = find_candidates<Address>(group, min_idle_times, to_tick_ms(now));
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
  RecordValue value = partition.get_current_value(slot.value, now);
  const std::uint32_t idle_ms = to_tick_ms(now) - value.last_seen_ms;
  const std::uint32_t timeout_ms = get_timeout_ms<Address>(slot, state_.get_settings().timeouts);
  if (idle_ms >= timeout_ms) {
    return PartitionStore::make_tombstone();
  }
  // Entries that precede a backfill in slot order would make the replica's inserts quadratic.
  if (value.has_exact_age() || partition.is_repairing) {
    return std::nullopt;
  }
  if (idle_ms >= timeout_ms / kExactAgeDivisor ||
      (value.local_flags & RecordValue::kRestartedTimerFlag) != 0) {
    value.shared_flags |= RecordValue::kExactAgeFlag;
    value.local_flags &= ~RecordValue::kSteadyFlag;
    return value;
  }
  // No data is in flight any more. Without the flag, later passes skip the record.
  if (idle_ms >= kAckReplicationAgeMs && slot.key.protocol == ip_protocol::kTcp &&
      (value.local_flags & tcp_flags::kLastWasDataPair) != 0) {
    value.local_flags &= ~tcp_flags::kLastWasDataPair;
    return value;
  }
  return std::nullopt;
}

}  // namespace flowring

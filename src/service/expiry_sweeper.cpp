#include "service/expiry_sweeper.h"

#include <algorithm>

#include "base/prefetch.h"

namespace flowring {
namespace {

constexpr std::int64_t kMinStepSlotCount = 128;
/// An idle card wakes this late, and then runs many steps.
constexpr Duration kWakeUpSlack = std::chrono::milliseconds(100);
constexpr Duration kBlockedRetryInterval = std::chrono::milliseconds(1);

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

  const std::chrono::duration<double> cost(static_cast<double>(initial_budget - slot_budget) /
                                           compute_slots_per_second());
  next_step_time_ =
      std::clamp(next_step_time_, now - 2 * kWakeUpSlack, now) + std::chrono::ceil<Duration>(cost);
  if (blocked_since_) {
    return now + kBlockedRetryInterval;
  }
  return next_step_time_ <= now ? now : next_step_time_ + kWakeUpSlack;
}

/// A pass takes 1 s on a small card, and up to 10 s on a large one, where memory bandwidth counts.
double ExpirySweeper::compute_slots_per_second() const {
  constexpr double kPreferredRate = 500'000;
  // About half of the tables are owned.
  const auto pass_slot_count =
      static_cast<double>(store_.get_table_context().get_slot_count()) / 2 +
      2.0 * store_.get_partition_count() + 4.0 * kMinStepSlotCount;
  return std::clamp(kPreferredRate, pass_slot_count / to_seconds(kMaxPassDuration),
                    pass_slot_count);
}

/// Returns true if the cursor has reached the end of the table.
template <typename Address>
bool ExpirySweeper::sweep_table(Partition& partition, std::int64_t& slot_budget, TimePoint now) {
  constexpr std::size_t kPrefetchDistance = 24 * kSlotsPerBucket<Address>;
  const RecordTable<Address>& table = partition.copy.tables.get<Address>();
  const std::span slots = table.get_slots();
  const TrackerRules& rules = policy_.get_rules();
  for (; slot_index_ < slots.size(); ++slot_index_, --slot_budget) {
    if (slot_budget <= 0) {
      blocked_since_.reset();
      return false;
    }
    prefetch_line(&slots[std::min(slot_index_ + kPrefetchDistance, slots.size() - 1)]);
    Slot<Address>& slot = slots[slot_index_];
    while (slot.value.state == RecordState::kTombstone &&
           replicator_.can_drop_tombstone(partition, slot.value)) {
      store_.erase_entry(partition, slot);
    }
    if (!slot.value.is_live() ||
        (partition.get_idle_ms(slot.value, now) < get_timeout_ms<Address>(slot, *rules.timeouts) &&
         (slot.value.policy_generation == rules.policy_generation ||
          revalidate_policy<Address>(slot, rules)))) {
      continue;
    }
    if (!can_delete_records(partition, now)) {
      blocked_since_ = blocked_since_.value_or(now);
      return false;
    }
    blocked_since_.reset();
    replicator_.write_entry(partition, slot, slot.key, table.get_hash(slot),
                            PartitionStore::make_tombstone(), now);
    ++deleted_record_count_;
  }
  store_.update_table<Address>(partition, [](auto& swept) { swept.shrink_if_sparse(); });
  return true;
}

bool ExpirySweeper::can_delete_records(const Partition& partition, TimePoint now) {
  return executor_.acquire_authority(partition, now) &&
         std::none_of(partition.remote_copies.begin(), partition.remote_copies.end(),
                      [&](const RemoteCopy& remote) {
                        return peers_.get_peer(remote.peer).stream.is_congested();
                      });
}

}  // namespace flowring

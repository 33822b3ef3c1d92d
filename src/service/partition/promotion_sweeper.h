#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "service/partition/partition_store.h"
#include "service/scheduling/background_task.h"

namespace flowring {

/// Applies rule 9 to the steady records that a repair has given to this card. The steady path does
/// not check that rule, so until then the BatchProcessor applies it to the record of each packet.
/// See journal/decisions/ready-replicas.md.
class PromotionSweeper final : public BackgroundTask {
 public:
  explicit PromotionSweeper(PartitionStore& store) : store_(store) {}

  /// Call when a failed owner may have applied packets to `partition` until `now`.
  void add_partition(Partition& partition, TimePoint now) {
    store_.record_promotion(partition, now);
    promoted_partitions_.push_back(partition.get_id());
    if (partition.is_being_promoted(now)) {
      hold_end_time_ =
          std::chrono::floor<std::chrono::milliseconds>(now) + std::chrono::milliseconds(1);
    }
  }

  /// Returns when Partition::is_being_promoted() ends, or TimePoint::max() after end_hold().
  TimePoint get_hold_end_time() const { return hold_end_time_.value_or(TimePoint::max()); }
  /// Returns true, once, if that time has come.
  bool end_hold(TimePoint now) {
    return now >= get_hold_end_time() && std::exchange(hold_end_time_, std::nullopt).has_value();
  }

  TaskDemand get_demand(TimePoint now) const override {
    return {promoted_partitions_.empty() ? TimePoint::max() : hold_end_time_.value_or(now),
            &cpu_shares::kPromotion};
  }

  StepWork run_step(std::uint32_t entry_limit, TimePoint now) override {
    StepWork work;
    Partition* partition = store_.find_partition(promoted_partitions_.back());
    if (partition != nullptr) {
      work.visited_entry_count =
          partition->apply_promotion(entry_limit * kValueReadsPerEntry, now) / kValueReadsPerEntry;
      store_.refresh_views(*partition);
    }
    if (partition == nullptr || partition->is_promotion_applied()) {
      promoted_partitions_.pop_back();
    }
    return work;
  }

 private:
  PartitionStore& store_;
  std::vector<PartitionId> promoted_partitions_;
  std::optional<TimePoint> hold_end_time_;
};

}  // namespace flowring

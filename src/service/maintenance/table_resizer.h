#pragma once

#include <cstdint>
#include <span>

#include "cluster/member.h"
#include "service/partition/partition_store.h"
#include "service/scheduling/background_task.h"

namespace flowring {

/// Keeps the plan of the TableContext current, and brings the tables to their planned size from a
/// cursor, before inserts force them to grow. It uses only memory that is already resident, and
/// moves tables so that the gaps between them can be used again. Under MemoryPressure it only
/// shrinks and moves tables, which keeps the card within TableContext::get_memory_limit().
class TableResizer final : public BackgroundTask {
 public:
  TableResizer(PartitionStore& store, double weight) : store_(store), weight_(weight) {}

  void handle_member_change(std::span<const Member> members);

  TaskDemand get_demand(TimePoint now) const override {
    if (is_under_pressure()) [[unlikely]] {
      return {now, &cpu_shares::kUrgentReclaiming};
    }
    return {next_step_time_, is_wasting_memory_ ? &cpu_shares::kReclaiming : &cpu_shares::kResizing,
            store_.get_table_context().has_plan() ? next_step_time_ : TimePoint::max()};
  }
  /// Resizes one large table or a few small ones.
  StepWork run_step(std::uint32_t entry_limit, TimePoint now) override;

 private:
  bool is_under_pressure() const {
    return store_.get_table_context().get_memory_pressure() != MemoryPressure::kNone;
  }
  void update_plan();
  bool resize_tables();
  bool compact_arena();
  std::size_t resize_next_tables();

  PartitionStore& store_;
  double weight_;
  /// This card's share of the live copies, which it does not hold yet while it joins.
  std::uint32_t expected_copy_count_ = 0;
  double reserve_fraction_ = 0;
  /// The number of live copies at the previous step.
  std::uint32_t previous_copy_count_ = 0;
  /// The lowest entry count since the number of live copies changed.
  std::uint64_t base_entry_count_ = 0;
  PartitionId next_partition_ = 0;
  /// The consecutive partitions that had no table to shrink under MemoryPressure.
  std::uint32_t unchanged_partition_count_ = 0;
  /// The partitions that the cursor has yet to pass since the entry limit rose, or the number of
  /// live copies changed.
  std::uint32_t ungrown_partition_count_ = 0;
  /// Of the TableContext, at the previous step.
  std::uint64_t entry_limit_ = store_.get_table_context().get_entry_limit();
  std::size_t memory_limit_ = 0;
  /// Exceeds the memory limit only if that has fallen, or the tables could not shrink to it.
  std::size_t min_arena_limit_ = 0;
  /// Growing tables take new memory although other tables or gaps have enough to spare.
  bool is_wasting_memory_ = false;
  const std::byte* compaction_address_ = nullptr;
  TimePoint next_step_time_ = TimePoint::min();
};

}  // namespace flowring

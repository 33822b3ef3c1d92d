#pragma once

#include <deque>
#include <vector>

#include "service/limits/connection_counter.h"

namespace flowring {

/// Adds the records of the owned partitions to the ConnectionCounter. It reads a partition at once
/// when the card becomes its owner. It also reads all partitions in turn, at a pace that follows
/// the new connections, so that the index can drop the connections that have ended.
class IndexRebuilder final : public BackgroundTask {
 public:
  IndexRebuilder(const PartitionStore& store, ConnectionCounter& counter)
      : store_(store), counter_(counter) {}

  /// Call after ConnectionCounter::configure(). `has_new_rules` starts a pass, because other
  /// records may reach a count now.
  void handle_state_change(std::span<const PartitionRange> ranges, bool has_new_rules);

  TaskDemand get_demand(TimePoint now) const override {
    if (!gained_partitions_.empty() && now >= retry_time_) {
      return {now, &cpu_shares::kLimitTakeover};
    }
    if (due_partition_count_ != 0 || counter_.get_appended_count() >= next_appended_count_) {
      return {now, &cpu_shares::kLimitIndex};
    }
    return {gained_partitions_.empty() ? TimePoint::max() : retry_time_,
            &cpu_shares::kLimitTakeover};
  }
  StepWork run_step(std::uint32_t entry_limit, TimePoint now) override;

 private:
  void update_ownership(PartitionId id);
  std::uint32_t read_gained_partitions(std::uint32_t entry_limit, TimePoint now);
  std::uint32_t continue_pass(std::uint32_t entry_limit, TimePoint now);
  std::uint32_t read_partition(const Partition& partition, TimePoint now);
  std::uint64_t get_appends_per_partition() const;

  const PartitionStore& store_;
  ConnectionCounter& counter_;
  /// By partition. Empty unless the policy has a count.
  std::vector<bool> is_owned_;
  std::deque<PartitionId> gained_partitions_;
  /// Those that had to wait, since one was last read.
  std::size_t blocked_count_ = 0;
  TimePoint retry_time_ = TimePoint::min();
  PartitionId next_partition_ = 0;
  /// The partitions that the pass reads without waiting for new connections.
  std::uint32_t due_partition_count_ = 0;
  /// The pass continues at this ConnectionCounter::get_appended_count().
  std::uint64_t next_appended_count_ = UINT64_MAX;
};

}  // namespace flowring

#pragma once

#include <deque>

#include "controller/admin/admin.h"

namespace flowring {

/// What finished transfers have given to new owners.
struct TransferCounts {
  std::uint64_t partition_count = 0;
  std::uint64_t record_count = 0;
};

/// Cumulative counters at one ring version.
struct RebalanceCheckpoint {
  RingVersion version = 0;
  TimePoint time;
  TransferCounts transfers;
  std::uint64_t copied_record_count = 0;
};

/// Delimits the recent rebalances, so that each command reports the moves from its own change to
/// the end of that rebalance.
class RebalanceHistory {
 public:
  struct Interval {
    RebalanceCheckpoint start;
    RebalanceCheckpoint end;
    /// A later rebalance has started.
    bool is_closed = false;
  };

  /// Call it when a rebalance starts, before start_interval().
  void close_intervals(std::uint64_t copied_record_count);
  /// Call it when a rebalance starts, and when its plan changes.
  void start_interval(const RebalanceCheckpoint& checkpoint);
  /// Call it for each version of a rebalance, including the last.
  void extend_intervals(const RebalanceCheckpoint& checkpoint);

  /// Returns the first interval from `first_version` on, or else the last that includes it, or
  /// nullptr. A `first_version` of 0 selects the whole latest rebalance.
  const Interval* find_interval(RingVersion first_version) const;

 private:
  /// In order of their starts. The closed ones come first.
  std::deque<Interval> intervals_;
};

}  // namespace flowring

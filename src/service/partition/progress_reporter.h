#pragma once

#include <deque>
#include <vector>

#include "cluster/member_agent.h"
#include "service/partition/partition_store.h"

namespace flowring {

/// Rule 10: returns the retired copies that the incomplete owner `partition` has yet to merge.
std::vector<Copy> find_merge_sources(const Partition& partition, const Assignment& assignment);

/// Sends an owner's reports to the controller, and repeats each until the log answers it (rule 1).
class ProgressReporter {
 public:
  ProgressReporter(MemberAgent& agent, const PartitionStore& store)
      : agent_(agent), store_(store) {}

  void report_complete_copy(const PartitionReport::CompleteCopy& copy) {
    unsent_.complete_copies.push_back(copy);
  }
  /// Call when the release of `partition` arrives.
  void report_active_transfer(const Partition& partition, TimePoint now);
  /// Reports the sources of an incomplete owner whenever all of them are confirmed dead.
  void report_recovery(const Partition& partition) {
    recoveries_.push_back({partition.get_id(), partition.get_term(), {}});
  }

  /// Returns the latest time for the next call.
  TimePoint send_reports(TimePoint now);

  void fill_statistics(CardStatistics& statistics) const;

 private:
  void measure_transfer_pauses(TimePoint now);
  void repeat_unanswered_reports();
  /// Reports the next part of the recoveries that are due.
  void report_recoveries(TimePoint now);

  MemberAgent& agent_;
  const PartitionStore& store_;
  PartitionReport unsent_;
  PartitionReport unanswered_;
  std::deque<PartitionReport::Recovery> recoveries_;
  TimePoint next_send_time_ = TimePoint::min();
  TimePoint next_repeat_time_ = TimePoint::max();
  /// How many from the front of `recoveries_` are due, from `next_recovery_time_` on.
  std::size_t due_recovery_count_ = 0;
  TimePoint next_recovery_time_ = TimePoint::min();

  /// The start times of the transfers that were released at `release_time_`.
  std::vector<TimePoint> pause_start_times_;
  TimePoint release_time_;
  std::uint64_t transfer_count_ = 0;
  std::uint64_t slow_transfer_count_ = 0;
  Duration total_pause_{};
  Duration max_pause_{};
};

}  // namespace flowring

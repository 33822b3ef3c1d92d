#pragma once

#include <set>
#include <vector>

#include "cluster/member_agent.h"
#include "service/partition_store.h"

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
  void report_active_transfer(const PartitionReport::ActiveTransfer& transfer) {
    unsent_.active_transfers.push_back(transfer);
  }
  /// Reports the partition's sources for as long as this card is its incomplete owner.
  void report_recovery(PartitionId partition) { recovering_partitions_.insert(partition); }

  /// Returns the latest time for the next call.
  TimePoint send_reports(TimePoint now);

 private:
  void repeat_unanswered_reports();

  MemberAgent& agent_;
  const PartitionStore& store_;
  PartitionReport unsent_;
  PartitionReport unanswered_;
  std::set<PartitionId> recovering_partitions_;
  TimePoint next_send_time_ = TimePoint::min();
  TimePoint next_repeat_time_ = TimePoint::max();
};

}  // namespace flowring

#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/partition.h"
#include "cluster/assignment.h"

namespace flowring {

/// Consecutive partitions with one assignment.
struct AssignmentRun {
  PartitionRange range;
  Assignment assignment;
};

/// The assignment of every partition, stored once per run, so that the cost of a change depends on
/// its runs and not on its partitions. A change invalidates all references.
class AssignmentTable {
 public:
  /// Creates `partition_count` unassigned partitions; at most kPartitionCount.
  explicit AssignmentTable(std::uint32_t partition_count = 0);

  std::uint32_t get_partition_count() const {
    return static_cast<std::uint32_t>(run_indexes_.size());
  }
  const AssignmentRun& get_run(PartitionId partition) const {
    return runs_[run_indexes_[partition]];
  }
  /// Returns all runs, in no particular order.
  const std::vector<AssignmentRun>& get_runs() const { return runs_; }

  /// Calls `visit(PartitionRange, const Assignment&)` for each run's part of `range`, in order.
  template <typename Visitor>
  void visit_range(PartitionRange range, Visitor&& visit) const {
    while (range.begin < range.end) {
      const AssignmentRun& run = get_run(range.begin);
      const PartitionId end = run.range.end < range.end ? run.range.end : range.end;
      visit(PartitionRange{range.begin, end}, run.assignment);
      range.begin = end;
    }
  }

  /// Calls `update(Assignment&)` for each run's part of `range`, in order.
  template <typename Updater>
  void update_range(PartitionRange range, Updater&& update) {
    split_run(range.begin);
    split_run(range.end);
    while (range.begin < range.end) {
      AssignmentRun& run = runs_[run_indexes_[range.begin]];
      update(run.assignment);
      merge_runs(std::exchange(range.begin, run.range.end));
    }
    merge_runs(range.end);
  }

 private:
  /// Makes `boundary` the first partition of a run.
  void split_run(PartitionId boundary);
  /// Joins the two runs that meet at `boundary`, if their assignments are equal.
  void merge_runs(PartitionId boundary);
  void set_run_index(PartitionRange range, std::size_t run_index);

  std::vector<std::uint16_t> run_indexes_;
  std::vector<AssignmentRun> runs_;
};

}  // namespace flowring

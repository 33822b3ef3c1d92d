#include "cluster/assignment_table.h"

#include <algorithm>

#include "base/check.h"

namespace flowring {

AssignmentTable::AssignmentTable(std::uint32_t partition_count) : run_indexes_(partition_count) {
  FLOWRING_CHECK(partition_count <= kPartitionCount);
  runs_.reserve(partition_count);  // Unused pages are not resident, but outgrown arrays would be.
  if (partition_count != 0) {
    runs_.push_back({{0, partition_count}, {}});
  }
}

void AssignmentTable::split_run(PartitionId boundary) {
  if (boundary == get_partition_count() || get_run(boundary).range.begin == boundary) {
    return;
  }
  // The shorter part becomes the new run, since its partitions must be indexed again.
  AssignmentRun new_run = get_run(boundary);
  PartitionRange& old_range = runs_[run_indexes_[boundary]].range;
  if (boundary - old_range.begin < old_range.end - boundary) {
    new_run.range.end = old_range.begin = boundary;
  } else {
    new_run.range.begin = old_range.end = boundary;
  }
  set_run_index(new_run.range, runs_.size());
  runs_.push_back(std::move(new_run));
}

void AssignmentTable::merge_runs(PartitionId boundary) {
  if (boundary == 0 || boundary == get_partition_count()) {
    return;
  }
  std::size_t kept_index = run_indexes_[boundary - 1];
  std::size_t removed_index = run_indexes_[boundary];
  if (kept_index == removed_index ||
      runs_[kept_index].assignment != runs_[removed_index].assignment) {
    return;
  }
  const PartitionRange range{runs_[kept_index].range.begin, runs_[removed_index].range.end};
  if (boundary - range.begin < range.end - boundary) {
    std::swap(kept_index, removed_index);
  }
  set_run_index(runs_[removed_index].range, kept_index);
  runs_[kept_index].range = range;
  if (removed_index != runs_.size() - 1) {
    set_run_index(runs_.back().range, removed_index);
    runs_[removed_index] = std::move(runs_.back());
  }
  runs_.pop_back();
}

void AssignmentTable::set_run_index(PartitionRange range, std::size_t run_index) {
  std::fill(run_indexes_.begin() + range.begin, run_indexes_.begin() + range.end,
            static_cast<std::uint16_t>(run_index));
}

}  // namespace flowring

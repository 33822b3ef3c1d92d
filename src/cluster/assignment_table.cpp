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
  std::fill(run_indexes_.begin() + new_run.range.begin, run_indexes_.begin() + new_run.range.end,
            static_cast<std::uint16_t>(runs_.size()));
  runs_.push_back(std::move(new_run));
}

}  // namespace flowring

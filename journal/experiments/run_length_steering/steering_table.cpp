#include "interface/steering_table.h"

#include <algorithm>

namespace flowring {

static_assert(kPartitionCount - 1 <= UINT16_MAX, "run indexes have 16 bits");

void SteeringTable::set_partition_count(std::uint32_t partition_count) {
  is_encoded_ = is_encoded_ && partition_count == links_.size();
  links_.resize(partition_count, kNoLink);
}

void SteeringTable::encode_runs() {
  if (std::exchange(is_encoded_, true)) {
    return;
  }
  run_end_masks_.clear();
  first_run_indexes_.clear();
  run_links_.clear();
  for (std::size_t begin = 0; begin < links_.size(); begin += 64) {
    std::uint64_t mask = 0;
    for (std::size_t index = begin; index < std::min(begin + 64, links_.size() - 1); ++index) {
      mask |= static_cast<std::uint64_t>(links_[index] != links_[index + 1]) << index % 64;
    }
    run_end_masks_.push_back(mask);
    first_run_indexes_.push_back(static_cast<std::uint16_t>(run_links_.size()));
    for (; mask != 0; mask &= mask - 1) {
      run_links_.push_back(links_[begin + _tzcnt_u64(mask)]);
    }
  }
  run_links_.push_back(links_.back());
}

}  // namespace flowring

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/partition.h"

namespace flowring::ring_internal {

/// Partition costs scaled to a mean of 1, with range sums in constant time. Immutable.
class PartitionLoads {
 public:
  /// If `costs` is empty or all zero, every partition has load 1. Throws std::invalid_argument if
  /// `costs` has another size than `partition_count`, or a negative or non-finite value.
  PartitionLoads(std::uint32_t partition_count, std::span<const double> costs);

  std::uint32_t get_partition_count() const { return partition_count_; }

  double sum_range(PartitionRange range) const {
    return prefix_sums_.empty() ? range.end - range.begin
                                : prefix_sums_[range.end] - prefix_sums_[range.begin];
  }

 private:
  std::uint32_t partition_count_;
  std::vector<double> prefix_sums_;
};

}  // namespace flowring::ring_internal

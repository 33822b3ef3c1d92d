#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/partition.h"

namespace flowring {

/// The link index of each partition. A second copy of one byte per partition serves the packet
/// path, and takes half as much of the cache.
class SteeringTable {
 public:
  using LinkIndex = std::uint16_t;
  /// The partition has a Hold, or no owner yet.
  static constexpr LinkIndex kNoLink = 0xFFFF;
  /// In get_narrow_indexes(): the index does not fit, so use get_link().
  static constexpr std::uint8_t kWideIndex = 0xFF;

  std::uint32_t get_partition_count() const { return indexes_.size(); }
  LinkIndex get_link(PartitionId partition) const { return indexes_[partition]; }
  std::span<const LinkIndex> get_indexes() const { return indexes_; }
  std::span<const std::uint8_t> get_narrow_indexes() const { return narrow_indexes_; }

  void set_link(PartitionId partition, LinkIndex link_index) {
    indexes_[partition] = link_index;
    narrow_indexes_[partition] = std::min<LinkIndex>(link_index, kWideIndex);
  }

  void set_partition_count(std::uint32_t partition_count) {
    indexes_.resize(partition_count, kNoLink);
    narrow_indexes_.resize(partition_count, kWideIndex);
  }

 private:
  std::vector<LinkIndex> indexes_{kNoLink};
  std::vector<std::uint8_t> narrow_indexes_{kWideIndex};
};

}  // namespace flowring

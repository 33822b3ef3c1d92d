#pragma once

#include <cstdint>

namespace flowring {

using PartitionId = std::uint32_t;

/// The partition count of every real cluster. Simulations use a smaller power of two.
inline constexpr std::uint32_t kPartitionCount = 65536;

/// The partitions from `begin` up to, but excluding, `end`.
struct PartitionRange {
  PartitionId begin = 0;
  PartitionId end = 0;

  bool operator==(const PartitionRange&) const = default;
};

/// The keyed hash of a flow key. The high 16 bits select the partition, the low 16 the table slot.
using FlowHash = std::uint32_t;

constexpr PartitionId get_partition(FlowHash hash, std::uint32_t partition_count) {
  return (hash >> 16U) & (partition_count - 1);
}

}  // namespace flowring

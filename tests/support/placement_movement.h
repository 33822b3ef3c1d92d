#pragma once

#include "base/check.h"
#include "ring/placement.h"

namespace flowring {

/// Both are fractions of the partition count.
struct Movement {
  /// Partitions whose owner changes.
  double owner_fraction = 0;
  /// Copies created on a card that had no copy of the partition.
  double copied_fraction = 0;
};

/// Compares two placements of the same partition count.
inline Movement measure_movement(const Placement& before, const Placement& after) {
  FLOWRING_CHECK(before.partitions.size() == after.partitions.size());
  const double partition_fraction = 1.0 / static_cast<double>(before.partitions.size());
  Movement movement;
  for (PartitionId partition = 0; partition < before.partitions.size(); ++partition) {
    const PartitionPlacement& previous = before.partitions[partition];
    const PartitionPlacement& current = after.partitions[partition];
    if (current.owner != previous.owner) {
      movement.owner_fraction += partition_fraction;
    }
    for (const CardId holder : {current.owner, current.replica}) {
      if (holder != kNoCard && holder != previous.owner && holder != previous.replica) {
        movement.copied_fraction += partition_fraction;
      }
    }
  }
  return movement;
}

}  // namespace flowring

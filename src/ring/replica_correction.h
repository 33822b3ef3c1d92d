#pragma once

#include <span>
#include <vector>

#include "ring/card_set.h"
#include "ring/placement.h"

// The token planner is a heuristic search. These functions enforce the limit on held load and the
// separation of copies for any tokens. They change replicas only. Each run has two holders among
// `cards`.

namespace flowring::ring_internal {

/// Extends `runs` to `end`, unless they already reach it.
void append_run(PartitionId end, PartitionPlacement cards, std::vector<PlacementRun>& runs);

/// Moves replicas from the cards above CardShare::max_held_share to cards below it. A partition
/// that still has its holders of `runs_before_failure` moves its replica neither to the owner's
/// host nor from another domain into the owner's.
void limit_held_load(const CardSet& cards, std::vector<PlacementRun>& runs,
                     std::span<const PlacementRun> runs_before_failure = {});

/// Leaves both copies of a partition on one host only if every other host's cards are at
/// CardShare::max_held_share, and no partition has both copies on those cards. The same holds for
/// one failure domain.
void separate_copies(const CardSet& cards, std::vector<PlacementRun>& runs);

}  // namespace flowring::ring_internal

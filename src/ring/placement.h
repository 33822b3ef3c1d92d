#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "ring/ring.h"

namespace flowring {

/// Where one partition's copies should be.
struct PartitionPlacement {
  /// kNoCard only if no card is up.
  CardId owner = kNoCard;
  /// Differs from `owner`. kNoCard only if fewer than two cards are up.
  CardId replica = kNoCard;

  bool operator==(const PartitionPlacement&) const = default;
};

/// The partitions from `begin` to before `end`, which have the same `cards`.
struct PlacementRun {
  PartitionId begin = 0;
  PartitionId end = 0;
  PartitionPlacement cards;
};

struct Placement {
  /// Indexed by PartitionId.
  std::vector<PartitionPlacement> partitions;
  /// Partitions whose two copies are on one host: all of them in a cluster of one host.
  std::uint32_t same_host_partition_count = 0;
};

/// Derives the owner and the replica of each partition from the ring.
///
/// Replicas deviate from the tokens where a card would exceed its limit on held load, or where two
/// copies would share a host or failure domain although that limit allows otherwise.
///
/// Cards in `down_card_ids`, and cards of `tokens` that are absent from `cards`, hold nothing. As
/// in a repair, the surviving copy of their partitions is the owner, and the new replica is the
/// next card clockwise that has spare capacity, preferably in another domain or on another host.
/// Other replicas change only to keep the limit on held load, or to separate the copies.
///
/// Pure and deterministic. Throws std::invalid_argument for the same inputs as plan_tokens().
std::vector<PlacementRun> compute_placement_runs(std::span<const RingCard> cards,
                                                 std::span<const Token> tokens,
                                                 std::uint32_t partition_count,
                                                 std::span<const CardId> down_card_ids = {});

/// Expands the result of compute_placement_runs().
Placement compute_placement(std::span<const RingCard> cards, std::span<const Token> tokens,
                            std::uint32_t partition_count,
                            std::span<const CardId> down_card_ids = {});

}  // namespace flowring

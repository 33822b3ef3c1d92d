#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "ring/ring.h"

namespace flowring {

inline constexpr std::uint32_t kDefaultVirtualNodeCount = 32;

struct PlannerOptions {
  /// At least 2.
  std::uint32_t partition_count = kPartitionCount;
  /// Tokens for a card of mean weight. The planner uses more where balance needs them, and fewer
  /// where the ring has too few partitions.
  std::uint32_t virtual_node_count = kDefaultVirtualNodeCount;
};

/// Returns a balanced ring for `cards` that moves as little of `current_tokens` as it can.
///
/// A card without a token joins, a token's card that is absent from `cards` leaves, and any number
/// of joins, leaves and weight changes can be combined. `current_tokens` is empty for a new
/// cluster. The result is empty only if `cards` is; a card can be left without a token if the ring
/// has very few partitions.
///
/// Pure and deterministic; the order of `cards` is irrelevant. Call it when an input changes, not
/// until a fixed point: where the bounds are infeasible, each call may refine the ring further.
/// Throws std::invalid_argument for a duplicate id, or an invalid weight or token order.
std::vector<Token> plan_tokens(std::span<const RingCard> cards,
                               std::span<const Token> current_tokens,
                               const PlannerOptions& options = {});

}  // namespace flowring

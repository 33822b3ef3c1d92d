#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "ring/card_set.h"
#include "ring/sampler.h"

namespace flowring::ring_internal {

/// Lays out an approximately balanced ring from nothing, with `token_counts[card]` tokens of equal
/// arc length per card. Adjacent tokens are on different domains where possible, and each card's
/// successors are spread evenly. `cards` has at least two cards, and so has the result.
std::vector<Token> build_initial_tokens(const CardSet& cards,
                                        std::span<const std::uint32_t> token_counts,
                                        std::uint32_t partition_count, Sampler& sampler);

}  // namespace flowring::ring_internal

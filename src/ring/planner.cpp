#include "ring/planner.h"

#include <algorithm>
#include <cmath>

#include "ring/initial_layout.h"
#include "ring/ring_optimizer.h"

namespace flowring {
namespace {

using ring_internal::CardIndex;
using ring_internal::CardSet;

/// With fewer tokens, one arc is so large a part of a card's load that its replica exceeds the
/// bound when it is promoted.
constexpr double kMinVirtualNodeCount = 16;

/// Limits the tokens per card in small rings, and with them the planning time.
constexpr double kMaxTokensPerPartition = 1.0 / 64;

/// Returns each card's target token count, which is proportional to its weight.
std::vector<std::uint32_t> compute_token_counts(const CardSet& cards,
                                                const PlannerOptions& options) {
  const double mean_count =
      std::min(std::max<double>(options.virtual_node_count, kMinVirtualNodeCount),
               std::max(2.0, kMaxTokensPerPartition * options.partition_count));
  const double total_count = std::min(mean_count * cards.size(), options.partition_count / 2.0);
  std::vector<std::uint32_t> token_counts(cards.size());
  for (CardIndex card = 0; card < cards.size(); ++card) {
    // A light card keeps enough tokens to be balanced.
    const double owned_share = cards[card].owned_share;
    const double min_count =
        std::min({kMinVirtualNodeCount, mean_count, owned_share * options.partition_count / 2});
    token_counts[card] = static_cast<std::uint32_t>(
        std::lround(std::max({total_count * owned_share, min_count, 1.0})));
  }
  return token_counts;
}

/// A ring with fewer than two remaining cards has no replica placement to preserve.
bool has_two_remaining_cards(const CardSet& cards, std::span<const Token> tokens) {
  CardId first_id = kNoCard;
  for (const Token& token : tokens) {
    if (token.card_id != first_id &&
        cards.find_index(token.card_id) != ring_internal::kNoCardIndex) {
      if (first_id != kNoCard) {
        return true;
      }
      first_id = token.card_id;
    }
  }
  return false;
}

/// Successive plans must not repeat one sequence of samples, so the seed depends on the ring.
std::uint64_t compute_seed(const CardSet& cards, std::span<const Token> tokens) {
  std::uint64_t seed = cards.size();
  for (const Token& token : tokens) {
    seed = seed * 31 + token.position;
  }
  return seed;
}

}  // namespace

std::vector<Token> plan_tokens(std::span<const RingCard> cards,
                               std::span<const Token> current_tokens,
                               const PlannerOptions& options) {
  ring_internal::validate_tokens(current_tokens, options.partition_count);
  const CardSet card_set(cards);
  if (cards.empty()) {
    return {};
  }
  if (cards.size() == 1) {
    return {{options.partition_count - 1, cards.front().id, true}};
  }
  const std::vector<std::uint32_t> token_counts = compute_token_counts(card_set, options);
  ring_internal::Sampler sampler(compute_seed(card_set, current_tokens));
  if (has_two_remaining_cards(card_set, current_tokens)) {
    return ring_internal::RingOptimizer(card_set, current_tokens, token_counts,
                                        options.partition_count, sampler)
        .rebalance_ring();
  }
  const std::vector<Token> initial_tokens =
      build_initial_tokens(card_set, token_counts, options.partition_count, sampler);
  return ring_internal::RingOptimizer(card_set, initial_tokens, token_counts,
                                      options.partition_count, sampler)
      .balance_new_ring();
}

}  // namespace flowring

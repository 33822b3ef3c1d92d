#include "ring/initial_layout.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace flowring::ring_internal {
namespace {

constexpr std::size_t kCandidateCount = 16;

/// Returns the card of each token in clockwise order: a shuffle in which each next token is the
/// best of a few random candidates.
std::vector<CardIndex> order_tokens(const CardSet& cards,
                                    std::span<const std::uint32_t> token_counts, Sampler& sampler) {
  std::vector<CardIndex> order;
  for (CardIndex card = 0; card < cards.size(); ++card) {
    order.insert(order.end(), token_counts[card], card);
  }
  std::vector<std::uint16_t> pair_counts(std::size_t{cards.size()} * cards.size());
  // The first two tokens differ in card, so that a ring truncated to two tokens has a replica.
  std::swap(order[1], order.back());
  for (std::size_t index = 2; index < order.size(); ++index) {
    const CardIndex previous = order[index - 1];
    const auto successor_counts =
        std::span(pair_counts).subspan(std::size_t{previous} * cards.size());
    const auto rank_card = [&](CardIndex card) {
      return std::tuple(card == previous, cards.is_same_host(card, previous),
                        !cards[card].is_on_dominant_host, successor_counts[card]);
    };
    const std::size_t remaining_count = order.size() - index;
    std::size_t best = index + sampler.draw_index(remaining_count);
    for (std::size_t draw = 1; draw < std::min(kCandidateCount, 2 * remaining_count); ++draw) {
      const std::size_t candidate = index + sampler.draw_index(remaining_count);
      best = rank_card(order[candidate]) < rank_card(order[best]) ? candidate : best;
    }
    std::swap(order[index], order[best]);
    ++successor_counts[order[index]];
  }
  return order;
}

}  // namespace

std::vector<Token> build_initial_tokens(const CardSet& cards,
                                        std::span<const std::uint32_t> token_counts,
                                        std::uint32_t partition_count, Sampler& sampler) {
  std::vector<CardIndex> order = order_tokens(cards, token_counts, sampler);
  order.resize(std::min<std::size_t>(order.size(), partition_count));
  std::vector<Token> tokens;
  tokens.reserve(order.size());
  double exact_end = 0;
  PartitionId end = 0;
  for (const CardIndex card : order) {
    const auto later_token_count = static_cast<std::uint32_t>(order.size() - tokens.size() - 1);
    exact_end += cards[card].owned_share * partition_count / token_counts[card];
    end = std::clamp(static_cast<PartitionId>(std::lround(exact_end)), end + 1,
                     partition_count - later_token_count);
    tokens.push_back({end - 1, cards[card].id, cards[card].is_on_dominant_host});
  }
  return tokens;
}

}  // namespace flowring::ring_internal

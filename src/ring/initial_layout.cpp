#include "ring/initial_layout.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace flowring::ring_internal {
namespace {

constexpr std::size_t kCandidateCount = 16;

/// In a ring of many cards, each has this many neighbours, which are both its replicas and its
/// owners. Fewer mean fewer queues to poll and fuller messages, but each inherits more of a failed
/// card. See journal/decisions/packet-path-speed.md.
constexpr std::uint32_t kNeighbourCount = 16;
constexpr std::uint32_t kMinCardCountForRepetition = 24;

/// A card inherits one arc of a failed card for each of its tokens that follows one of that card.
/// Exchanges tokens within their domains wherever that makes these counts more even.
void even_out_successors(const CardSet& cards, bool is_mirrored, std::span<CardIndex> order,
                         Sampler& sampler) {
  constexpr std::size_t kAttemptsPerToken = 128;
  constexpr std::size_t kMaxAttemptCount = 200'000;
  /// The penalty of a card that follows itself, relative to another pair.
  constexpr double kSameCardFactor = 1000;
  std::vector<int> pair_counts(std::size_t{cards.size()} * cards.size());
  // Returns the change of the penalty, the sum of the squared counts over the expected ones.
  const auto count_pair = [&](std::size_t index, int sign) {
    CardIndex first = order[index % order.size()];
    CardIndex second = order[(index + 1) % order.size()];
    if (is_mirrored && first > second) {
      std::swap(first, second);
    }
    int& count = pair_counts[std::size_t{first} * cards.size() + second];
    count += sign;
    return (2 * count * sign - 1) * (first == second ? kSameCardFactor : 1) /
           (cards[first].owned_share * cards[second].owned_share);
  };
  const auto set_card = [&](std::size_t index, CardIndex card) {
    const double change = count_pair(index + order.size() - 1, -1) + count_pair(index, -1);
    order[index] = card;
    return change + count_pair(index + order.size() - 1, 1) + count_pair(index, 1);
  };
  const auto swap_cards = [&](std::size_t first, std::size_t second) {
    const CardIndex first_card = order[first];
    const double change = set_card(first, order[second]);
    return change + set_card(second, first_card);
  };
  for (std::size_t index = 0; index < order.size(); ++index) {
    count_pair(index, 1);
  }
  for (auto count = std::min(kAttemptsPerToken * order.size(), kMaxAttemptCount); count > 0;
       --count) {
    const std::size_t first = sampler.draw_index(order.size());
    const std::size_t second = sampler.draw_index(order.size());
    if (cards.is_same_domain(order[first], order[second]) && swap_cards(first, second) > 1e-6) {
      swap_cards(first, second);
    }
  }
}

/// Returns the card of each token in clockwise order: a shuffle in which each next token is the
/// best of a few random candidates. If `is_mirrored`, the order will also be used in reverse.
std::vector<CardIndex> order_tokens(const CardSet& cards,
                                    std::span<const std::uint32_t> token_counts, bool is_mirrored,
                                    Sampler& sampler) {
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
      return std::tuple(card == previous, cards.is_same_domain(card, previous),
                        !cards[card].is_in_dominant_domain, successor_counts[card]);
    };
    const std::size_t remaining_count = order.size() - index;
    std::size_t best = index + sampler.draw_index(remaining_count);
    for (std::size_t draw = 1; draw < std::min(kCandidateCount, 2 * remaining_count); ++draw) {
      const std::size_t candidate = index + sampler.draw_index(remaining_count);
      best = rank_card(order[candidate]) < rank_card(order[best]) ? candidate : best;
    }
    std::swap(order[index], order[best]);
    ++successor_counts[order[index]];
    pair_counts[std::size_t{order[index]} * cards.size() + previous] += is_mirrored ? 1 : 0;
  }
  // With few tokens, the rounding of their arcs matters more.
  if (std::ranges::min(token_counts) >= kNeighbourCount / 2) {
    even_out_successors(cards, is_mirrored, order, sampler);
  }
  return order;
}

/// Repeats the order of a few tokens per card, alternately forwards and backwards.
std::vector<CardIndex> order_repeated_tokens(const CardSet& cards,
                                             std::span<const std::uint32_t> token_counts,
                                             Sampler& sampler) {
  const std::uint32_t repetition_count = std::ranges::min(token_counts) / kNeighbourCount * 2;
  if (cards.size() < kMinCardCountForRepetition || repetition_count == 0) {
    return order_tokens(cards, token_counts, false, sampler);
  }
  std::vector<std::uint32_t> cycle_token_counts;
  for (const std::uint32_t token_count : token_counts) {
    cycle_token_counts.push_back(token_count / repetition_count);
  }
  std::vector<CardIndex> cycle = order_tokens(cards, cycle_token_counts, true, sampler);
  std::vector<CardIndex> order;
  for (std::uint32_t repetition = 0; repetition < repetition_count; ++repetition) {
    order.insert(order.end(), cycle.begin(), cycle.end());
    std::reverse(cycle.begin() + 1, cycle.end());
  }
  return order;
}

}  // namespace

std::vector<Token> build_initial_tokens(const CardSet& cards,
                                        std::span<const std::uint32_t> token_counts,
                                        std::uint32_t partition_count, Sampler& sampler) {
  std::vector<CardIndex> order = order_repeated_tokens(cards, token_counts, sampler);
  std::vector<std::uint32_t> ordered_counts(cards.size());
  for (const CardIndex card : order) {
    ++ordered_counts[card];
  }
  order.resize(std::min<std::size_t>(order.size(), partition_count));
  std::vector<Token> tokens;
  tokens.reserve(order.size());
  double exact_end = 0;
  PartitionId end = 0;
  for (const CardIndex card : order) {
    const auto later_token_count = static_cast<std::uint32_t>(order.size() - tokens.size() - 1);
    exact_end += cards[card].owned_share * partition_count / ordered_counts[card];
    end = std::clamp(static_cast<PartitionId>(std::lround(exact_end)), end + 1,
                     partition_count - later_token_count);
    tokens.push_back({end - 1, cards[card].id, cards[card].is_in_dominant_domain});
  }
  return tokens;
}

}  // namespace flowring::ring_internal

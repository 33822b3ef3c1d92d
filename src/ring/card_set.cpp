#include "ring/card_set.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <stdexcept>
#include <string_view>

#include <fmt/core.h>

namespace flowring::ring_internal {
namespace {

/// Keeps the ratio between two weights within the range of the planner's arithmetic.
constexpr double kMinWeight = 1e-6;
constexpr double kMaxWeight = 1e12;

using NameIndexes = std::map<std::string_view, std::uint32_t>;

std::uint32_t assign_index(std::string_view name, NameIndexes& indexes) {
  return indexes.try_emplace(name, indexes.size()).first->second;
}

void validate_card(const RingCard& card) {
  if (card.id == kNoCard) {
    throw std::invalid_argument(fmt::format("card id={} is reserved", card.id));
  }
  if (std::isnan(card.weight) || card.weight < kMinWeight || card.weight > kMaxWeight) {
    throw std::invalid_argument(fmt::format("weight={} of card id={} must be between {:g} and {:g}",
                                            card.weight, card.id, kMinWeight, kMaxWeight));
  }
}

/// Returns the held load of the cards beside a dominant domain, relative to their shares. Their
/// extra replicas are promoted when a card of `card_share` on that domain fails, which limits them
/// too.
double compute_minor_domain_overload(double domain_share, double card_share) {
  constexpr double kMeanFailoverOverload = 1.07;
  const double replica_factor =
      (kMeanFailoverOverload / (1 - card_share) - 1) * domain_share / card_share;
  return std::clamp((1 + replica_factor) / 2, 1.0, kMaxHeldOverload);
}

}  // namespace

bool has_one_domain(std::span<const RingCard> cards) {
  return std::ranges::adjacent_find(cards, std::not_equal_to(), &RingCard::failure_domain) ==
         cards.end();
}

CardSet::CardSet(std::span<const RingCard> cards) {
  std::map<CardId, const RingCard*> cards_by_id;
  for (const RingCard& card : cards) {
    validate_card(card);
    if (!cards_by_id.emplace(card.id, &card).second) {
      throw std::invalid_argument(fmt::format("card id={} is not unique", card.id));
    }
  }
  double total_weight = 0;
  for (const auto& [id, card] : cards_by_id) {
    total_weight += card->weight;
  }
  const bool separates_hosts = has_one_domain(cards);
  NameIndexes host_indexes;
  NameIndexes domain_indexes;
  cards_.reserve(cards.size());
  for (const auto& [id, card] : cards_by_id) {
    indexes_.emplace(id, size());
    cards_.push_back({.id = id,
                      .host_index = assign_index(card->host, host_indexes),
                      .domain_index = assign_index(
                          separates_hosts ? card->host : card->failure_domain, domain_indexes),
                      .owned_share = card->weight / total_weight});
  }
  host_count_ = static_cast<std::uint32_t>(host_indexes.size());
  domain_count_ = static_cast<std::uint32_t>(domain_indexes.size());
  compute_held_shares();
}

void CardSet::compute_held_shares() {
  std::vector<double> host_shares(cards_.size());
  std::vector<double> domain_shares(cards_.size());
  for (const CardShare& card : cards_) {
    host_shares[card.host_index] += card.owned_share;
    domain_shares[card.domain_index] += card.owned_share;
  }
  double max_excluded_share = 0;
  for (CardShare& card : cards_) {
    const double domain_share = domain_shares[card.domain_index];
    // With domain separation, a domain of share s > 1/2 leaves half of all copies to the other
    // domains, whose cards then hold 0.5 / (1 - s) times their share.
    card.is_in_dominant_domain = is_dominant_share(domain_share);
    card.needs_host_separation =
        card.is_in_dominant_domain && !is_dominant_share(host_shares[card.host_index]);
    card.excluded_share = card.is_in_dominant_domain ? card.owned_share : domain_share;
    max_excluded_share = std::max(max_excluded_share, card.excluded_share);
  }
  // The largest domain takes its whole share of replicas from the other domains, so it inherits
  // more than an even part of any failed card's load.
  for (CardShare& card : cards_) {
    card.successor_share =
        std::min(1 - card.excluded_share, std::max(max_excluded_share, 1 - max_excluded_share));
  }
  const double max_domain_share = cards_.empty() ? 0 : std::ranges::max(domain_shares);
  // A card or a separated domain holds at most one copy of each partition. If its share exceeds one
  // half, it holds one whole ring and the remaining cards divide the other.
  for (CardShare& card : cards_) {
    const double fair_share = 2 * card.owned_share;
    if (max_domain_share <= 0.5) {
      card.held_share = fair_share;
    } else if (max_excluded_share <= 0.5) {
      const double overload = compute_minor_domain_overload(max_domain_share, max_excluded_share);
      const double remainder = (1 - overload * (1 - max_domain_share)) / max_domain_share;
      card.held_share = fair_share * (card.is_in_dominant_domain ? remainder : overload);
    } else if (card.excluded_share > 0.5) {
      card.held_share = card.owned_share / max_excluded_share;
    } else {
      card.held_share = card.owned_share / std::max(1 - max_excluded_share, card.owned_share);
    }
    card.max_held_share = std::max(card.held_share, kMaxHeldOverload * fair_share);
  }
}

void validate_tokens(std::span<const Token> tokens, std::uint32_t partition_count) {
  if (partition_count < 2) {
    throw std::invalid_argument(
        fmt::format("partition_count={} must be at least 2", partition_count));
  }
  PartitionId min_position = 0;
  for (const Token& token : tokens) {
    if (token.position < min_position || token.position >= partition_count) {
      throw std::invalid_argument(fmt::format(
          "token position={} must exceed the previous position and be below partition_count={}",
          token.position, partition_count));
    }
    min_position = token.position + 1;
  }
}

}  // namespace flowring::ring_internal

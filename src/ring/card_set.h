#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "ring/ring.h"

namespace flowring::ring_internal {

/// The rank of a card's id within a CardSet.
using CardIndex = std::uint32_t;
inline constexpr CardIndex kNoCardIndex = std::numeric_limits<CardIndex>::max();

/// A card and its fair shares, as fractions of the ring.
struct CardShare {
  CardId id = kNoCard;
  std::uint32_t host_index = 0;
  /// In a set of one failure domain, each host counts as a domain.
  std::uint32_t domain_index = 0;
  double owned_share = 0;
  /// Owned plus replicated. Twice `owned_share`, unless hosts or weights rule that out.
  double held_share = 0;
  /// The limit on the held share, which only a card with most of the weight makes infeasible.
  double max_held_share = 0;
  /// The sum of `owned_share` over the cards that cannot be this card's replica.
  double excluded_share = 0;
  /// The sum of `owned_share` over the cards that share this card's load when it fails.
  double successor_share = 0;
  /// Its domain is too large for all of its replicas to be in other domains.
  bool is_in_dominant_domain = false;
  /// Its domain is dominant, but its host is not.
  bool needs_host_separation = false;
};

bool has_one_domain(std::span<const RingCard> cards);

/// The validated cards of a ring, in ascending order of id. Immutable.
class CardSet {
 public:
  /// Throws std::invalid_argument for a duplicate id or an invalid weight.
  explicit CardSet(std::span<const RingCard> cards);

  CardIndex size() const { return static_cast<CardIndex>(cards_.size()); }
  std::uint32_t get_host_count() const { return host_count_; }
  std::uint32_t get_domain_count() const { return domain_count_; }
  const CardShare& operator[](CardIndex card) const { return cards_[card]; }

  /// Returns kNoCardIndex if `id` is absent.
  CardIndex find_index(CardId id) const {
    const auto entry = indexes_.find(id);
    return entry == indexes_.end() ? kNoCardIndex : entry->second;
  }

  bool is_same_host(CardIndex first, CardIndex second) const {
    return cards_[first].host_index == cards_[second].host_index;
  }
  bool is_same_domain(CardIndex first, CardIndex second) const {
    return cards_[first].domain_index == cards_[second].domain_index;
  }
  Separation get_separation(CardIndex first, CardIndex second) const {
    if (is_same_host(first, second)) {
      return Separation::kSameHost;
    }
    return is_same_domain(first, second) ? Separation::kOtherHost : Separation::kOtherDomain;
  }

 private:
  void compute_held_shares();

  std::vector<CardShare> cards_;
  std::uint32_t host_count_ = 0;
  std::uint32_t domain_count_ = 0;
  boost::unordered_flat_map<CardId, CardIndex> indexes_;
};

/// The nearest cards clockwise of an arc that can hold its replica.
struct Successors {
  CardIndex other_card = kNoCardIndex;
  /// Equals `other_card` unless CardShare::needs_host_separation is set.
  CardIndex other_host_card = kNoCardIndex;
  CardIndex other_domain_card = kNoCardIndex;

  CardIndex get_replica(bool allows_same_domain_replica) const {
    if (!allows_same_domain_replica && other_domain_card != kNoCardIndex) {
      return other_domain_card;
    }
    return other_host_card != kNoCardIndex ? other_host_card : other_card;
  }

  bool operator==(const Successors&) const = default;
};

/// The replica rule: derives the successors of an arc of `card` from those of the next arc.
/// Two counter-clockwise passes over a ring reach the fixed point.
inline Successors derive_successors(const CardSet& cards, CardIndex card, CardIndex next_card,
                                    const Successors& next_successors) {
  const bool is_same_card = next_card == card;
  const bool skips_host =
      cards[card].needs_host_separation ? cards.is_same_host(card, next_card) : is_same_card;
  return {is_same_card ? next_successors.other_card : next_card,
          skips_host ? next_successors.other_host_card : next_card,
          cards.is_same_domain(card, next_card) ? next_successors.other_domain_card : next_card};
}

/// Throws std::invalid_argument unless the positions ascend strictly below `partition_count`.
void validate_tokens(std::span<const Token> tokens, std::uint32_t partition_count);

}  // namespace flowring::ring_internal

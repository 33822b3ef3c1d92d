#include "ring/placement.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <iterator>
#include <utility>

#include "ring/card_set.h"

namespace flowring {
namespace {

using ring_internal::CardIndex;
using ring_internal::CardSet;
using ring_internal::kNoCardIndex;
using ring_internal::Successors;

/// A card takes the copies of down cards until it holds this multiple of its new fair share.
constexpr double kSubstituteLoadLimit = 1.10;

/// How many tokens clockwise are searched for a substitute before the least loaded card is used.
constexpr std::size_t kSubstituteSearchLength = 32;

/// Returns `cards` plus the cards that only `tokens` name, on a host of their own.
std::vector<RingCard> add_token_cards(std::span<const RingCard> cards,
                                      std::span<const Token> tokens) {
  const CardSet known_cards(cards);
  std::vector<CardId> unknown_ids;
  for (const Token& token : tokens) {
    if (known_cards.find_index(token.card_id) == kNoCardIndex) {
      unknown_ids.push_back(token.card_id);
    }
  }
  std::sort(unknown_ids.begin(), unknown_ids.end());
  unknown_ids.erase(std::unique(unknown_ids.begin(), unknown_ids.end()), unknown_ids.end());
  std::vector<RingCard> all_cards(cards.begin(), cards.end());
  for (const CardId id : unknown_ids) {
    all_cards.push_back({.id = id, .host = "(unknown host)"});
  }
  return all_cards;
}

/// Applies the owner and replica rules with every card up.
void place_arcs(const CardSet& cards, std::span<const Token> tokens,
                std::vector<PartitionPlacement>& partitions) {
  if (tokens.empty()) {
    return;
  }
  Successors successors;
  CardIndex next_card = cards.find_index(tokens.front().card_id);
  for (std::size_t step = 2 * tokens.size(); step-- > 0;) {
    const Token& token = tokens[step % tokens.size()];
    const CardIndex card = cards.find_index(token.card_id);
    successors = derive_successors(cards, card, std::exchange(next_card, card), successors);
    if (step >= tokens.size()) {
      continue;
    }
    const CardIndex replica = successors.get_replica(token.allows_same_host_replica);
    const PartitionPlacement placement{token.card_id,
                                       replica == kNoCardIndex ? kNoCard : cards[replica].id};
    const PartitionId begin = step == 0 ? 0 : tokens[step - 1].position + 1;
    std::fill(partitions.begin() + begin, partitions.begin() + token.position + 1, placement);
  }
  std::fill(partitions.begin() + tokens.back().position + 1, partitions.end(), partitions.front());
}

/// Replaces the copies of down cards with copies on cards that are up.
class SubstituteSelector {
 public:
  SubstituteSelector(const CardSet& up_cards, std::span<const Token> tokens,
                     std::vector<PartitionPlacement>& partitions)
      : up_cards_(up_cards),
        tokens_(tokens),
        partitions_(partitions),
        held_counts_(up_cards.size()) {}

  void replace_down_cards() {
    remove_down_cards();
    fill_vacancies(&PartitionPlacement::owner);
    fill_vacancies(&PartitionPlacement::replica);
  }

 private:
  /// From best to worst.
  enum class Rank { kOtherHost, kSameHost, kOverloaded, kIneligible };

  void remove_down_cards() {
    for (auto begin = partitions_.begin(); begin != partitions_.end();) {
      PartitionPlacement placement = *begin;
      const auto end = std::find_if(begin, partitions_.end(),
                                    [&](const auto& other) { return other != placement; });
      for (CardId* holder : std::array{&placement.owner, &placement.replica}) {
        const CardIndex card = up_cards_.find_index(*holder);
        if (card == kNoCardIndex) {
          *holder = kNoCard;
        } else {
          held_counts_[card] += end - begin;
        }
      }
      if (placement.owner == kNoCard) {
        std::swap(placement.owner, placement.replica);
      }
      std::fill(std::exchange(begin, end), end, placement);
    }
  }

  /// Consecutive partitions with the same holders share a substitute while it has capacity.
  void fill_vacancies(CardId PartitionPlacement::*role) {
    CardIndex substitute = kNoCardIndex;
    PartitionPlacement previous;
    for (PartitionId partition = 0; partition < partitions_.size(); ++partition) {
      PartitionPlacement& placement = partitions_[partition];
      const bool continues_run = std::exchange(previous, placement) == placement;
      if (placement.*role != kNoCard) {
        continue;
      }
      if (!continues_run || substitute == kNoCardIndex || !has_capacity(substitute)) {
        substitute = select_substitute(partition, up_cards_.find_index(placement.owner));
      }
      if (substitute == kNoCardIndex) {
        return;  // Too few cards are up for this role, in every partition.
      }
      placement.*role = up_cards_[substitute].id;
      ++held_counts_[substitute];
    }
  }

  CardIndex select_substitute(PartitionId partition, CardIndex owner) const {
    const CardIndex neighbour = find_best_neighbour(partition, owner);
    const Rank rank = rank_card(neighbour, owner);
    if (rank == Rank::kOtherHost) {
      return neighbour;
    }
    const CardIndex least_loaded = find_least_loaded_card(owner);
    return rank == Rank::kSameHost && rank_card(least_loaded, owner) == rank ? neighbour
                                                                             : least_loaded;
  }

  CardIndex find_best_neighbour(PartitionId partition, CardIndex owner) const {
    const auto is_before = [partition](const Token& token) { return token.position < partition; };
    const auto first_index = static_cast<std::size_t>(
        std::partition_point(tokens_.begin(), tokens_.end(), is_before) - tokens_.begin());
    CardIndex best = kNoCardIndex;
    for (std::size_t step = 0; step < std::min(kSubstituteSearchLength, tokens_.size()); ++step) {
      const Token& token = tokens_[(first_index + step) % tokens_.size()];
      const CardIndex card = up_cards_.find_index(token.card_id);
      if (rank_card(card, owner) < rank_card(best, owner)) {
        best = card;
      }
    }
    return best;
  }

  CardIndex find_least_loaded_card(CardIndex owner) const {
    CardIndex best = kNoCardIndex;
    std::pair best_key(Rank::kIneligible, 0.0);
    for (CardIndex card = 0; card < up_cards_.size(); ++card) {
      const std::pair key(rank_card(card, owner), get_next_load_ratio(card));
      if (key < best_key) {
        best = card;
        best_key = key;
      }
    }
    return best;
  }

  Rank rank_card(CardIndex card, CardIndex owner) const {
    if (card == kNoCardIndex || card == owner) {
      return Rank::kIneligible;
    }
    if (!has_capacity(card)) {
      return Rank::kOverloaded;
    }
    return owner != kNoCardIndex && up_cards_.is_same_host(card, owner) ? Rank::kSameHost
                                                                        : Rank::kOtherHost;
  }

  /// Returns the held load of `card` with one more partition, relative to its fair share.
  double get_next_load_ratio(CardIndex card) const {
    return (held_counts_[card] + 1) /
           (2 * up_cards_[card].owned_share * static_cast<double>(partitions_.size()));
  }

  bool has_capacity(CardIndex card) const {
    return get_next_load_ratio(card) <= kSubstituteLoadLimit;
  }

  const CardSet& up_cards_;
  std::span<const Token> tokens_;
  std::vector<PartitionPlacement>& partitions_;
  std::vector<std::uint32_t> held_counts_;
};

std::uint32_t count_same_host_partitions(const CardSet& cards,
                                         std::span<const PartitionPlacement> partitions) {
  std::uint32_t count = 0;
  PartitionPlacement previous;
  bool is_same_host = false;
  for (const PartitionPlacement& placement : partitions) {
    if (std::exchange(previous, placement) != placement) {
      is_same_host =
          placement.replica != kNoCard && cards.is_same_host(cards.find_index(placement.owner),
                                                             cards.find_index(placement.replica));
    }
    count += is_same_host ? 1 : 0;
  }
  return count;
}

}  // namespace

Placement compute_placement(std::span<const RingCard> cards, std::span<const Token> tokens,
                            std::uint32_t partition_count, std::span<const CardId> down_card_ids) {
  ring_internal::validate_tokens(tokens, partition_count);
  std::vector<RingCard> up_card_list;
  std::copy_if(cards.begin(), cards.end(), std::back_inserter(up_card_list),
               [&](const RingCard& card) {
                 return std::count(down_card_ids.begin(), down_card_ids.end(), card.id) == 0;
               });
  const CardSet all_cards(add_token_cards(cards, tokens));
  const CardSet up_cards(up_card_list);

  Placement placement{.partitions = std::vector<PartitionPlacement>(partition_count)};
  place_arcs(all_cards, tokens, placement.partitions);
  if (up_cards.size() < all_cards.size() || placement.partitions.front().replica == kNoCard) {
    SubstituteSelector(up_cards, tokens, placement.partitions).replace_down_cards();
  }
  placement.same_host_partition_count = count_same_host_partitions(up_cards, placement.partitions);
  return placement;
}

}  // namespace flowring

#include "ring/placement.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <iterator>
#include <utility>

#include <boost/unordered/unordered_flat_set.hpp>

#include "ring/card_set.h"
#include "ring/replica_correction.h"

namespace flowring {
namespace {

using ring_internal::append_run;
using ring_internal::CardIndex;
using ring_internal::CardSet;
using ring_internal::has_one_domain;
using ring_internal::kNoCardIndex;
using ring_internal::Successors;

/// A card takes the copies of down cards until it holds this multiple of its new fair share,
/// or more if domain separation raises its CardShare::held_share.
constexpr double kSubstituteLoadLimit = 1.10;

/// How many tokens clockwise are searched for a substitute before the least loaded card is used.
constexpr std::size_t kSubstituteSearchLength = 32;

/// Returns `cards` plus the cards that only `tokens` name, on a host of their own. That host adds
/// no second failure domain, which would change the replica rule for all other cards.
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
  RingCard unknown_card{.host = "(unknown host)"};
  if (known_cards.get_host_count() > 1 && has_one_domain(cards)) {
    unknown_card.failure_domain = cards.front().failure_domain;
  }
  for (const CardId id : unknown_ids) {
    all_cards.emplace_back(unknown_card).id = id;
  }
  return all_cards;
}

/// Omits the cards without a token, such as drained ones, which have no share of the ring.
std::vector<RingCard> select_token_cards(std::vector<RingCard> cards,
                                         std::span<const Token> tokens) {
  boost::unordered_flat_set<CardId> token_ids;
  for (const Token& token : tokens) {
    token_ids.insert(token.card_id);
  }
  std::erase_if(cards, [&](const RingCard& card) { return !token_ids.contains(card.id); });
  return cards;
}

/// Applies the owner and replica rules with every card up.
std::vector<PlacementRun> place_arcs(const CardSet& cards, std::span<const Token> tokens,
                                     std::uint32_t partition_count) {
  if (tokens.empty()) {
    return {{0, partition_count, {}}};
  }
  std::vector<PartitionPlacement> arcs(tokens.size());
  Successors successors;
  CardIndex next_card = cards.find_index(tokens.front().card_id);
  for (std::size_t step = 2 * tokens.size(); step-- > 0;) {
    const Token& token = tokens[step % tokens.size()];
    const CardIndex card = cards.find_index(token.card_id);
    successors = derive_successors(cards, card, std::exchange(next_card, card), successors);
    if (step >= tokens.size()) {
      continue;
    }
    const CardIndex replica = successors.get_replica(token.allows_same_domain_replica);
    arcs[step] = {token.card_id, replica == kNoCardIndex ? kNoCard : cards[replica].id};
  }
  std::vector<PlacementRun> runs;
  for (std::size_t index = 0; index < tokens.size(); ++index) {
    append_run(tokens[index].position + 1, arcs[index], runs);
  }
  append_run(partition_count, arcs.front(), runs);
  return runs;
}

/// Replaces the copies of down cards with copies on cards that are up.
class SubstituteSelector {
 public:
  SubstituteSelector(const CardSet& up_cards, std::span<const Token> tokens,
                     std::vector<PlacementRun>& runs)
      : up_cards_(up_cards),
        tokens_(tokens),
        runs_(runs),
        partition_count_(runs.back().end),
        held_counts_(up_cards.size()) {}

  void replace_down_cards() {
    remove_down_cards();
    fill_vacancies(&PartitionPlacement::owner);
    fill_vacancies(&PartitionPlacement::replica);
  }

 private:
  /// From best to worst.
  enum class Rank { kOtherDomain, kOtherHost, kSameHost, kOverloaded, kIneligible };

  void remove_down_cards() {
    for (auto& [begin, end, placement] : runs_) {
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
    }
  }

  /// Consecutive partitions with the same holders share a substitute while it has capacity.
  void fill_vacancies(CardId PartitionPlacement::*role) {
    CardIndex substitute = kNoCardIndex;
    PartitionPlacement previous;
    for (auto [begin, end, placement] : std::exchange(runs_, {})) {
      if (std::exchange(previous, placement) != placement) {
        substitute = kNoCardIndex;
      }
      for (PartitionId partition = begin; previous.*role == kNoCard && partition < end;
           ++partition) {
        if (substitute == kNoCardIndex || !has_capacity(substitute)) {
          substitute = select_substitute(partition, up_cards_.find_index(previous.owner));
        }
        if (substitute == kNoCardIndex) {
          break;  // Too few cards are up for this role, in every partition.
        }
        placement.*role = up_cards_[substitute].id;
        ++held_counts_[substitute];
        append_run(partition + 1, placement, runs_);
      }
      append_run(end, placement, runs_);
    }
  }

  CardIndex select_substitute(PartitionId partition, CardIndex owner) const {
    const CardIndex neighbour = find_best_neighbour(partition, owner);
    const Rank rank = rank_card(neighbour, owner);
    if (rank == Rank::kOtherDomain) {
      return neighbour;
    }
    const CardIndex least_loaded = find_least_loaded_card(owner);
    return rank < Rank::kOverloaded && rank_card(least_loaded, owner) == rank ? neighbour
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
    if (owner == kNoCardIndex || !up_cards_.is_same_domain(card, owner)) {
      return Rank::kOtherDomain;
    }
    return up_cards_.is_same_host(card, owner) ? Rank::kSameHost : Rank::kOtherHost;
  }

  /// Returns the held load of `card` with one more partition, relative to its fair share.
  double get_next_load_ratio(CardIndex card) const {
    return (held_counts_[card] + 1) / (2 * up_cards_[card].owned_share * partition_count_);
  }

  bool has_capacity(CardIndex card) const {
    return get_next_load_ratio(card) <= kSubstituteLoadLimit ||
           held_counts_[card] + 1 <= up_cards_[card].held_share * partition_count_;
  }

  const CardSet& up_cards_;
  std::span<const Token> tokens_;
  std::vector<PlacementRun>& runs_;
  std::uint32_t partition_count_;
  std::vector<std::uint32_t> held_counts_;
};

}  // namespace

std::vector<PlacementRun> compute_placement_runs(std::span<const RingCard> cards,
                                                 std::span<const Token> tokens,
                                                 std::uint32_t partition_count,
                                                 std::span<const CardId> down_card_ids) {
  ring_internal::validate_tokens(tokens, partition_count);
  std::vector<RingCard> up_card_list;
  std::copy_if(cards.begin(), cards.end(), std::back_inserter(up_card_list),
               [&](const RingCard& card) {
                 return std::count(down_card_ids.begin(), down_card_ids.end(), card.id) == 0;
               });
  const std::vector<RingCard> all_card_list = add_token_cards(cards, tokens);
  const CardSet ring_cards(select_token_cards(all_card_list, tokens));
  const CardSet up_cards(up_card_list);

  std::vector<PlacementRun> runs = place_arcs(ring_cards, tokens, partition_count);
  const bool has_replicas = runs.front().cards.replica != kNoCard;
  if (has_replicas) {
    limit_held_load(ring_cards, runs);
    separate_copies(ring_cards, runs);
  }
  if (up_cards.size() < all_card_list.size() || !has_replicas) {
    const std::vector<PlacementRun> runs_before_failure = runs;
    SubstituteSelector(up_cards, tokens, runs).replace_down_cards();
    separate_copies(up_cards, runs);
    // The last vacancies can belong to the only card with capacity, so full cards took them.
    limit_held_load(up_cards, runs, runs_before_failure);
  }
  return runs;
}

Placement compute_placement(std::span<const RingCard> cards, std::span<const Token> tokens,
                            std::uint32_t partition_count, std::span<const CardId> down_card_ids) {
  const CardSet card_set(cards);
  Placement placement;
  for (const auto& [begin, end, holders] :
       compute_placement_runs(cards, tokens, partition_count, down_card_ids)) {
    placement.partitions.resize(end, holders);
    if (holders.replica != kNoCard && card_set.is_same_host(card_set.find_index(holders.owner),
                                                            card_set.find_index(holders.replica))) {
      placement.same_host_partition_count += end - begin;
    }
  }
  return placement;
}

}  // namespace flowring

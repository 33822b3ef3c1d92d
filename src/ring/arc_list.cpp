#include "ring/arc_list.h"

#include <algorithm>
#include <limits>

namespace flowring::ring_internal {

ArcList::ArcList(const CardSet& cards, std::span<const Token> tokens, std::uint32_t partition_count,
                 LoadModel& model)
    : cards_(cards), model_(model), card_arcs_(cards.size()) {
  link_arcs(tokens, partition_count);
  assign_ownerless_arcs();
  // Where the flag has no effect yet, set it, so that a single move can create a same-domain
  // replica. In a ring of one domain, the first token of another would otherwise become every arc's
  // replica.
  const bool is_one_domain = std::ranges::all_of(
      arcs_, [&](const Arc& arc) { return cards_.is_same_domain(arc.card, arcs_.front().card); });
  for (Arc& arc : arcs_) {
    arc.allows_same_domain_replica |=
        cards_[arc.card].is_in_dominant_domain &&
        (is_one_domain || !cards_.is_same_domain(arc.card, arcs_[arc.next].card));
  }
  for (int pass = 0; pass < 2; ++pass) {
    for (ArcIndex index = size(); index-- > 0;) {
      arcs_[index] = derive_arc(arcs_[index]);
    }
  }
  for (ArcIndex index = 0; index < size(); ++index) {
    Arc& arc = arcs_[index];
    // A removed card's domain is unknown, so it is assumed to be the replica of the arc before it.
    if (arcs_[arc.next].original_holders.owner != kNoCardIndex) {
      arc.original_holders.replica = arc.get_holders().replica;
    }
    card_arcs_[arc.card].push_back(index);
    account_arc(arc, 1);
  }
}

void ArcList::link_arcs(std::span<const Token> tokens, std::uint32_t partition_count) {
  arcs_.reserve(tokens.size() * 2);
  PartitionId begin = 0;
  const auto append_arc = [&](const Token& token, PartitionId end) {
    const CardIndex card = cards_.find_index(token.card_id);
    if (card == kNoCardIndex && !arcs_.empty() && arcs_.back().card == kNoCardIndex) {
      arcs_.back().range.end = end;
    } else if (begin < end) {
      arcs_.push_back({.range = {begin, end},
                       .previous = size() - 1,
                       .next = size() + 1,
                       .card = card,
                       .original_holders = {.owner = card},
                       .allows_same_domain_replica = token.allows_same_domain_replica &&
                                                     card != kNoCardIndex &&
                                                     cards_[card].is_in_dominant_domain});
    }
    begin = end;
  };
  for (const Token& token : tokens) {
    append_arc(token, token.position + 1);
  }
  append_arc(tokens.front(), partition_count);
  arcs_.front().previous = size() - 1;
  arcs_.back().next = 0;
}

void ArcList::assign_ownerless_arcs() {
  // Two ownerless arcs are adjacent only across the end of the list, so ascending order suffices.
  for (Arc& arc : arcs_) {
    if (arc.card == kNoCardIndex) {
      arc.card = arcs_[arc.next].card;
      arc.allows_same_domain_replica = arcs_[arc.next].allows_same_domain_replica;
    }
  }
}

void ArcList::clear_original_holders() {
  for (Arc& arc : arcs_) {
    arc.original_holders = {};
  }
}

double ArcList::evaluate_move(const Move& move) {
  const Arc original = arcs_[move.arc_index];
  if (move.range == original.range && card_arcs_[original.card].size() == 1) {
    return std::numeric_limits<double>::infinity();
  }
  const ArcIndex original_size = size();
  const double penalty_change = edit_arcs(move);

  const auto restore_arc = [this](ArcIndex index, const Arc& arc) {
    account_arc(std::exchange(arcs_[index], arc), -1);
    account_arc(arc, 1);
  };
  for (auto entry = undo_log_.rbegin(); entry != undo_log_.rend(); ++entry) {
    restore_arc(entry->first, entry->second);
  }
  for (; size() > original_size; arcs_.pop_back()) {
    account_arc(arcs_.back(), -1);
  }
  restore_arc(move.arc_index, original);
  arcs_[original.next].previous = move.arc_index;
  return penalty_change;
}

void ArcList::apply_move(const Move& move) {
  const ArcIndex original_size = size();
  std::erase(card_arcs_[arcs_[move.arc_index].card], move.arc_index);
  edit_arcs(move);
  card_arcs_[arcs_[move.arc_index].card].push_back(move.arc_index);
  for (ArcIndex index = original_size; index < size(); ++index) {
    card_arcs_[arcs_[index].card].push_back(index);
  }
}

double ArcList::edit_arcs(const Move& move) {
  const Arc original = arcs_[move.arc_index];
  double penalty_change = account_arc(original, -1);
  ArcIndex moved_index = move.arc_index;
  if (move.range.begin > original.range.begin) {
    moved_index = split_arc(moved_index, move.range.begin);
  }
  if (move.range.end < original.range.end) {
    split_arc(moved_index, move.range.end);
  }
  arcs_[moved_index].card = move.card;
  arcs_[moved_index].allows_same_domain_replica = move.allows_same_domain_replica;

  ArcIndex index = arcs_[original.next].previous;
  for (; index != original.previous; index = arcs_[index].previous) {
    arcs_[index] = derive_arc(arcs_[index]);
    penalty_change += account_arc(arcs_[index], 1);
  }
  // Propagates counter-clockwise until an arc is unaffected, around the whole ring if necessary.
  for (undo_log_.clear();; index = arcs_[index].previous) {
    const Arc derived = derive_arc(arcs_[index]);
    if (derived.successors == arcs_[index].successors &&
        derived.has_token == arcs_[index].has_token) {
      return penalty_change;
    }
    undo_log_.emplace_back(index, arcs_[index]);
    penalty_change += account_arc(std::exchange(arcs_[index], derived), -1);
    penalty_change += account_arc(derived, 1);
  }
}

ArcIndex ArcList::split_arc(ArcIndex index, PartitionId position) {
  const ArcIndex suffix_index = size();
  Arc suffix = arcs_[index];
  suffix.range.begin = position;
  suffix.previous = index;
  arcs_[suffix.next].previous = suffix_index;
  arcs_[index].range.end = position;
  arcs_[index].next = suffix_index;
  arcs_.push_back(suffix);
  return suffix_index;
}

Arc ArcList::derive_arc(Arc arc) const {
  const Arc& next = arcs_[arc.next];
  arc.successors = derive_successors(cards_, arc.card, next.card, next.successors);
  arc.has_token =
      next.card != arc.card || next.allows_same_domain_replica != arc.allows_same_domain_replica;
  return arc;
}

double ArcList::account_arc(const Arc& arc, double sign) {
  return model_.account_arc(
      {arc.get_holders(), arc.original_holders, arc.get_load(), arc.has_token}, sign);
}

std::vector<Token> ArcList::build_tokens() const {
  std::vector<Token> tokens;
  tokens.reserve(size());
  for (ArcIndex step = 0, index = 0; step < size(); ++step, index = arcs_[index].next) {
    const Arc& arc = arcs_[index];
    if (arc.has_token) {
      tokens.push_back({arc.range.end - 1, cards_[arc.card].id, arc.allows_same_domain_replica});
    }
  }
  return tokens;
}

}  // namespace flowring::ring_internal

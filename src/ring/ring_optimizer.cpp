#include "ring/ring_optimizer.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>

namespace flowring::ring_internal {
namespace {

/// The movement budget of a membership change, relative to the load that it has to move.
constexpr double kMovementBudgetFactor = 1.03;
/// A joining card gets further tokens while it lacks more than this fraction of its target.
constexpr double kMaxJoinDeficit = 0.018;

/// So many joining cards leave enough freedom that a quarter of the samples suffices.
constexpr std::uint32_t kBulkJoinCardCount = 32;

constexpr double kExpensiveMovementScale = 12;
constexpr double kCheapScale = 0.1;

constexpr std::uint32_t kMaxSampleCount = 96;
constexpr std::uint32_t kMinSampleCount = 6;
constexpr std::uint32_t kPartitionsPerSample = 32;
constexpr std::uint32_t kMaxTournamentSize = 16;
constexpr std::uint32_t kMaxRunLength = 1024;
constexpr std::uint32_t kRedistributionPassCount = 6;
/// Bounds the work of one repair stage where balance is infeasible.
constexpr std::uint32_t kBaseAttemptLimit = 1500;
constexpr std::uint32_t kAttemptLimitPerCard = 8;
/// The repair stops after this many consecutive rounds without a move.
constexpr std::uint32_t kMaxIdleRoundCount = 10;
/// Relative to the mean owned load.
constexpr double kMinRelativeGain = 2e-5;

}  // namespace

RingOptimizer::RingOptimizer(const CardSet& cards, std::span<const Token> tokens,
                             std::span<const std::uint32_t> token_counts,
                             std::uint32_t partition_count, Sampler& sampler)
    : cards_(cards),
      sampler_(sampler),
      model_(cards, token_counts, partition_count),
      arcs_(cards, tokens, partition_count, model_),
      sample_count_(
          std::clamp(partition_count / kPartitionsPerSample, kMinSampleCount, kMaxSampleCount)),
      min_gain_(kMinRelativeGain * partition_count / cards.size()) {}

std::vector<Token> RingOptimizer::balance_new_ring() {
  arcs_.clear_original_holders();
  repair_violations({});
  enforce_owned_bound();
  return arcs_.build_tokens();
}

std::vector<Token> RingOptimizer::rebalance_ring() {
  std::vector<CardIndex> joining_cards;
  double joining_load = 0;
  for (CardIndex card = 0; card < cards_.size(); ++card) {
    if (arcs_.get_card_arcs(card).empty()) {
      joining_cards.push_back(card);
      joining_load += model_.get_load(card).owned.target;
    }
  }
  if (const double min_movement = std::max(joining_load, model_.get_moved_load());
      min_movement > 0) {
    movement_budget_ = kMovementBudgetFactor * min_movement;
  }
  const std::uint32_t full_sample_count = sample_count_;
  if (joining_cards.size() >= kBulkJoinCardCount) {
    sample_count_ = std::max(sample_count_ / 4, kMinSampleCount);
  }
  insert_joining_cards(joining_cards);
  select_replica_rules();
  redistribute_moved_arcs();
  sample_count_ = full_sample_count;

  // Expensive movement and cheap tokens first: replicas are then redirected by inserting tokens of
  // one partition, not by exchanging whole arcs.
  repair_violations({.owner_movement = kExpensiveMovementScale, .token_count = kCheapScale});
  repair_violations({});
  // A remaining violation of the required tolerance outweighs both.
  movement_budget_ = 0;
  repair_violations({.owner_movement = kCheapScale, .token_count = kCheapScale});
  enforce_owned_bound();
  return arcs_.build_tokens();
}

template <typename DrawMove>
bool RingOptimizer::apply_best_move(std::uint32_t sample_count, double max_penalty_change,
                                    DrawMove draw_move) {
  Move best_move;
  double best_change = max_penalty_change;
  for (std::uint32_t sample = 0; sample < sample_count; ++sample) {
    const Move move = draw_move();
    const double change = arcs_.evaluate_move(move);
    if (change < best_change) {
      best_move = move;
      best_change = change;
    }
  }
  if (best_move.card == kNoCardIndex) {
    return false;
  }
  arcs_.apply_move(best_move);
  return true;
}

// The targets of the joining cards rise by one token's share per step. With the final targets from
// the start, the first tokens would take the largest arcs, whoever owns or replicates them.
void RingOptimizer::insert_joining_cards(std::span<const CardIndex> joining_cards) {
  std::uint32_t step_count = 0;
  for (const CardIndex card : joining_cards) {
    step_count =
        std::max(step_count, static_cast<std::uint32_t>(model_.get_load(card).token_count.target));
  }
  const std::vector<ArcIndex> ownerless_arcs = find_moved_arcs();
  for (std::uint32_t step = 1; step <= step_count; ++step) {
    model_.set_join_progress(joining_cards, static_cast<double>(step) / step_count);
    for (const CardIndex card : joining_cards) {
      insert_token(card, ownerless_arcs);
    }
  }
  // Arcs shorter than a token's share leave a deficit.
  for (const CardIndex card : joining_cards) {
    const TargetedValue& owned = model_.get_load(card).owned;
    for (std::uint32_t step = 0;
         step < step_count && -owned.get_excess() > kMaxJoinDeficit * owned.target; ++step) {
      insert_token(card, ownerless_arcs);
    }
  }
}

void RingOptimizer::insert_token(CardIndex card, std::span<const ArcIndex> ownerless_arcs) {
  const double deficit = -model_.get_load(card).owned.get_excess();
  if (deficit < 0.5) {
    return;
  }
  apply_best_move(sample_count_, std::numeric_limits<double>::infinity(), [&] {
    const ArcIndex index = !ownerless_arcs.empty() && sampler_.draw_bool()
                               ? ownerless_arcs[sampler_.draw_index(ownerless_arcs.size())]
                               : draw_donor_arc();
    return make_move(index, card, draw_alignment(), deficit);
  });
}

std::vector<ArcIndex> RingOptimizer::find_moved_arcs() const {
  std::vector<ArcIndex> moved_arcs;
  for (ArcIndex index = 0; index < arcs_.size(); ++index) {
    if (arcs_[index].card != arcs_[index].original_holders.owner) {
      moved_arcs.push_back(index);
    }
  }
  return moved_arcs;
}

// Improves balance without adding movement: the arcs of removed cards may go to any card, and a
// joining card may take more from one card and return some to another.
void RingOptimizer::redistribute_moved_arcs() {
  bool has_moved = true;
  for (std::uint32_t pass = 0; has_moved && pass < kRedistributionPassCount; ++pass) {
    has_moved = false;
    for (const ArcIndex index : find_moved_arcs()) {
      const CardIndex original_owner = arcs_[index].original_holders.owner;
      has_moved |= apply_best_move(sample_count_ / 3, -min_gain_, [&] {
        if (original_owner == kNoCardIndex) {
          return draw_outgoing_move(index);
        }
        return sampler_.draw_bool() ? draw_incoming_move(index)
                                    : draw_transfer(index, original_owner, draw_alignment());
      });
    }
  }
}

// The flags date from earlier domain sizes. Correcting them first balances held load without moving
// an owner.
void RingOptimizer::select_replica_rules() {
  for (ArcIndex index = 0; index < arcs_.size(); ++index) {
    const Arc arc = arcs_[index];
    if (cards_[arc.card].is_in_dominant_domain &&
        arc.successors.other_domain_card != kNoCardIndex) {
      apply_best_move(1, -min_gain_, [&] {
        return Move{index, arc.range, arc.card, !arc.allows_same_domain_replica};
      });
    }
  }
}

void RingOptimizer::repair_violations(PenaltyScales scales) {
  model_.set_penalty_scales(scales);
  const std::uint32_t attempt_limit = kBaseAttemptLimit + kAttemptLimitPerCard * cards_.size();
  std::uint32_t attempt_count = 0;
  std::uint32_t idle_round_count = 0;
  while (attempt_count < attempt_limit && idle_round_count < kMaxIdleRoundCount) {
    RoundResult result;
    repair_cards(result);
    repair_pairs(result);
    if (result.attempt_count == 0) {
      return;
    }
    attempt_count += result.attempt_count;
    idle_round_count = result.has_moved ? 0 : idle_round_count + 1;
  }
}

void RingOptimizer::repair_cards(RoundResult& result) {
  // The worst cards come first, because the movement budget may not suffice for all.
  std::vector<std::pair<double, CardIndex>> violations;
  for (CardIndex card = 0; card < cards_.size(); ++card) {
    if (const double deviation = model_.get_deviation(card, get_tolerance()); deviation > 1) {
      violations.emplace_back(deviation, card);
    }
  }
  std::sort(violations.rbegin(), violations.rend());
  for (const auto& violation : violations) {
    const CardIndex card = violation.second;
    if (model_.get_deviation(card, get_tolerance()) > 1) {
      ++result.attempt_count;
      result.has_moved |=
          apply_best_move(sample_count_, -min_gain_, [&] { return draw_card_move(card); });
    }
  }
}

void RingOptimizer::repair_pairs(RoundResult& result) {
  std::vector<ArcIndex> overloaded_arcs;
  for (CardIndex card = 0; card < cards_.size(); ++card) {
    overloaded_arcs.clear();
    for (const ArcIndex index : arcs_.get_card_arcs(card)) {
      if (model_.is_pair_overloaded(arcs_[index].get_holders(), get_tolerance())) {
        overloaded_arcs.push_back(index);
      }
    }
    if (!overloaded_arcs.empty()) {
      ++result.attempt_count;
      result.has_moved |= apply_best_move(sample_count_, -min_gain_, [&] {
        return draw_outgoing_move(overloaded_arcs[sampler_.draw_index(overloaded_arcs.size())]);
      });
    }
  }
}

// The search samples its moves and weighs other loads too, so it can end with a violation. Each
// move here lowers the sum of the squared excesses, and leaves its other card within one partition
// of its target or nearer to it.
void RingOptimizer::enforce_owned_bound() {
  const auto get_excess = [&](CardIndex card) { return model_.get_load(card).owned.get_excess(); };
  const auto get_donor_score = [&](CardIndex card) {
    return std::pair(model_.get_load(card).owned.value > 1, get_excess(card));
  };
  std::vector<CardIndex> cards(cards_.size());
  std::iota(cards.begin(), cards.end(), 0);
  for (const CardIndex card : cards) {
    while (model_.violates_owned_bound(card)) {
      const bool is_overloaded = get_excess(card) > 0;
      const CardIndex donor = is_overloaded ? card : std::ranges::max(cards, {}, get_donor_score);
      const CardIndex recipient = is_overloaded ? std::ranges::min(cards, {}, get_excess) : card;
      const auto draw_move = [&] {
        const ArcIndex index = draw_arc(donor);
        return make_move(index, recipient, draw_alignment(), 1);
      };
      if (get_excess(donor) - get_excess(recipient) <= 1 ||
          !apply_best_move(sample_count_, std::numeric_limits<double>::infinity(), draw_move)) {
        break;  // The excess belongs to cards with one partition.
      }
    }
  }
}

Tolerance RingOptimizer::get_tolerance() const {
  return model_.get_moved_load() < movement_budget_ ? Tolerance::kPreferred : Tolerance::kRequired;
}

Move RingOptimizer::draw_card_move(CardIndex card) {
  const CardLoad& load = model_.get_load(card);
  const bool is_owned_load = sampler_.draw_bool();
  const ArcIndex index = draw_arc(card);
  if ((is_owned_load ? load.owned : load.held).get_excess() > 0) {
    return draw_outgoing_move(is_owned_load ? index : draw_replicated_arc(card));
  }
  if (sampler_.draw_bool()) {
    return draw_incoming_move(index);
  }
  const ArcIndex donor_index = draw_donor_arc();
  return draw_transfer(donor_index, card, draw_alignment());
}

Move RingOptimizer::draw_outgoing_move(ArcIndex index) {
  const Arc& arc = arcs_[index];
  const bool can_change_rule =
      cards_[arc.card].is_in_dominant_domain && arc.successors.other_domain_card != kNoCardIndex;
  if (can_change_rule && sampler_.draw_index(4) == 0) {
    return draw_transfer(index, arc.card, draw_alignment());
  }
  if (sampler_.draw_index(3) == 0) {
    return sampler_.draw_bool() ? draw_transfer(index, arcs_[arc.previous].card, Alignment::kPrefix)
                                : draw_transfer(index, arcs_[arc.next].card, Alignment::kSuffix);
  }
  const CardIndex recipient =
      draw_card(sampler_.draw_bool() ? &CardLoad::owned : &CardLoad::held, -1);
  return draw_transfer(index, recipient, draw_alignment());
}

Move RingOptimizer::draw_incoming_move(ArcIndex index) {
  const Arc& arc = arcs_[index];
  return sampler_.draw_bool() ? draw_transfer(arc.previous, arc.card, Alignment::kSuffix)
                              : draw_transfer(arc.next, arc.card, Alignment::kPrefix);
}

Move RingOptimizer::draw_transfer(ArcIndex index, CardIndex recipient, Alignment alignment) {
  const Arc& arc = arcs_[index];
  const TargetedValue& source = model_.get_load(arc.card).owned;
  const TargetedValue& destination = model_.get_load(recipient).owned;
  const double equalizing_load = (source.get_excess() * source.penalty_factor -
                                  destination.get_excess() * destination.penalty_factor) /
                                 (source.penalty_factor + destination.penalty_factor);
  const double arc_load = arc.get_load();
  const double random_fraction = sampler_.draw_index(1024) / 1024.0;
  // A move of load 0 takes one partition. Its token redirects the replicas of the arc before it.
  const std::array loads{equalizing_load, equalizing_load * random_fraction, arc_load,
                         arc_load * random_fraction, 0.0};
  return make_move(index, recipient, alignment, loads[sampler_.draw_index(loads.size())]);
}

Move RingOptimizer::make_move(ArcIndex index, CardIndex recipient, Alignment alignment,
                              double load) {
  const Arc& arc = arcs_[index];
  const std::uint32_t arc_length = arc.range.end - arc.range.begin;
  const double fraction = std::clamp(load / arc_length, 0.0, 1.0);
  const auto length = std::max(static_cast<std::uint32_t>(std::rint(fraction * arc_length)), 1U);
  PartitionId begin = arc.range.begin;
  if (alignment == Alignment::kSuffix) {
    begin += arc_length - length;
  } else if (alignment == Alignment::kInterior) {
    begin += sampler_.draw_index(arc_length - length + 1);
  }
  const bool allows_same_domain_replica =
      cards_[recipient].is_in_dominant_domain &&
      (arc.successors.other_domain_card == kNoCardIndex || sampler_.draw_bool());
  return {index, {begin, begin + length}, recipient, allows_same_domain_replica};
}

RingOptimizer::Alignment RingOptimizer::draw_alignment() {
  if (sampler_.draw_index(5) == 0) {
    return Alignment::kInterior;
  }
  return sampler_.draw_bool() ? Alignment::kPrefix : Alignment::kSuffix;
}

ArcIndex RingOptimizer::draw_arc(CardIndex card) {
  const std::span<const ArcIndex> card_arcs = arcs_.get_card_arcs(card);
  return card_arcs.empty() ? sampler_.draw_index(arcs_.size())
                           : card_arcs[sampler_.draw_index(card_arcs.size())];
}

ArcIndex RingOptimizer::draw_replicated_arc(CardIndex card) {
  // Reservoir sampling over the run of same-domain arcs that precedes one of the card's arcs.
  ArcIndex index = arcs_[draw_arc(card)].previous;
  ArcIndex selected_index = index;
  std::uint32_t match_count = 0;
  for (std::uint32_t step = 0;
       step < kMaxRunLength && arcs_[index].successors.other_domain_card == card; ++step) {
    if (arcs_[index].get_holders().replica == card && sampler_.draw_index(++match_count) == 0) {
      selected_index = index;
    }
    index = arcs_[index].previous;
  }
  return selected_index;
}

ArcIndex RingOptimizer::draw_donor_arc() {
  return sampler_.draw_bool() ? draw_arc(draw_card(&CardLoad::owned, 1))
                              : draw_replicated_arc(draw_card(&CardLoad::held, 1));
}

CardIndex RingOptimizer::draw_card(TargetedValue CardLoad::*dimension, double sign) {
  const auto get_score = [&](CardIndex card) {
    const TargetedValue& value = model_.get_load(card).*dimension;
    return sign * value.get_excess() * value.penalty_factor;
  };
  CardIndex best = sampler_.draw_index(cards_.size());
  for (auto count = sampler_.draw_index(std::min(kMaxTournamentSize, cards_.size())); count > 0;
       --count) {
    const CardIndex candidate = sampler_.draw_index(cards_.size());
    best = get_score(candidate) > get_score(best) ? candidate : best;
  }
  return best;
}

}  // namespace flowring::ring_internal

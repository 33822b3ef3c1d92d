#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "ring/arc_list.h"
#include "ring/sampler.h"

namespace flowring::ring_internal {

/// A randomized greedy search over moves, which lowers the penalty of a LoadModel. Each step
/// samples candidate moves around one card or arc and applies the best. The work is bounded.
/// Not thread-safe. The constructor's reference arguments must outlive the optimizer.
class RingOptimizer {
 public:
  /// `tokens` names at least two of `cards`. `token_counts` holds each card's target.
  RingOptimizer(const CardSet& cards, std::span<const Token> tokens,
                std::span<const std::uint32_t> token_counts, std::uint32_t partition_count,
                Sampler& sampler);
  RingOptimizer(const RingOptimizer&) = delete;
  RingOptimizer& operator=(const RingOptimizer&) = delete;

  /// Balances a ring that holds no data yet, so that movement is free.
  std::vector<Token> balance_new_ring();

  /// Integrates joining cards, redistributes the arcs of removed cards, and restores balance.
  std::vector<Token> rebalance_ring();

 private:
  /// The part of an arc that a move takes.
  enum class Alignment { kPrefix, kSuffix, kInterior };

  struct RoundResult {
    std::uint32_t attempt_count = 0;
    bool has_moved = false;
  };

  void insert_joining_cards(std::span<const CardIndex> joining_cards);
  /// Gives `card` one arc that covers its deficit in owned load, as far as one arc can.
  void insert_token(CardIndex card, std::span<const ArcIndex> ownerless_arcs);
  /// Returns the arcs whose owner differs from the original.
  std::vector<ArcIndex> find_moved_arcs() const;
  void redistribute_moved_arcs();
  /// Inverts Token::allows_same_domain_replica of each arc where that lowers the penalty.
  void select_replica_rules();
  void repair_violations(PenaltyScales scales);
  /// Each tries one move per card that has a violation.
  void repair_cards(RoundResult& result);
  void repair_pairs(RoundResult& result);
  /// Moves single partitions until every card's owned load is within Tolerance::kRequired.
  void enforce_owned_bound();
  Tolerance get_tolerance() const;

  /// Applies the best of `sample_count` results of `draw_move()` if it changes the penalty by less
  /// than `max_penalty_change`. Returns whether it did.
  template <typename DrawMove>
  bool apply_best_move(std::uint32_t sample_count, double max_penalty_change, DrawMove draw_move);

  Move draw_card_move(CardIndex card);
  /// Gives a part of the arc to a neighbour or an underloaded card, or changes its replica rule.
  Move draw_outgoing_move(ArcIndex index);
  /// Extends the arc into a neighbour.
  Move draw_incoming_move(ArcIndex index);
  Move draw_transfer(ArcIndex index, CardIndex recipient, Alignment alignment);
  Move make_move(ArcIndex index, CardIndex recipient, Alignment alignment, double load);
  Alignment draw_alignment();
  ArcIndex draw_arc(CardIndex card);
  ArcIndex draw_replicated_arc(CardIndex card);
  /// Returns an arc that an overloaded card owns or replicates.
  ArcIndex draw_donor_arc();
  /// Returns the most (`sign` = 1) or least (`sign` = -1) loaded of a few random cards.
  CardIndex draw_card(TargetedValue CardLoad::*dimension, double sign);

  const CardSet& cards_;
  Sampler& sampler_;
  LoadModel model_;
  ArcList arcs_;
  /// Candidate moves per step. Smaller in small rings, which have few distinct moves.
  std::uint32_t sample_count_;
  /// The smallest decrease of the penalty that justifies a move.
  double min_gain_;
  /// The moved load up to which Tolerance::kPreferred applies.
  double movement_budget_ = std::numeric_limits<double>::infinity();
};

}  // namespace flowring::ring_internal

#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "ring/card_set.h"

namespace flowring::ring_internal {

/// The two cards that hold an arc.
struct Holders {
  CardIndex owner = kNoCardIndex;
  CardIndex replica = kNoCardIndex;
};

/// What one arc contributes to the loads. The unit of load is one partition.
struct ArcLoad {
  Holders holders;
  /// The holders before planning. kNoCardIndex: that copy moves in any case.
  Holders original_holders;
  double load = 0;
  /// The arc ends in a token.
  bool has_token = false;
};

/// A quantity whose squared deviation from a target is penalized.
struct TargetedValue {
  double value = 0;
  double target = 0;
  double penalty_factor = 0;

  double get_excess() const { return value - target; }

  /// Returns the change of the penalty.
  double add_amount(double amount) {
    const double penalty_change = penalty_factor * amount * (2 * get_excess() + amount);
    value += amount;
    return penalty_change;
  }
};

struct CardLoad {
  TargetedValue owned;
  TargetedValue held;
  TargetedValue token_count;
};

/// Multiplies two terms of the penalty.
struct PenaltyScales {
  double owner_movement = 1;
  double token_count = 1;
};

enum class Tolerance {
  /// About 2%. Restored only while the plan is within its movement budget.
  kPreferred,
  /// About 4%. Restored whatever the movement.
  kRequired,
};

/// The planner's objective function, maintained incrementally. The penalty sums each card's
/// deviation in owned load, held load and token count, the load that one card would inherit from
/// another's failure above a limit, and the load that has moved. journal/decisions/ring-planner.md
/// gives the gain of each term. Not thread-safe. `cards` must outlive the model.
class LoadModel {
 public:
  LoadModel(const CardSet& cards, std::span<const std::uint32_t> token_counts, double total_load);

  /// Adds (`sign` = 1) or removes (`sign` = -1) an arc. Returns the change of the penalty.
  double account_arc(const ArcLoad& arc, double sign);

  /// Scales the targets of `joining_cards` to `progress` (0 to 1) of their final values, and leaves
  /// the remainder with the other cards.
  void set_join_progress(std::span<const CardIndex> joining_cards, double progress);

  void set_penalty_scales(PenaltyScales scales) { scales_ = scales; }

  const CardLoad& get_load(CardIndex card) const { return loads_[card]; }

  /// Returns the load whose owner differs from the original.
  double get_moved_load() const { return moved_load_; }

  /// Returns by how many times the owned or held load of `card` deviates from its target, in units
  /// of the tolerance. Above 1, the card needs a repair.
  double get_deviation(CardIndex card, Tolerance tolerance) const;

  /// Returns whether the owned load of `card` is beyond Tolerance::kRequired.
  bool violates_owned_bound(CardIndex card) const;

  /// Returns whether the owner's failure would promote too much load on the replica.
  bool is_pair_overloaded(Holders holders, Tolerance tolerance) const;

 private:
  void set_targets(CardIndex card, double load_scale, double token_scale);
  double get_pair_limit(Holders holders) const;
  std::size_t get_pair_index(Holders holders) const {
    return std::size_t{holders.owner} * cards_.size() + holders.replica;
  }

  const CardSet& cards_;
  std::vector<std::uint32_t> token_counts_;
  double total_load_;
  double moved_load_ = 0;
  PenaltyScales scales_;
  bool has_dominant_domain_ = false;
  std::vector<CardLoad> loads_;
  /// By owner: the load that it may replicate on one card, per unit of that card's owned share.
  std::vector<double> pair_limits_;
  /// By (owner, replica).
  std::vector<float> pair_loads_;
};

}  // namespace flowring::ring_internal

#include "ring/load_model.h"

namespace flowring::ring_internal {
namespace {

// A card's penalty is excess^2 / target, so moving one unit of load between two cards whose
// relative loads differ by d gains about 2d. The factors below are on that scale.

/// Per unit of load whose owner differs from the original.
constexpr double kOwnerMovePenalty = 0.02;
/// Per unit of load whose replica is on a card that had no copy.
constexpr double kReplicaMovePenalty = 0.004;
/// Per unit of load with no copy on the dominant domain. Each such unit forces another to have both
/// copies there.
constexpr double kMinorDomainPairPenalty = 0.15;
/// Relative to an equal relative error in owned load.
constexpr double kTokenPenaltyFactor = 0.02;
constexpr double kPairPenaltyFactor = 2;

/// One failure may raise a card this far above the new mean before the pair is penalized.
/// The slack grows with the failed card's share, because few cards allow few ways to spread it.
constexpr double kMinFailoverSlack = 0.05;
constexpr double kMaxFailoverSlack = 0.10;
constexpr double kFailoverSlackPerShare = 0.4;
/// The slack where domain separation leaves so few replica cards that it forces a larger rise.
constexpr double kForcedFailoverSlack = -0.01;
/// A pair this far above its limit, relative to the replica's target, is searched for a repair.
constexpr double kPairTolerance = 0.035;
/// No pair is limited to less than this load, which arcs of whole partitions could not meet.
constexpr double kMinPairLimit = 3;

/// The largest rise above the new mean after one failure that Tolerance::kRequired accepts.
constexpr double kRequiredFailoverTolerance = 0.13;

/// A card may exceed its target by the larger of a fraction and a number of partitions, and be
/// below it by twice as much.
constexpr double kPreferredFraction = 0.018;
constexpr double kPreferredPartitionCount = 2.5;
/// Tolerance::kRequired is this multiple of Tolerance::kPreferred.
constexpr double kRequiredToleranceFactor = 2.2;

double square_positive_part(double value) { return value > 0 ? value * value : 0; }

/// In units of Tolerance::kPreferred.
double compute_deviation(const TargetedValue& value) {
  // In a ring of few partitions, the tolerance shrinks to little more than the rounding error.
  const double max_excess = std::max(kPreferredFraction * value.target,
                                     std::clamp(value.target / 8, 0.75, kPreferredPartitionCount));
  return std::max(value.get_excess(), -value.get_excess() / 2) / max_excess;
}

}  // namespace

LoadModel::LoadModel(const CardSet& cards, std::span<const std::uint32_t> token_counts,
                     double total_load)
    : cards_(cards),
      token_counts_(token_counts.begin(), token_counts.end()),
      total_load_(total_load),
      loads_(cards.size()),
      pair_limits_(cards.size()),
      pair_loads_(std::size_t{cards.size()} * cards.size()) {
  for (CardIndex card = 0; card < cards.size(); ++card) {
    set_targets(card, 1, 1);
    CardLoad& load = loads_[card];
    load.owned.penalty_factor = 1 / load.owned.target;
    load.held.penalty_factor = 1 / load.held.target;
    load.token_count.penalty_factor = kTokenPenaltyFactor * load.owned.target /
                                      (load.token_count.target * load.token_count.target);

    const CardShare& share = cards[card];
    const double other_share = std::max(1 - share.owned_share, 1 / total_load);
    const double successor_share = std::max(share.successor_share, 1 / total_load);
    const double slack =
        std::min(kMinFailoverSlack + kFailoverSlackPerShare * share.owned_share, kMaxFailoverSlack);
    pair_limits_[card] =
        total_load * std::max((1 + slack) / other_share - 1,
                              share.owned_share / successor_share + kForcedFailoverSlack);
    has_dominant_domain_ = has_dominant_domain_ || share.is_in_dominant_domain;
  }
}

double LoadModel::account_arc(const ArcLoad& arc, double sign) {
  const auto [owner, replica] = arc.holders;
  const double load = sign * arc.load;
  double penalty_change = loads_[owner].owned.add_amount(load) +
                          loads_[owner].held.add_amount(load) +
                          loads_[replica].held.add_amount(load);
  penalty_change +=
      scales_.token_count * loads_[owner].token_count.add_amount(arc.has_token ? sign : 0);

  float& pair_load = pair_loads_[get_pair_index(arc.holders)];
  const double pair_excess = pair_load - get_pair_limit(arc.holders);
  pair_load += static_cast<float>(load);
  penalty_change += kPairPenaltyFactor * loads_[replica].owned.penalty_factor *
                    (square_positive_part(pair_excess + load) - square_positive_part(pair_excess));

  if (owner != arc.original_holders.owner) {
    moved_load_ += load;
    penalty_change += scales_.owner_movement * kOwnerMovePenalty * load;
  }
  for (const CardIndex holder : {owner, replica}) {
    if (holder != arc.original_holders.owner && holder != arc.original_holders.replica) {
      penalty_change += kReplicaMovePenalty * load;
    }
  }
  if (has_dominant_domain_ && !cards_[owner].is_in_dominant_domain &&
      !cards_[replica].is_in_dominant_domain) {
    penalty_change += kMinorDomainPairPenalty * load;
  }
  return penalty_change;
}

void LoadModel::set_join_progress(std::span<const CardIndex> joining_cards, double progress) {
  double joining_share = 0;
  for (const CardIndex card : joining_cards) {
    joining_share += cards_[card].owned_share;
  }
  const double other_scale =
      1 + (1 - progress) * joining_share / std::max(1 - joining_share, 1 / total_load_);
  for (CardIndex card = 0; card < cards_.size(); ++card) {
    set_targets(card, other_scale, 1);
  }
  for (const CardIndex card : joining_cards) {
    set_targets(card, progress, progress);
  }
}

double LoadModel::get_deviation(CardIndex card, Tolerance tolerance) const {
  return std::max(compute_deviation(loads_[card].owned), compute_deviation(loads_[card].held)) /
         (tolerance == Tolerance::kRequired ? kRequiredToleranceFactor : 1);
}

bool LoadModel::violates_owned_bound(CardIndex card) const {
  return compute_deviation(loads_[card].owned) > kRequiredToleranceFactor;
}

bool LoadModel::is_pair_overloaded(Holders holders, Tolerance tolerance) const {
  const TargetedValue& replica_load = loads_[holders.replica].owned;
  const double pair_load = pair_loads_[get_pair_index(holders)];
  const double excess = pair_load - get_pair_limit(holders);
  if (excess <= 0) {
    return false;
  }
  const double failover_ratio = (replica_load.value + pair_load) *
                                (1 - cards_[holders.owner].owned_share) / replica_load.target;
  return failover_ratio > 1 + kRequiredFailoverTolerance ||
         (tolerance == Tolerance::kPreferred && excess > kPairTolerance * replica_load.target);
}

void LoadModel::set_targets(CardIndex card, double load_scale, double token_scale) {
  loads_[card].owned.target = cards_[card].owned_share * total_load_ * load_scale;
  loads_[card].held.target = cards_[card].held_share * total_load_ * load_scale;
  loads_[card].token_count.target = token_counts_[card] * token_scale;
}

double LoadModel::get_pair_limit(Holders holders) const {
  return std::max(pair_limits_[holders.owner] * cards_[holders.replica].owned_share, kMinPairLimit);
}

}  // namespace flowring::ring_internal

#pragma once

#include <span>

#include "ring/placement.h"

namespace flowring {

/// How far the fullest card is above the mean, per unit of weight: 0.05 is 5%.
struct Imbalance {
  double owned = 0;
  /// Owned plus replicated.
  double held = 0;
};

/// Measures `placement`, whose holders must all be among `up_cards`.
Imbalance measure_imbalance(std::span<const RingCard> up_cards, const Placement& placement);

/// Returns the highest Imbalance::owned just after the replicas of any one card are promoted.
double measure_failover_imbalance(std::span<const RingCard> up_cards, const Placement& placement);

}  // namespace flowring

#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "ring/planner.h"

namespace flowring {

struct HotPartition {
  PartitionId partition = 0;
  double packet_rate = 0;
};

/// The measured traffic of one card.
struct CardTraffic {
  double packet_rate = 0;
  /// The load that one packet a second causes on this card, in any unit. Positive.
  double packet_cost = 1;
  /// Included in `packet_rate`. Each partition appears once.
  std::vector<HotPartition> hot_partitions = {};
};

/// Each card's records relative to its fair share by weight. An absent card has the factor 1.
using RecordFactors = std::map<CardId, double>;

struct LoadShift {
  std::vector<Token> tokens;
  RecordFactors record_factors;
};

/// Returns a ring that evens out the load of `cards`, or that evens out their records where the
/// load allows it. `traffic[i]` belongs to `cards[i]` and was measured under `current_tokens`.
///
/// In the result, no card owns or holds more than `max_record_excess` above the mean per unit of
/// weight, nor owns more than 15% above it after one failure, unless the current ring does. Returns
/// nothing if no such ring is substantially better. Pure and deterministic.
std::optional<LoadShift> plan_load_shift(std::span<const RingCard> cards,
                                         std::span<const CardTraffic> traffic,
                                         std::span<const Token> current_tokens,
                                         double max_record_excess, const PlannerOptions& options);

/// Plans a change of members like plan_tokens(), but keeps `record_factors` if the result stays
/// within the bounds of plan_load_shift(), so that the change moves no more than it must.
LoadShift plan_shifted_tokens(std::span<const RingCard> cards, const RecordFactors& record_factors,
                              std::span<const Token> current_tokens, double max_record_excess,
                              const PlannerOptions& options);

}  // namespace flowring

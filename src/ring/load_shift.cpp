#include "ring/load_shift.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "ring/balance.h"
#include "ring/card_set.h"
#include "ring/traffic_model.h"

namespace flowring {
namespace {

using HotPartitionOwners = std::map<PartitionId, CardId>;

constexpr double kMaxFailoverExcess = 0.145;
/// How far above its target plan_tokens() normally leaves a card.
constexpr double kPlannerTolerance = 0.02;
/// If a ring exceeds a bound, the next attempt uses this fraction of the allowed record excess.
constexpr std::array kAttemptScales{1.0, 0.75, 0.5, 0.25, 0.125, 0.0};
/// If a change of members exceeds a bound, each further attempt undoes this much more of the load
/// shift. That adds to its movement, and another random search often suffices.
constexpr double kShiftReductionStep = 0.015;
constexpr int kShiftedAttemptCount = 32;
/// See TrafficModel::compute_gain().
constexpr double kMinGain = 0.05;
/// Above this many tokens per virtual node, those of formerly hot partitions are removed.
constexpr std::size_t kMaxTokensPerVirtualNode = 3;

/// Checks rings against the record bounds.
class RecordBounds {
 public:
  RecordBounds(std::span<const RingCard> cards, double max_excess)
      : cards_(cards), max_excess_{max_excess, max_excess} {}

  /// Accepts any imbalance that `placement` already has, or that the separation of copies requires.
  void relax_bounds(const Placement& placement) {
    const Imbalance imbalance = measure_imbalance(cards_, placement);
    max_excess_ = {
        std::max(max_excess_.owned, imbalance.owned),
        std::max({max_excess_.held, imbalance.held, compute_separation_excess(placement)})};
    max_failover_excess_ =
        std::max(max_failover_excess_, measure_failover_imbalance(cards_, placement));
  }

  bool accepts_placement(const Placement& placement) const {
    const Imbalance imbalance = measure_imbalance(cards_, placement);
    return imbalance.owned <= max_excess_.owned && imbalance.held <= max_excess_.held &&
           measure_failover_imbalance(cards_, placement) <= max_failover_excess_;
  }

 private:
  /// Returns the Imbalance::held up to which a ring is on target, if some card's target is above
  /// the bound. Otherwise returns 0.
  double compute_separation_excess(const Placement& placement) const {
    const ring_internal::CardSet cards(cards_);
    const auto partition_count = static_cast<double>(placement.partitions.size());
    double excess = 0;
    for (ring_internal::CardIndex index = 0; index < cards.size(); ++index) {
      const ring_internal::CardShare& card = cards[index];
      const double fair_share = 2 * card.owned_share;
      if (card.held_share / fair_share - 1 > max_excess_.held) {
        const double share =
            std::min(card.held_share + kPlannerTolerance * fair_share, card.max_held_share);
        // compute_placement() rounds its limit up to whole partitions.
        excess = std::max(excess, (share + 1 / partition_count) / fair_share - 1);
      }
    }
    return excess;
  }

  std::span<const RingCard> cards_;
  Imbalance max_excess_;
  double max_failover_excess_ = kMaxFailoverExcess;
};

std::vector<RingCard> apply_record_factors(std::span<const RingCard> cards,
                                           const RecordFactors& factors) {
  std::vector<RingCard> scaled_cards(cards.begin(), cards.end());
  for (RingCard& card : scaled_cards) {
    const auto factor = factors.find(card.id);
    card.weight *= factor == factors.end() ? 1 : factor->second;
  }
  return scaled_cards;
}

/// Ends an arc at `position`, which changes no owner and no replica. Returns the arc's token.
Token& split_arc(std::vector<Token>& tokens, PartitionId position) {
  const auto next = std::partition_point(
      tokens.begin(), tokens.end(), [&](const Token& token) { return token.position < position; });
  if (next != tokens.end() && next->position == position) {
    return *next;
  }
  Token token = next != tokens.end() ? *next : tokens.front();
  token.position = position;
  return *tokens.insert(next, token);
}

/// Gives each hot partition that is on the wrong card a virtual node of its own.
void insert_hot_tokens(std::span<const RingCard> cards, const HotPartitionOwners& owners,
                       std::uint32_t partition_count, std::vector<Token>& tokens) {
  const Placement placement = compute_placement(cards, tokens, partition_count);
  const auto get_previous = [&](PartitionId partition) {
    return (partition + partition_count - 1) % partition_count;
  };
  const auto assign_partition = [&](PartitionId partition, CardId card_id) {
    split_arc(tokens, get_previous(partition));
    split_arc(tokens, partition) = {partition, card_id, false};
  };
  for (const auto& [partition, owner] : owners) {
    if (placement.partitions[partition].owner == owner) {
      continue;
    }
    assign_partition(partition, owner);
    // The new token would become the replica of the preceding arc. A token of that arc's present
    // replica, placed between them, prevents it.
    if (const PartitionId previous = get_previous(partition); !owners.contains(previous)) {
      assign_partition(previous, placement.partitions[get_previous(previous)].replica);
    }
  }
}

/// Bounds the token count over any number of shifts. The planner repairs the replicas that change.
std::vector<Token> remove_surplus_tokens(std::span<const Token> tokens, std::size_t max_count) {
  std::vector<Token> kept_tokens;
  for (std::size_t index = 0; index < tokens.size(); ++index) {
    if (tokens.size() <= max_count || index == 0 ||
        tokens[index].position != tokens[index - 1].position + 1) {
      kept_tokens.push_back(tokens[index]);
    }
  }
  return kept_tokens;
}

}  // namespace

std::optional<LoadShift> plan_load_shift(std::span<const RingCard> cards,
                                         std::span<const CardTraffic> traffic,
                                         std::span<const Token> current_tokens,
                                         double max_record_excess, const PlannerOptions& options) {
  const Placement current = compute_placement(cards, current_tokens, options.partition_count);
  RecordBounds bounds(cards, max_record_excess);
  bounds.relax_bounds(current);
  const ring_internal::TrafficModel measured(cards, traffic, current);
  ring_internal::TrafficModel planned = measured;
  planned.spread_hot_partitions();
  const std::vector<Token> base_tokens = remove_surplus_tokens(
      current_tokens, kMaxTokensPerVirtualNode * cards.size() *
                          std::max(options.virtual_node_count, kDefaultVirtualNodeCount));

  for (const double scale : kAttemptScales) {
    LoadShift shift;
    shift.record_factors = planned.compute_record_factors(
        1 + scale * std::max(max_record_excess - kPlannerTolerance, 0.0));
    shift.tokens =
        plan_tokens(apply_record_factors(cards, shift.record_factors), base_tokens, options);
    insert_hot_tokens(cards, planned.get_hot_partition_owners(), options.partition_count,
                      shift.tokens);
    const Placement placement = compute_placement(cards, shift.tokens, options.partition_count);
    if (bounds.accepts_placement(placement)) {
      return measured.compute_gain(planned, placement) >= kMinGain ? std::optional(std::move(shift))
                                                                   : std::nullopt;
    }
  }
  return std::nullopt;
}

LoadShift plan_shifted_tokens(std::span<const RingCard> cards, const RecordFactors& record_factors,
                              std::span<const Token> current_tokens, double max_record_excess,
                              const PlannerOptions& options) {
  const RecordBounds bounds(cards, max_record_excess);
  for (int attempt = 0; attempt < kShiftedAttemptCount && !record_factors.empty(); ++attempt) {
    LoadShift shift{{}, record_factors};
    for (auto& [card_id, factor] : shift.record_factors) {
      factor = std::lerp(factor, 1.0, attempt * kShiftReductionStep);
    }
    shift.tokens =
        plan_tokens(apply_record_factors(cards, shift.record_factors), current_tokens, options);
    if (bounds.accepts_placement(compute_placement(cards, shift.tokens, options.partition_count))) {
      return shift;
    }
  }
  return {plan_tokens(cards, current_tokens, options), {}};
}

}  // namespace flowring

#include "controller/placement/target_map.h"

#include <algorithm>
#include <tuple>

#include "ring/placement.h"

namespace flowring {
namespace {

/// Cards that exchange partitions can move only as many at a time as their limits exceed their
/// targets. So the limit follows `target_count`, within the promised bound if the target is.
std::uint32_t compute_gain_limit(double target_count, double fair_count) {
  constexpr double kMaxShareFactor = 1.1;
  constexpr double kMinTargetFactor = 1.015;
  constexpr double kPromisedShareFactor = 1.15;
  const double promised_count = kPromisedShareFactor * fair_count;
  return static_cast<std::uint32_t>(target_count > promised_count + 1
                                        ? kMaxShareFactor * target_count
                                        : std::clamp(kMinTargetFactor * target_count,
                                                     kMaxShareFactor * fair_count, promised_count));
}

}  // namespace

std::vector<Member> list_service_cards(const MemberTable& members) {
  std::vector<Member> cards;
  for (const Member& member : members.get_members()) {
    if (member.role == MemberRole::kServiceCard && members.find_card(member.card_id) == &member) {
      cards.push_back(member);
    }
  }
  return cards;
}

void TargetMap::update_targets(const MemberTable& members, const std::vector<Token>& tokens,
                               std::uint32_t partition_count) {
  std::vector<Member> service_cards = list_service_cards(members);
  if (!runs_.empty() && service_cards == service_cards_ && tokens == tokens_) {
    return;
  }
  const auto get_plan_inputs = [](const Member& card) {
    return std::tuple(card.node_id, card.state, card.weight, card.failure_domain);
  };
  if (tokens != tokens_ ||
      !std::ranges::equal(service_cards, service_cards_, {}, get_plan_inputs, get_plan_inputs)) {
    ++plan_generation_;
  }
  service_cards_ = std::move(service_cards);
  tokens_ = tokens;
  ++generation_;

  std::vector<RingCard> ring_cards;
  std::vector<CardId> down_card_ids;
  for (const Member& card : service_cards_) {
    ring_cards.push_back(make_ring_card(card));
    if (!card.is_available()) {
      down_card_ids.push_back(card.card_id);
    }
  }
  const auto get_node = [&](CardId card_id) {
    return card_id == kNoCard ? kNoNode : members.find_card(card_id)->node_id;
  };
  runs_.clear();
  for (const auto& [begin, end, cards] :
       compute_placement_runs(ring_cards, tokens, partition_count, down_card_ids)) {
    runs_.push_back({{begin, end}, get_node(cards.owner), get_node(cards.replica)});
  }
  update_gain_limits(partition_count);
}

/// A card above its target has partitions to lose, so it can wait for those moves.
void TargetMap::update_gain_limits(std::uint32_t partition_count) {
  gain_limits_.clear();
  for (const auto& [range, owner, replica] : runs_) {
    const std::uint32_t count = range.end - range.begin;
    gain_limits_[owner].owned_count += count;
    gain_limits_[owner].copy_count += count;
    gain_limits_[replica].copy_count += count;
  }
  double total_weight = 0;
  for (const Member& card : service_cards_) {
    total_weight += gain_limits_.contains(card.node_id) ? card.weight : 0;
  }
  for (const Member& card : service_cards_) {
    if (const auto entry = gain_limits_.find(card.node_id); entry != gain_limits_.end()) {
      const double fair_count = partition_count * card.weight / total_weight;
      GainLimits& limits = entry->second;
      limits = {
          std::max(limits.owned_count + 1, compute_gain_limit(limits.owned_count, fair_count)),
          std::max(limits.copy_count + 2, compute_gain_limit(limits.copy_count, 2 * fair_count))};
    }
  }
}

std::span<const TargetRun> TargetMap::get_runs(PartitionRange range) const {
  const auto first = std::partition_point(runs_.begin(), runs_.end(), [&](const TargetRun& run) {
    return run.range.end <= range.begin;
  });
  const auto last = std::partition_point(
      first, runs_.end(), [&](const TargetRun& run) { return run.range.begin < range.end; });
  return {first, last};
}

}  // namespace flowring

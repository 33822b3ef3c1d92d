// The promised 15% above the mean, over random histories of every change that moves partitions.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "cluster/settings.h"
#include "ring/load_shift.h"
#include "ring_scenario.h"

namespace flowring {
namespace {

constexpr double kPromisedImbalance = 0.15;
/// The limit on held partitions, and its rounding up to a whole partition at kMaxCardCount.
constexpr double kMaxHeldImbalance = 0.132;
constexpr std::uint32_t kMaxLoadShiftPercent = 14;
constexpr std::size_t kMinCardCount = 3;
constexpr std::size_t kMaxCardCount = 200;

/// Changes a ring through the same functions as RingManager and TargetMap.
class RingHistory {
 public:
  RingHistory(std::uint64_t seed, std::size_t card_count, double max_record_excess)
      : scenario_(seed, /*host_count=*/0), max_record_excess_(max_record_excess) {
    host_count_ = 1 + draw_index(std::min<std::size_t>(card_count, seed % 2 == 0 ? 3 : 25));
    add_cards(card_count);
    plan_ring();
  }

  /// Applies a random change, and checks the ring that results.
  void run_step() {
    const std::vector<RingCard>& cards = scenario_.cards;
    const RingCard card = draw_card();
    const auto is_card = [&](const RingCard& other) { return other.id == card.id; };
    const auto is_on_host = [&](const RingCard& other) { return other.host == card.host; };
    switch (draw_index(8)) {
      case 0:
        add_cards(std::min(1 + draw_index(cards.size() / 2), kMaxCardCount - cards.size()));
        break;
      case 1:
        remove_cards(is_card);
        break;
      case 2:
        remove_cards(is_on_host);
        break;
      case 3:  // A drain or a second death, from which the card returns.
        if (remove_cards(is_card)) {
          plan_ring();
          scenario_.cards.push_back(card);
        }
        break;
      case 4:
        add_cards(cards.size() < kMaxCardCount ? 1 : 0);
        break;
      default:
        shift_load();
        return;
    }
    plan_ring();
  }

  int get_shift_count() const { return shift_count_; }

 private:
  std::size_t draw_index(std::size_t count) { return scenario_.random() % count; }
  const RingCard& draw_card() { return scenario_.cards[draw_index(scenario_.cards.size())]; }

  /// The hosts get unequal numbers of cards.
  void add_cards(std::size_t count) {
    for (; count > 0; --count) {
      scenario_.add_card(std::to_string(draw_index(host_count_)));
    }
  }

  template <typename Predicate>
  bool remove_cards(const Predicate& is_removed) {
    std::vector<RingCard>& cards = scenario_.cards;
    return cards.size() - std::ranges::count_if(cards, is_removed) >= kMinCardCount &&
           std::erase_if(cards, is_removed) != 0;
  }

  void plan_ring() {
    apply_plan(plan_shifted_tokens(scenario_.cards, record_factors_, scenario_.tokens,
                                   max_record_excess_, scenario_.options));
  }

  /// Up to half of the cards are slow, and some have a hot partition.
  void shift_load() {
    std::map<CardId, CardTraffic> traffic_by_card;
    const std::size_t slow_divisor = 2 + draw_index(scenario_.cards.size());
    for (PartitionId id = 0; id < kPartitionCount; ++id) {
      CardTraffic& traffic = traffic_by_card[scenario_.placement.partitions[id].owner];
      const bool is_hot = draw_index(kPartitionCount / 4) == 0;
      const double packet_rate = is_hot ? 0.3 * kPartitionCount / scenario_.cards.size() : 1;
      traffic.packet_rate += packet_rate;
      if (is_hot) {
        traffic.hot_partitions.push_back({id, packet_rate});
      }
    }
    std::vector<CardTraffic> traffic;
    for (const RingCard& card : scenario_.cards) {
      traffic.push_back(traffic_by_card[card.id]);
      traffic.back().packet_cost = draw_index(slow_divisor) == 0 ? 1.2 + 0.1 * draw_index(9) : 1;
    }
    if (auto shift = plan_load_shift(scenario_.cards, traffic, scenario_.tokens, max_record_excess_,
                                     scenario_.options)) {
      ++shift_count_;
      apply_plan(std::move(*shift));
    }
  }

  void apply_plan(LoadShift plan) {
    scenario_.tokens = std::move(plan.tokens);
    record_factors_ = std::move(plan.record_factors);
    scenario_.placement = compute_placement(scenario_.cards, scenario_.tokens, kPartitionCount);
    check_bounds();
  }

  void check_bounds() {
    const std::vector<RingCard>& cards = scenario_.cards;
    const Imbalance imbalance = measure_imbalance(cards, scenario_.placement);
    EXPECT_LE(imbalance.owned, max_record_excess_);
    EXPECT_LE(imbalance.held, kMaxHeldImbalance);
    for (const CardId down_id : {scenario_.find_worst_failure(), draw_card().id}) {
      const Imbalance failure_imbalance = scenario_.measure_failure(down_id);
      EXPECT_LE(failure_imbalance.owned, kPromisedImbalance) << "down_id=" << down_id;
      EXPECT_LE(failure_imbalance.held, kMaxHeldImbalance) << "down_id=" << down_id;
    }
    const std::string down_host = draw_card().host;
    EXPECT_LE(scenario_.measure_host_failure(down_host).held, kMaxHeldImbalance)
        << "down_host=" << down_host;
  }

  RingScenario scenario_;
  double max_record_excess_;
  std::size_t host_count_ = 0;
  RecordFactors record_factors_;
  int shift_count_ = 0;
};

class BalanceHistoryTest : public testing::TestWithParam<std::size_t> {};

INSTANTIATE_TEST_SUITE_P(CardCounts, BalanceHistoryTest, testing::Values(3, 5, 12, 48, 200),
                         testing::PrintToStringParamName());

TEST_P(BalanceHistoryTest, BoundsHoldAfterEveryChange) {
  const std::uint64_t seed_count = 4 + 48 / GetParam();
  const std::uint64_t first_seed = GTEST_FLAG_GET(random_seed) * seed_count;
  int shift_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const std::uint32_t percent =
        seed / 2 % 2 == 0 ? Settings{}.max_load_shift_percent : kMaxLoadShiftPercent;
    RingHistory history(seed, GetParam(), percent / 100.0);
    for (int step = 0; step < (GetParam() < 48 ? 12 : 5); ++step) {
      SCOPED_TRACE(fmt::format("seed={} step={}", seed, step));
      history.run_step();
    }
    shift_count += history.get_shift_count();
  }
  EXPECT_GT(shift_count, 0);
}

// Of hosts with 1, 3 and 2 cards, one fails. The last vacant replicas then belong to the only
// card with spare capacity, which cannot be its own replica.
TEST(HostFailureBalanceTest, HeldBoundHoldsWhenEverySubstituteIsFull) {
  RingHistory history(/*seed=*/220, /*card_count=*/5, /*max_record_excess=*/0.09);
  for (int step = 0; step < 12; ++step) {
    history.run_step();
  }
}

}  // namespace
}  // namespace flowring

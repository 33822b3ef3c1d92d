// Host separation, balance and movement on hosts of unequal sizes.

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "cluster/member.h"
#include "ring_scenario.h"

namespace flowring {
namespace {

constexpr double kPromisedImbalance = 0.15;
/// The promise counts records, whose number varies between partitions.
constexpr double kSamplingMargin = 0.015;

std::map<std::string, int> count_cards_by_host(const std::vector<RingCard>& cards) {
  std::map<std::string, int> counts;
  for (const RingCard& card : cards) {
    ++counts[card.host];
  }
  return counts;
}

void add_host_cards(RingScenario& scenario, std::uint64_t host_index, std::uint64_t card_count) {
  for (; card_count > 0; --card_count) {
    scenario.add_card(std::to_string(host_index));
  }
}

/// Checks the bound on held load, and that copies share a host only as far as it requires.
void check_copies(const std::vector<RingCard>& up_cards, const Placement& placement) {
  const double held_imbalance = measure_imbalance(up_cards, placement).held;
  EXPECT_LE(held_imbalance, kPromisedImbalance - kSamplingMargin);
  EXPECT_LE(1 + held_imbalance, kRecordLimitHeadroom);
  double other_share = 1;
  for (const auto& [host, count] : count_cards_by_host(up_cards)) {
    other_share = std::min(other_share, 1 - count / static_cast<double>(up_cards.size()));
  }
  if (2 * other_share * 1.13 >= 1) {
    EXPECT_EQ(placement.same_host_partition_count, 0);
  } else {
    EXPECT_LE(placement.same_host_partition_count, (1 - 2 * other_share * 1.13) * kPartitionCount);
  }
}

void check_failure(const RingScenario& scenario, CardId down_id) {
  SCOPED_TRACE(fmt::format("down_id={}", down_id));
  std::vector<RingCard> up_cards = scenario.cards;
  std::erase_if(up_cards, [&](const RingCard& card) { return card.id == down_id; });
  check_copies(up_cards,
               compute_placement(scenario.cards, scenario.tokens, kPartitionCount, {&down_id, 1}));
}

class HostSizeTest : public testing::TestWithParam<std::vector<int>> {
 protected:
  HostSizeTest() {
    for (std::size_t index = 0; index < GetParam().size(); ++index) {
      add_host_cards(scenario_, index, GetParam()[index]);
    }
    scenario_.plan_ring();
  }

  RingScenario scenario_{/*seed=*/1, /*host_count=*/0};
};

INSTANTIATE_TEST_SUITE_P(, HostSizeTest,
                         testing::Values(std::vector{5, 4}, std::vector{5, 5}, std::vector{9, 7},
                                         std::vector{9, 8}, std::vector{4, 4}, std::vector{4, 3},
                                         std::vector{22, 17}, std::vector{12, 1},
                                         std::vector{2, 2, 1}, std::vector{5, 2, 2},
                                         std::vector{3, 2, 2}, std::vector{4, 2, 1}));

TEST_P(HostSizeTest, CopiesShareAHostOnlyWhereTheBoundRequiresIt) {
  check_copies(scenario_.cards, scenario_.placement);
}

TEST_P(HostSizeTest, RepairSharesAHostOnlyWhereTheBoundRequiresIt) {
  for (const RingCard& card : scenario_.cards) {
    check_failure(scenario_, card.id);
  }
}

/// Plans the ring after `added_count` cards have joined, or after a removal if it is 0.
void plan_and_check(RingScenario& scenario, std::uint64_t added_count) {
  SCOPED_TRACE(
      fmt::format("cards={} added_count={}", count_cards_by_host(scenario.cards), added_count));
  const PlanResult result = scenario.plan_ring();
  EXPECT_LE(result.imbalance.owned, 0.05);
  check_copies(scenario.cards, scenario.placement);
  const CardId down_id = scenario.find_worst_failure();
  check_failure(scenario, down_id);
  EXPECT_LE(scenario.measure_failure(down_id).owned, kPromisedImbalance);
  if (added_count != 0) {
    const double share =
        static_cast<double>(added_count) / static_cast<double>(scenario.cards.size());
    EXPECT_LE(result.movement.owner_fraction / share, 1.2);
  }
}

class HostHistoryTest : public testing::TestWithParam<std::uint32_t> {};

INSTANTIATE_TEST_SUITE_P(, HostHistoryTest, testing::Values(32, 128, 1024),
                         testing::PrintToStringParamName());

TEST_P(HostHistoryTest, CardAddedAfterAHostLeftMovesItsShare) {
  for (const int card_count : {12, 48}) {
    RingScenario scenario(1, 2, {.virtual_node_count = GetParam()});
    add_host_cards(scenario, 0, card_count);
    add_host_cards(scenario, 1, card_count);
    plan_and_check(scenario, 0);
    scenario.cards.resize(card_count);
    plan_and_check(scenario, 0);
    add_host_cards(scenario, 2, 1);
    plan_and_check(scenario, 1);
  }
}

TEST_P(HostHistoryTest, BoundsHoldWhileRandomHostsJoinAndLeave) {
  for (std::uint32_t seed = 0; seed < 2 + 1024 / GetParam(); ++seed) {
    RingScenario scenario(seed, 0, {.virtual_node_count = GetParam()});
    add_host_cards(scenario, 0, 3 + scenario.random() % 10);
    scenario.plan_ring();
    for (int step = 0; step < 16; ++step) {
      SCOPED_TRACE(fmt::format("seed={} step={}", seed, step));
      const bool is_whole_host = scenario.random() % 2 == 0;
      const RingCard selected = scenario.cards[scenario.random() % scenario.cards.size()];
      std::vector<RingCard> remaining_cards = scenario.cards;
      std::erase_if(remaining_cards, [&](const RingCard& card) {
        return is_whole_host ? card.host == selected.host : card.id == selected.id;
      });
      std::uint64_t added_count = 0;
      if (scenario.random() % 2 == 0 && remaining_cards.size() >= 3) {
        scenario.cards = remaining_cards;
      } else {
        added_count = is_whole_host ? 1 + scenario.random() % 12 : 1;
        add_host_cards(scenario, scenario.random() % 4, added_count);
      }
      plan_and_check(scenario, added_count);
    }
  }
}

}  // namespace
}  // namespace flowring

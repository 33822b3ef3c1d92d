#include "ring/planner.h"

#include <cmath>
#include <limits>
#include <set>

#include <gmock/gmock.h>

#include "ring_scenario.h"

namespace flowring {
namespace {

constexpr double kPromisedImbalance = 0.15;

double get_imbalance_limit(const RingScenario& scenario) {
  return scenario.cards.size() <= 48 ? 0.05 : 0.10;
}

/// Returns the weight of the heaviest host as a fraction of the total.
double get_max_host_share(const RingScenario& scenario) {
  std::map<std::string, double> weights;
  double total_weight = 0;
  double max_weight = 0;
  for (const RingCard& card : scenario.cards) {
    total_weight += card.weight;
    max_weight = std::max(max_weight, weights[card.host] += card.weight);
  }
  return max_weight / total_weight;
}

/// Plans the ring, and checks balance and host separation.
PlanResult plan_and_check(RingScenario& scenario) {
  SCOPED_TRACE(testing::Message() << "card_count=" << scenario.cards.size());
  const PlanResult result = scenario.plan_ring();
  const double limit = get_imbalance_limit(scenario);
  const double host_share = get_max_host_share(scenario);
  EXPECT_LE(result.imbalance.owned, limit);
  if (host_share < 0.5575) {
    const double separation_overload = std::max(0.5 / (1 - host_share) - 1, 0.0);
    EXPECT_LE(result.imbalance.held, std::min(limit + separation_overload, kPromisedImbalance));
    EXPECT_EQ(scenario.placement.same_host_partition_count, 0);
  } else {
    EXPECT_LE(result.imbalance.held, host_share == 1 ? limit : 0.131);
    EXPECT_NEAR(scenario.placement.same_host_partition_count / double{kPartitionCount},
                1 - 2 * 1.13 * (1 - host_share), 0.001);
  }
  return result;
}

void expect_bounded_failure(const RingScenario& scenario) {
  const Imbalance imbalance = scenario.measure_failure(scenario.find_worst_failure());
  EXPECT_LE(imbalance.owned, kPromisedImbalance) << "card_count=" << scenario.cards.size();
  EXPECT_LE(imbalance.held, kPromisedImbalance) << "card_count=" << scenario.cards.size();
}

/// Adds or removes one card, and checks every bound.
void change_one_card(RingScenario& scenario, bool is_add) {
  is_add ? scenario.add_cards(1) : scenario.remove_cards(1);
  const auto card_count = static_cast<double>(scenario.cards.size() + (is_add ? 0 : 1));
  const double moved_shares = plan_and_check(scenario).movement.owner_fraction * card_count;
  EXPECT_NEAR(moved_shares, 1, is_add ? 0.1 : 0.2) << "card_count=" << scenario.cards.size();
  expect_bounded_failure(scenario);
}

class HostCountTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  RingScenario scenario_{/*seed=*/GetParam(), /*host_count=*/GetParam()};
};

INSTANTIATE_TEST_SUITE_P(, HostCountTest, testing::Values(1, 2, 3, 8, 125),
                         testing::PrintToStringParamName());

TEST_P(HostCountTest, NewRingIsBalancedAtEverySize) {
  scenario_.add_cards(3);
  while (scenario_.cards.size() <= 1000) {
    scenario_.tokens.clear();
    plan_and_check(scenario_);
    expect_bounded_failure(scenario_);
    scenario_.add_cards(scenario_.cards.size() < 50 ? 1 : 190);
  }
}

TEST(PlannerTest, CardsOfANewChassisHaveFewNeighbours) {
  RingScenario scenario(/*seed=*/1, /*host_count=*/1);
  scenario.add_cards(48);
  scenario.plan_ring();
  std::set<std::pair<CardId, CardId>> pairs;
  for (const auto& [owner, replica] : scenario.placement.partitions) {
    pairs.insert(std::minmax(owner, replica));
  }
  EXPECT_LE(pairs.size(), 48 * 17 / 2);
}

TEST_P(HostCountTest, BoundsHoldWhileGrowingAndShrinking) {
  scenario_.add_cards(3);
  plan_and_check(scenario_);
  while (scenario_.cards.size() < 64) {
    change_one_card(scenario_, /*is_add=*/true);
  }
  while (scenario_.cards.size() > 3) {
    change_one_card(scenario_, /*is_add=*/scenario_.random() % 4 == 0);
  }
}

TEST_P(HostCountTest, BoundsHoldUnderChurnAtAThousandCards) {
  scenario_.add_cards(990);
  plan_and_check(scenario_);
  for (int step = 0; step < 15; ++step) {
    change_one_card(scenario_, /*is_add=*/step % 3 != 0);
  }
}

TEST_P(HostCountTest, ManyCardsJoinAndLeaveInOnePlan) {
  for (const auto& [removed_count, added_count] :
       {std::pair{0, 4}, {0, 4}, {1, 1}, {0, 40}, {8, 0}, {10, 12}, {0, 158}, {194, 0}, {6, 6}}) {
    const auto previous_count = static_cast<double>(scenario_.cards.size());
    scenario_.remove_cards(removed_count);
    scenario_.add_cards(added_count);
    const double max_fraction = removed_count / std::max(previous_count, 1.0) +
                                added_count / static_cast<double>(scenario_.cards.size());
    EXPECT_LE(plan_and_check(scenario_).movement.owner_fraction, 1.1 * max_fraction);
    expect_bounded_failure(scenario_);
  }
}

TEST_P(HostCountTest, TooFewVirtualNodesAreIncreased) {
  for (const std::uint32_t virtual_node_count : {1, 4}) {
    RingScenario scenario(virtual_node_count, GetParam(),
                          {.virtual_node_count = virtual_node_count});
    scenario.add_cards(2);
    for (int step = 0; step < 60; ++step) {
      step % 5 == 4 ? scenario.remove_cards(1) : scenario.add_cards(1);
      plan_and_check(scenario);
      expect_bounded_failure(scenario);
    }
  }
}

TEST_P(HostCountTest, LoadFollowsFractionalWeights) {
  scenario_.add_cards(12);
  for (int step = 0; step < 20; ++step) {
    scenario_.add_cards(1);
    scenario_.cards[scenario_.random() % scenario_.cards.size()].weight =
        0.25 + static_cast<double>(scenario_.random() % 300) / 100;
    plan_and_check(scenario_);
    expect_bounded_failure(scenario_);
  }
}

TEST_P(HostCountTest, WeightChangeMovesLittleMoreThanTheChange) {
  scenario_.add_cards(24);
  scenario_.plan_ring();
  double moved_fraction = 0;
  for (int step = 0; step < 10; ++step) {
    scenario_.cards[0].weight -= 0.03;
    scenario_.cards[2].weight += 0.03;
    moved_fraction += plan_and_check(scenario_).movement.owner_fraction;
  }
  EXPECT_NEAR(moved_fraction / (0.3 / 24), 1.2, 0.4);
}

TEST_P(HostCountTest, UnchangedInputMovesNothing) {
  scenario_.add_cards(24);
  scenario_.plan_ring();
  EXPECT_EQ(plan_tokens(scenario_.cards, scenario_.tokens), scenario_.tokens);
}

TEST(PlannerTest, HostsJoinAndLeaveOneCardAtATime) {
  RingScenario scenario(1, 1);
  scenario.add_cards(8);
  scenario.plan_ring();
  for (int step = 0; step < 16; ++step) {
    scenario.add_card(step < 8 ? "second" : "third");
    const double moved_fraction = plan_and_check(scenario).movement.owner_fraction;
    EXPECT_NEAR(moved_fraction * static_cast<double>(scenario.cards.size()), 1, 0.1);
    expect_bounded_failure(scenario);
  }
  while (scenario.cards.size() > 3) {
    scenario.cards.erase(scenario.cards.begin());
    plan_and_check(scenario);
    expect_bounded_failure(scenario);
  }
}

TEST(PlannerTest, CardsHaveTheConfiguredVirtualNodeCount) {
  for (const std::uint32_t count : {16, 32, 100}) {
    RingScenario scenario(1, 1, {.virtual_node_count = count});
    scenario.add_cards(10);
    scenario.plan_ring();
    scenario.add_cards(1);
    scenario.plan_ring();
    std::map<CardId, int> token_counts;
    for (const Token& token : scenario.tokens) {
      ++token_counts[token.card_id];
    }
    for (const RingCard& card : scenario.cards) {
      EXPECT_NEAR(token_counts[card.id], count, 0.25 * count);
    }
  }
}

// The sampled search alone leaves card 3 with 7 partitions for a share of 5.33.
TEST(PlannerTest, OwnedLoadOfASmallRingEndsWithinTheRequiredTolerance) {
  const std::vector<RingCard> cards = {
      {0, "0", 1.5}, {2, "2", 2}, {3, "0", 1}, {4, "1", 1}, {5, "2", 0.5}};
  const std::vector<Token> current_tokens = {{1, 1},  {3, 5},  {5, 1},  {6, 0},  {9, 3},
                                             {11, 5}, {15, 3}, {16, 1}, {17, 5}, {22, 0},
                                             {25, 1}, {26, 0}, {28, 3}, {30, 1}, {31, 3}};
  const std::vector<Token> tokens = plan_tokens(cards, current_tokens, {.partition_count = 32});
  std::map<CardId, double> owned_counts;
  PartitionId previous_position = tokens.back().position - 32;
  for (const Token& token : tokens) {
    owned_counts[token.card_id] +=
        token.position - std::exchange(previous_position, token.position);
  }
  for (const RingCard& card : cards) {
    const double share = 32 * card.weight / 6;
    EXPECT_LE(owned_counts[card.id], share + std::max(0.275 * share, 1.65)) << "card " << card.id;
  }
}

TEST(PlannerTest, ResultIsIndependentOfCardOrder) {
  RingScenario scenario(1, 3);
  scenario.add_cards(9);
  scenario.plan_ring();
  scenario.add_cards(2);
  const std::vector<Token> expected = plan_tokens(scenario.cards, scenario.tokens);
  std::reverse(scenario.cards.begin(), scenario.cards.end());
  EXPECT_EQ(plan_tokens(scenario.cards, scenario.tokens), expected);
}

TEST(PlannerTest, RejectsInvalidInput) {
  const std::vector<RingCard> cards{{1, "a"}, {2, "b"}};
  const auto expect_rejection = [](const std::vector<RingCard>& ring_cards,
                                   const std::vector<Token>& tokens, const PlannerOptions& options,
                                   const char* message) {
    EXPECT_THAT([&] { plan_tokens(ring_cards, tokens, options); },
                testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(message)));
  };
  expect_rejection({{1, "a"}, {1, "b"}}, {}, {}, "id=1 is not unique");
  expect_rejection({{kNoCard, "a"}}, {}, {}, "reserved");
  for (const double weight : {0.0, -1.0, std::nan(""), std::numeric_limits<double>::infinity()}) {
    expect_rejection({{1, "a", weight}}, {}, {}, "weight=");
  }
  expect_rejection(cards, {{5, 1}, {5, 2}}, {}, "position=5");
  expect_rejection(cards, {{kPartitionCount, 1}}, {}, "position=65536");
  expect_rejection(cards, {}, {.partition_count = 1}, "partition_count=1");
}

}  // namespace
}  // namespace flowring

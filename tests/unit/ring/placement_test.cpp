#include "ring/placement.h"

#include <set>

#include <gmock/gmock.h>

#include "ring_scenario.h"

namespace flowring {
namespace {

using Partitions = std::vector<PartitionPlacement>;

class ExampleRingTest : public testing::Test {
 protected:
  Placement place_partitions(const std::vector<CardId>& down_ids = {}) const {
    return compute_placement(cards_, tokens_, 8, down_ids);
  }

  std::vector<RingCard> cards_{{1, "a"}, {2, "a"}, {3, "b"}, {4, "c"}};
  std::vector<Token> tokens_{{0, 1}, {2, 2}, {5, 3}, {6, 4}};
};

TEST_F(ExampleRingTest, ReplicaIsTheNextTokenOnAnotherHost) {
  EXPECT_EQ(place_partitions().partitions,
            (Partitions{{1, 3}, {2, 3}, {2, 3}, {3, 4}, {3, 4}, {3, 4}, {4, 1}, {1, 3}}));
  EXPECT_EQ(place_partitions().same_host_partition_count, 0);
}

TEST_F(ExampleRingTest, TokenCanAllowASameHostReplica) {
  tokens_[0].allows_same_domain_replica = true;
  EXPECT_EQ(place_partitions().partitions[7], (PartitionPlacement{1, 2}));
  EXPECT_EQ(place_partitions().same_host_partition_count, 2);
}

TEST_F(ExampleRingTest, MeasuresImbalanceAndMovement) {
  const Placement before = place_partitions();
  EXPECT_DOUBLE_EQ(measure_imbalance(cards_, before).owned, 0.5);
  EXPECT_DOUBLE_EQ(measure_imbalance(cards_, before).held, 0.75);
  tokens_[2].position = 4;
  EXPECT_DOUBLE_EQ(measure_movement(before, place_partitions()).owner_fraction, 0.125);
  EXPECT_DOUBLE_EQ(measure_movement(before, place_partitions()).copied_fraction, 0.125);
}

TEST_F(ExampleRingTest, AbsentCardHoldsNothing) {
  cards_.pop_back();
  for (const auto& [owner, replica] : place_partitions().partitions) {
    EXPECT_LE(std::max(owner, replica), 3);
    EXPECT_NE(owner, replica);
  }
}

/// Checks that `down_ids` leaves distinct holders that are up, and keeps every surviving copy,
/// except a replica that moves to a host without a copy of its partition, or off a card that
/// stays at its limit on held partitions. No such replica moves to its owner's host.
void check_placement(const RingScenario& scenario, const std::vector<CardId>& down_ids) {
  std::set<CardId> up_ids;
  std::map<CardId, std::string> hosts;
  for (const RingCard& card : scenario.cards) {
    up_ids.insert(card.id);
    hosts[card.id] = card.host;
  }
  for (const CardId id : down_ids) {
    up_ids.erase(id);
  }
  const Placement placement = compute_placement(scenario.cards, scenario.tokens,
                                                scenario.options.partition_count, down_ids);
  ASSERT_EQ(placement.partitions.size(), scenario.options.partition_count);
  const auto is_at_limit = [&](CardId id) {
    double up_weight = 0;
    for (const RingCard& card : scenario.cards) {
      up_weight += up_ids.contains(card.id) ? card.weight : 0;
    }
    const double share = std::ranges::find(scenario.cards, id, &RingCard::id)->weight / up_weight;
    const auto held_count = std::ranges::count_if(placement.partitions, [&](const auto& holders) {
      return holders.owner == id || holders.replica == id;
    });
    return static_cast<double>(held_count) >=
           kMaxHeldOverload * 2 * share * scenario.options.partition_count;
  };
  for (PartitionId partition = 0; partition < placement.partitions.size(); ++partition) {
    const auto [owner, replica] = placement.partitions[partition];
    const PartitionPlacement normal = scenario.placement.partitions[partition];
    ASSERT_TRUE(up_ids.empty() ? owner == kNoCard : up_ids.contains(owner));
    ASSERT_TRUE(up_ids.size() < 2 ? replica == kNoCard
                                  : up_ids.contains(replica) && replica != owner);
    ASSERT_TRUE(!up_ids.contains(normal.owner) || owner == normal.owner);
    if (up_ids.contains(normal.replica) &&
        normal.replica != (owner == normal.owner ? replica : owner)) {
      ASSERT_EQ(owner, normal.owner);
      ASSERT_NE(hosts[replica], hosts[owner]);
      ASSERT_TRUE(hosts[replica] != hosts[normal.replica] || is_at_limit(normal.replica));
    }
  }
}

TEST(PlacementTest, TinyRingsAreValidAfterAnyChange) {
  for (std::uint32_t seed = 0; seed < 1500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    RingScenario scenario(seed, 0,
                          {.partition_count = 2U << (seed % 8), .virtual_node_count = seed % 37});
    for (int step = 0; step < 8; ++step) {
      std::erase_if(scenario.cards, [&](const RingCard&) { return scenario.random() % 4 == 0; });
      for (std::uint64_t count = scenario.random() % 5; count > 0; --count) {
        const double weight = seed % 5 == 0 ? 0.1 + static_cast<double>(scenario.random() % 9) : 1;
        scenario.add_card(std::to_string(scenario.random() % (1 + seed % 3)), weight);
      }
      scenario.plan_ring();
      std::vector<CardId> down_ids;
      check_placement(scenario, down_ids);
      std::shuffle(scenario.cards.begin(), scenario.cards.end(), scenario.random);
      for (const RingCard& card : scenario.cards) {
        down_ids.push_back(card.id);
        check_placement(scenario, down_ids);
      }
    }
  }
}

TEST(PlacementTest, HostFailureKeepsHeldLoadWithinTheBound) {
  for (const std::uint32_t host_count : {2, 3, 6}) {
    RingScenario scenario(1, host_count);
    scenario.add_cards(48);
    scenario.plan_ring();
    std::vector<CardId> down_ids;
    std::vector<RingCard> up_cards;
    for (const RingCard& card : scenario.cards) {
      card.host == "0" ? down_ids.push_back(card.id) : up_cards.push_back(card);
    }
    check_placement(scenario, down_ids);
    const Placement placement =
        compute_placement(scenario.cards, scenario.tokens, kPartitionCount, down_ids);
    EXPECT_LE(measure_imbalance(up_cards, placement).held, 0.10);
    EXPECT_EQ(placement.same_host_partition_count, host_count == 2 ? kPartitionCount : 0);
  }
}

}  // namespace
}  // namespace flowring

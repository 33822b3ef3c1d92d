// The failure of a host that has most of the cards.

#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

using testing::UnorderedElementsAreArray;

/// Three hosts have a controller each. The parameter is the index of the large one; host1 leads.
class LargeHostTest : public ClusterFixture, public testing::WithParamInterface<CardId> {
 protected:
  void SetUp() override {
    host_count_ = 3;
    start_cluster(6, 3, 3);
    std::vector<CardId> added_ids;
    for (CardId index = 0; index < 10; ++index) {
      added_ids.push_back(2100 + 3 * index + GetParam());
      start_card(added_ids.back());
    }
    wait_until_balanced(added_ids);
    network_.run_for(2s);
    ASSERT_EQ(get_leader().get_address().host, "host1");
  }

  std::vector<CardId> list_cards(CardId host_index) const {
    std::vector<CardId> card_ids;
    for (const auto& [card_id, card] : cards_) {
      if (card_id % host_count_ == host_index) {
        card_ids.push_back(card_id);
      }
    }
    return card_ids;
  }

  void crash_large_host() {
    for (const CardId card_id : list_cards(GetParam())) {
      get_card(card_id).crash_process(false);
    }
    get_controller(kControllerId - 1 + GetParam()).crash_process(false);
  }

  /// Its controller keeps the store.
  void check_only_cut_host_is_suspected(CardId host_index) {
    const auto is_cut_off = [this, host = "host" + std::to_string(host_index)](NodeId node) {
      return network_.get_node(node).get_address().host == host;
    };
    network_.set_cut(
        [=](NodeId sender, NodeId receiver) { return is_cut_off(sender) != is_cut_off(receiver); });
    const auto has_wrong_suspicion = [&] {
      return std::ranges::any_of(list_suspected_cards(), [&](CardId card_id) {
        return card_id % host_count_ != host_index;
      });
    };
    EXPECT_FALSE(network_.run_until(has_wrong_suspicion, 5s));
    EXPECT_THAT(list_suspected_cards(), UnorderedElementsAreArray(list_cards(host_index)));
    const NodeId leader = get_state().get_leader();
    EXPECT_FALSE(network_.run_until([&] { return get_state().get_leader() != leader; }, 5s));
  }
};

TEST_P(LargeHostTest, crash_is_failed_over_within_max_hold) {
  crash_large_host();
  EXPECT_LT(measure_failover({GetParam(), GetParam() + 3}), Settings{}.max_hold);
  network_.run_for(3s);
  EXPECT_THAT(list_suspected_cards(), UnorderedElementsAreArray(list_cards(GetParam())));
  EXPECT_EQ(get_status().degraded_partition_count, 0);
  EXPECT_EQ(get_status().lost_partition_count, 0);
}

TEST_P(LargeHostTest, drained_cards_that_are_switched_off_block_nothing) {
  const std::vector<CardId> card_ids = list_cards(GetParam());
  ASSERT_EQ(
      run_command(RemoveCardsCommand{card_ids, "", RemoveCardsCommand::Mode::kDrain}).error_message,
      "");
  for (const CardId card_id : card_ids) {
    get_card(card_id).crash_process(false);
  }
  get_leader().crash_process(false);
  get_card(3).set_paused(true);
  EXPECT_LT(measure_failover({3}), Settings{}.max_hold);
  EXPECT_EQ(run_command(SetSettingsCommand{{{"max_hold_ms", "1100"}}}).error_message, "");
}

TEST_P(LargeHostTest, cut_of_a_follower_host_causes_no_contest_for_the_leadership) {
  check_only_cut_host_is_suspected(2);
}

INSTANTIATE_TEST_SUITE_P(Hosts, LargeHostTest, testing::Values(1, 2));

class IdleLargeHostTest : public LargeHostTest {
 protected:
  IdleLargeHostTest() { has_traffic_ = false; }
};

TEST_P(IdleLargeHostTest, crash_is_detected_by_heartbeats) {
  crash_large_host();
  network_.run_for(3s);
  EXPECT_THAT(list_suspected_cards(), UnorderedElementsAreArray(list_cards(GetParam())));
}

INSTANTIATE_TEST_SUITE_P(Hosts, IdleLargeHostTest, testing::Values(1, 2));

class SmallLeaderHostTest : public LargeHostTest {};

TEST_P(SmallLeaderHostTest, leader_that_is_cut_off_suspects_no_other_host) {
  check_only_cut_host_is_suspected(1);
}

INSTANTIATE_TEST_SUITE_P(Hosts, SmallLeaderHostTest, testing::Values(2));

}  // namespace
}  // namespace flowring::test

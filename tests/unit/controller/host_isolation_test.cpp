#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

class HostIsolationTest : public ClusterFixture, public testing::WithParamInterface<std::uint32_t> {
 protected:
  void SetUp() override {
    host_count_ = GetParam();
    start_cluster(4 * host_count_, host_count_, 3);
    network_.run_for(2s);
  }

  /// The leader keeps its store.
  void check_cut_of_leader_host(bool cuts_outbound, bool cuts_inbound) {
    const auto is_cut_off = [&, host = get_leader().get_address().host](NodeId node) {
      return network_.get_node(node).get_address().host == host;
    };
    network_.set_cut([&](NodeId sender, NodeId receiver) {
      return is_cut_off(sender) != is_cut_off(receiver) &&
             (is_cut_off(sender) ? cuts_outbound : cuts_inbound);
    });
    const auto has_wrong_suspicion = [&] {
      return std::ranges::any_of(list_suspected_cards(), [&](CardId card_id) {
        return card_id < kControllerId && !is_cut_off(get_card(card_id).get_node_id());
      });
    };
    EXPECT_FALSE(network_.run_until(has_wrong_suspicion, 2s)) << get_leader().get_event_text();
    EXPECT_FALSE(is_cut_off(get_state().get_leader()));
    for (const auto& [card_id, card] : cards_) {
      EXPECT_EQ(get_state().find_card(card_id)->is_suspected, is_cut_off(card->get_node_id()))
          << card_id;
    }
    network_.set_cut({});
    wait_until_balanced();
  }
};

TEST_P(HostIsolationTest, leader_whose_relay_fails_suspects_no_other_host) {
  check_cut_of_leader_host(/*cuts_outbound=*/true, /*cuts_inbound=*/true);
}

TEST_P(HostIsolationTest, leader_whose_host_cannot_send_suspects_no_other_host) {
  check_cut_of_leader_host(/*cuts_outbound=*/true, /*cuts_inbound=*/false);
}

TEST_P(HostIsolationTest, leader_whose_host_cannot_receive_suspects_no_other_host) {
  check_cut_of_leader_host(/*cuts_outbound=*/false, /*cuts_inbound=*/true);
}

INSTANTIATE_TEST_SUITE_P(Hosts, HostIsolationTest, testing::Values(3, 4, 6));

/// The parameter says whether there is traffic. host1 leads.
class UnequalHostIsolationTest : public HostIsolationTest {
 protected:
  void SetUp() override {
    host_count_ = 3;
    has_traffic_ = GetParam() != 0;
    start_cluster(6, 3, 3);
    network_.run_for(2s);
    ASSERT_EQ(get_leader().get_address().host, "host1");
  }
};

TEST_P(UnequalHostIsolationTest, cut_off_leader_with_half_of_the_cards_suspects_no_other_host) {
  const std::vector<CardId> added_ids = {7, 10, 2101};
  for (const CardId card_id : added_ids) {
    start_card(card_id);
  }
  wait_until_balanced(added_ids);
  network_.run_for(2s);
  check_cut_of_leader_host(/*cuts_outbound=*/true, /*cuts_inbound=*/true);
}

TEST_P(UnequalHostIsolationTest, leader_with_most_cards_that_cannot_send_suspects_no_other_host) {
  const std::vector<CardId> added_ids = {7, 10, 13, 16, 2101};
  for (const CardId card_id : added_ids) {
    start_card(card_id);
  }
  wait_until_balanced(added_ids);
  network_.run_for(2s);
  network_.set_cut([&](NodeId sender, NodeId receiver) {
    return network_.get_node(sender).get_address().host == "host1" &&
           network_.get_node(receiver).get_address().host != "host1";
  });
  EXPECT_FALSE(network_.run_until([&] { return !list_suspected_cards().empty(); }, 3s))
      << get_leader().get_event_text();
}

TEST_P(UnequalHostIsolationTest, cut_off_leader_beside_a_drained_host_suspects_no_other_host) {
  ASSERT_EQ(
      run_command(RemoveCardsCommand{{}, "host0", RemoveCardsCommand::Mode::kDrain}).error_message,
      "");
  network_.run_for(2s);
  check_cut_of_leader_host(/*cuts_outbound=*/true, /*cuts_inbound=*/true);
}

INSTANTIATE_TEST_SUITE_P(Traffic, UnequalHostIsolationTest, testing::Values(0, 1));

}  // namespace
}  // namespace flowring::test

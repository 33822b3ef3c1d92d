// With two hosts, a controller cannot tell its own isolation from the other host's crash.

#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

using testing::IsEmpty;

/// Each host starts with 2 + 1 cards. host1 has the controller and the odd card ids.
class TwoHostQuorumTest : public ClusterFixture {
 protected:
  static constexpr CardId kAddedCardId = 2100;

  void SetUp() override {
    host_count_ = 2;
    has_traffic_ = false;
    start_cluster(4, 2);
    network_.run_for(2s);
  }

  void add_remote_card() {
    start_card(kAddedCardId);
    wait_until_balanced({kAddedCardId});
    network_.run_for(2s);
  }

  /// With three of the five service cards, the other host has both copies of some partitions.
  void add_remote_service_card() {
    start_card(6);
    wait_until_balanced({6});
    network_.run_for(2s);
  }

  void check_remote_backups() {
    for (const AssignmentRun& run : get_state().get_assignments().get_runs()) {
      const Member* holder = get_state().find_member(run.assignment.backup.holder);
      ASSERT_NE(holder, nullptr);
      EXPECT_EQ(holder->card_id % 2, 0);
    }
  }

  void disconnect_hosts() {
    network_.set_cut([this](NodeId sender, NodeId receiver) {
      return network_.get_node(sender).get_address().host !=
             network_.get_node(receiver).get_address().host;
    });
    network_.run_for(5s);
  }

  void crash_remote_host() {
    for (const auto& [card_id, card] : cards_) {
      if (card_id % 2 == 0) {
        card->crash_process(false);
      }
    }
    network_.run_for(5s);
  }

  void drain_cards(const std::vector<CardId>& card_ids) {
    ASSERT_EQ(run_command(RemoveCardsCommand{card_ids, "", RemoveCardsCommand::Mode::kDrain})
                  .error_message,
              "");
  }
};

// The controller's input is that of crash_of_the_larger_host_is_failed_over.
TEST_F(TwoHostQuorumTest, cut_off_smaller_host_fails_over_the_other_and_keeps_its_copies) {
  add_remote_card();
  disconnect_hosts();
  EXPECT_EQ(list_suspected_cards().size(), 4);
  check_remote_backups();
}

TEST_F(TwoHostQuorumTest, cut_off_host_without_every_partition_suspects_no_card) {
  add_remote_service_card();
  disconnect_hosts();
  EXPECT_THAT(list_suspected_cards(), IsEmpty());
}

TEST_F(TwoHostQuorumTest, remote_drain_gives_a_cut_off_host_no_quorum) {
  add_remote_service_card();
  add_remote_card();
  drain_cards({kAddedCardId, kInterfaceCardId + 1});
  disconnect_hosts();
  EXPECT_THAT(list_suspected_cards(), IsEmpty());
}

TEST_F(TwoHostQuorumTest, drained_larger_host_may_be_switched_off) {
  start_card(5);
  start_card(kAddedCardId + 2);
  wait_until_balanced({5, kAddedCardId + 2});
  add_remote_card();
  drain_cards({2, 4, kInterfaceCardId + 1, kAddedCardId, kAddedCardId + 2});
  crash_remote_host();
  EXPECT_EQ(list_suspected_cards().size(), 5);
}

TEST_F(TwoHostQuorumTest, crash_of_an_equal_host_is_failed_over) {
  crash_remote_host();
  EXPECT_EQ(list_suspected_cards().size(), 3);
}

TEST_F(TwoHostQuorumTest, crash_of_the_larger_host_is_failed_over) {
  add_remote_card();
  crash_remote_host();
  EXPECT_EQ(list_suspected_cards().size(), 4);
}

TEST_F(TwoHostQuorumTest, backups_are_part_of_a_snapshot) {
  crash_remote_host();
  check_remote_backups();
  ClusterState state;
  state.apply_snapshot(get_state().serialize_snapshot());
  for (const AssignmentRun& run : get_state().get_assignments().get_runs()) {
    EXPECT_EQ(state.get_assignment(run.range.end - 1), run.assignment);
  }
}

TEST_F(TwoHostQuorumTest, backups_block_no_removal_of_a_suspected_card) {
  start_card(5);
  start_card(6);
  wait_until_balanced({5, 6});
  crash_remote_host();
  check_remote_backups();
  EXPECT_EQ(run_command(RemoveCardsCommand{{2}, ""}).error_message, "");
  EXPECT_EQ(get_state().find_card(2), nullptr);
}

}  // namespace
}  // namespace flowring::test

// Members of several releases, which differ here only in the protocol versions that they state.

#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using Outcome = AdminResult::Outcome;

constexpr ProtocolRange kOldRelease{1, 1};
constexpr ProtocolRange kNewRelease{1, 2};
constexpr ProtocolRange kLaterRelease{2, 3};

class UpgradeTest : public ClusterFixture {
 protected:
  UpgradeTest() {
    protocols_ = kOldRelease;
    fill_card_statistics_ = [this](CardId card_id, CardStatistics& statistics) {
      if (card_id == kInterfaceCardId) {
        statistics.clients = clients_;
      }
    };
    start_cluster(3, 1);
  }

  void restart_processes(ProtocolRange protocols, const std::vector<CardId>& ids) {
    protocols_ = protocols;
    for (const CardId id : ids) {
      if (id == kControllerId) {
        get_controller().crash_process(true);
        start_controller();
      } else {
        get_card(id).crash_process(true);
        start_card(id);
      }
      network_.run_for(3s);
    }
  }

  void restart_all_processes(ProtocolRange protocols) {
    restart_processes(protocols, {kControllerId, 1, 2, 3, kInterfaceCardId});
  }

  void stop_and_start_cluster(ProtocolRange protocols) {
    crash_all_processes();
    ++config_.start_generation;
    protocols_ = protocols;
    start_cluster(3, 1);
  }

  std::string get_finalization_error() {
    return run_command(FinalizeUpgradeCommand{}).error_message;
  }

  std::vector<ClientIdentity> clients_;
};

TEST_F(UpgradeTest, version_changes_only_at_the_finalization) {
  restart_all_processes(kNewRelease);
  restart_all_processes(kOldRelease);
  restart_all_processes(kNewRelease);
  EXPECT_EQ(get_state().get_protocol_version(), 1);
  const RingVersion old_ring_version = get_state().get_version();

  EXPECT_EQ(run_command(FinalizeUpgradeCommand{}).outcome, Outcome::kSuccess);
  const RingVersion new_ring_version = get_state().get_version();
  EXPECT_THAT(get_controller().get_event_text(), HasSubstr("protocol version 2 is active"));
  restart_processes(kNewRelease, {1});  // It starts from a snapshot.
  for (const auto& [card_id, card] : cards_) {
    EXPECT_EQ(card->get_state().get_protocol_version(), 2);
    EXPECT_EQ(card->get_state().get_protocol_version_at(old_ring_version), 1);
    EXPECT_EQ(card->get_state().get_protocol_version_at(new_ring_version), 2);
  }
  EXPECT_EQ(run_command(FinalizeUpgradeCommand{}).outcome, Outcome::kSuccess);
}

TEST_F(UpgradeTest, finalization_names_each_member_that_is_too_old) {
  EXPECT_EQ(get_finalization_error(), "");  // No member has a later version.
  EXPECT_THAT(run_command(FinalizeUpgradeCommand{2}).error_message, HasSubstr("controller 3001"));
  restart_processes(kNewRelease, {kControllerId, 1, kInterfaceCardId});
  get_card(2).set_paused(true);
  get_card(3).crash_process(true);
  network_.run_for(3s);
  EXPECT_THAT(get_finalization_error(),
              AllOf(HasSubstr("service card 2 with pid=2 on host host0 (unreachable)"),
                    HasSubstr("service card 3"), Not(HasSubstr("service card 1"))));
  EXPECT_EQ(get_state().get_protocol_version(), 1);
}

TEST_F(UpgradeTest, finalization_waits_for_the_clients_that_connected_before_it) {
  restart_all_processes(kNewRelease);
  clients_ = {{kOldRelease, 77, FixedString<64>("edge1"), FixedString<32>("probe")}};
  EXPECT_THAT(get_finalization_error(), HasSubstr("client probe with pid=77 on host edge1"));
  clients_.clear();
  EXPECT_EQ(get_finalization_error(), "");
  EXPECT_EQ(get_state().get_protocol_version(), 2);
}

TEST_F(UpgradeTest, old_card_either_prevents_the_finalization_or_is_refused) {
  restart_all_processes(kNewRelease);
  protocols_ = kOldRelease;
  // Each card asks to join at another moment of the command, also that of its entry.
  for (CardId id = 10; get_state().get_protocol_version() == 1; ++id) {
    const AdminCommandId command = get_controller().submit_command(FinalizeUpgradeCommand{});
    network_.run_for((id - 10) * 2ms);
    FakeCard& card = start_card(kInterfaceCardId + id);
    const bool is_finalized =
        wait_for_result(get_controller(), command).outcome == Outcome::kSuccess;
    network_.run_for(1s);
    ASSERT_EQ(get_state().find_member(card.get_node_id()) == nullptr, is_finalized);
    if (is_finalized) {
      EXPECT_THAT(card.get_agent().get_removal_reason(), HasSubstr("has protocol version 2"));
    } else {
      run_command(RemoveCardsCommand{{kInterfaceCardId + id}, ""});
      card.crash_process(true);
    }
  }
}

TEST_F(UpgradeTest, old_controller_exits_after_the_finalization) {
  restart_all_processes(kNewRelease);
  run_command(FinalizeUpgradeCommand{});
  EXPECT_THROW(restart_processes(kOldRelease, {kControllerId}), UnsupportedProtocolError);
}

TEST_F(UpgradeTest, release_cannot_be_skipped_while_the_cluster_runs) {
  restart_processes(kLaterRelease, {1});
  EXPECT_THAT(get_card(1).get_agent().get_removal_reason(), HasSubstr("each release in between"));
  restart_processes(kLaterRelease, {kControllerId});
  EXPECT_FALSE(get_controller().get_controller().is_leader());
  EXPECT_THAT(get_controller().get_event_text(), HasSubstr("each release in between"));
}

TEST_F(UpgradeTest, start_keeps_the_version_while_the_release_supports_it) {
  stop_and_start_cluster(kNewRelease);
  EXPECT_EQ(get_state().get_protocol_version(), 1);
  stop_and_start_cluster(kOldRelease);
  stop_and_start_cluster(kLaterRelease);
  EXPECT_EQ(get_state().get_protocol_version(), 2);
}

TEST_F(UpgradeTest, new_cluster_has_the_newest_version_and_refuses_old_cards_before_its_start) {
  crash_all_processes();
  store_ = {};
  protocols_ = kNewRelease;
  start_controller();
  protocols_ = kOldRelease;
  start_card(1);
  network_.run_for(5s);
  EXPECT_THAT(get_card(1).get_agent().get_removal_reason(), HasSubstr("has protocol version 2"));
  get_card(1).crash_process(true);
  protocols_ = kNewRelease;
  for (const CardId card_id : {1, 2, 3}) {
    start_card(card_id);
  }
  wait_until_balanced({1, 2, 3});
  EXPECT_EQ(get_state().get_protocol_version(), 2);
}

}  // namespace
}  // namespace flowring::test

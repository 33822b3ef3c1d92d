// Commands that are repeated at another leader, or delayed.

#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

using Outcome = AdminResult::Outcome;
using testing::HasSubstr;

class CommandOrderTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster(5, 2, 3);
    network_.run_for(2s);
  }

  FencingToken issue_token(std::uint64_t issuer = 1000) {
    return {issuer, ++last_sequence_, get_state().get_version()};
  }

  SetSettingsCommand make_hold_command(int max_hold_ms, std::uint64_t issuer = 1000) {
    return {.values = {{"max_hold_ms", std::to_string(max_hold_ms)}}, .token = issue_token(issuer)};
  }

 private:
  std::uint64_t last_sequence_ = 0;
};

TEST_F(CommandOrderTest, command_repeated_at_a_new_leader_succeeds_and_changes_nothing) {
  const std::vector<AdminCommand> commands{
      LoadPolicyCommand{.text = "first", .token = issue_token()}, make_hold_command(1100),
      SetWeightCommand{1, 1.5, issue_token()},
      RemoveCardsCommand{{5}, "", RemoveCardsCommand::Mode::kRemove, issue_token()}};
  for (const AdminCommand& command : commands) {
    ASSERT_EQ(run_command(command).outcome, Outcome::kSuccess);
  }
  run_command(LoadPolicyCommand{"second"});
  run_command(make_hold_command(1200));
  run_command(SetWeightCommand{1, 1});
  get_leader().crash_process(false);
  for (const AdminCommand& command : commands) {
    EXPECT_EQ(run_command(command).outcome, Outcome::kSuccess);
  }
  EXPECT_EQ(*get_state().get_latest_policy().text, "second");
  EXPECT_EQ(get_state().get_settings().max_hold, 1200ms);
  EXPECT_EQ(get_state().find_card(1)->weight, 1);
}

TEST_F(CommandOrderTest, load_that_is_replaced_before_its_activation_fails) {
  const LoadPolicyCommand load{.text = "first", .token = issue_token()};
  const auto set_sweeps_finished = [&](bool is_finished) {
    for (const auto& [card_id, card] : cards_) {
      card->set_sweep_finished(is_finished);
    }
  };
  set_sweeps_finished(false);
  get_leader().submit_command(load);
  ASSERT_TRUE(network_.run_until([&] { return get_state().get_staged_policy().version != 0; }, 1s));
  get_leader().crash_process(false);
  network_.run_for(2s);
  get_leader().submit_command(LoadPolicyCommand{"second"});
  network_.run_for(200ms);
  set_sweeps_finished(true);
  network_.run_for(1s);
  EXPECT_THAT(run_command(load).error_message, HasSubstr("before it became active"));
  EXPECT_EQ(*get_state().get_active_policy().text, "second");
}

TEST_F(CommandOrderTest, repeated_drain_waits_for_the_move) {
  const RemoveCardsCommand drain{{5}, "", RemoveCardsCommand::Mode::kDrain, issue_token()};
  get_leader().submit_command(drain);
  ASSERT_TRUE(network_.run_until([&] { return !get_state().find_card(5)->is_available(); }, 1s));
  get_leader().crash_process(false);
  EXPECT_EQ(run_command(drain).outcome, Outcome::kSuccess);
  EXPECT_EQ(get_status().service_cards.at(4).state, "drained");
}

TEST_F(CommandOrderTest, delayed_command_is_stale_after_a_later_one_of_any_issuer) {
  for (const std::uint64_t issuer : {1000, 1001}) {
    const SetSettingsCommand delayed = make_hold_command(1100);
    ASSERT_EQ(run_command(make_hold_command(1000, issuer)).outcome, Outcome::kSuccess);
    EXPECT_EQ(run_command(delayed).outcome, Outcome::kStaleToken);
    EXPECT_EQ(get_state().get_settings().max_hold, 1000ms);
  }
}

TEST_F(CommandOrderTest, snapshot_keeps_the_history) {
  const FencingToken token = issue_token();
  run_command(SetWeightCommand{1, 1, token});
  ClusterState state;
  state.apply_snapshot(get_state().serialize_snapshot());
  EXPECT_NE(state.get_command_history().find_record(token), nullptr);
}

TEST_F(CommandOrderTest, command_older_than_the_history_is_refused) {
  const SetSettingsCommand first = make_hold_command(1100);
  run_command(first);
  for (int index = 0; index < CommandHistory::kMaxRecordCountPerScope; ++index) {
    run_command(make_hold_command(1200));
  }
  EXPECT_THAT(run_command(first).error_message, HasSubstr("unknown whether"));
  EXPECT_EQ(get_state().get_settings().max_hold, 1200ms);
}

}  // namespace
}  // namespace flowring::test

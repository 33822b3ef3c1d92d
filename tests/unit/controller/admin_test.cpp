#include <utility>

#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

using testing::HasSubstr;
using AdminTest = ClusterFixture;
using Mode = RemoveCardsCommand::Mode;
using Outcome = AdminResult::Outcome;

constexpr std::uint64_t kRecordCount = std::uint64_t{256} * FakeCard::kRecordsPerPartition;

TEST_F(AdminTest, cluster_starts_when_the_configured_cards_have_joined) {
  start_controller();
  start_card(1);
  start_card(2);
  network_.run_for(2s);
  EXPECT_EQ(get_status().ring_version, 0);
  EXPECT_EQ(get_status().service_cards.at(1).state, "joining");

  start_card(3);
  EXPECT_EQ(wait_until_balanced({1, 2, 3}).moved_record_fraction, 0);
  const ClusterStatus status = get_status();
  EXPECT_EQ(status.ring_version, 1);
  EXPECT_FALSE(status.is_rebalancing);
  EXPECT_EQ(status.connection_count, kRecordCount);
  EXPECT_TRUE(status.controllers.at(0).is_leader);
  EXPECT_EQ(status.service_cards.at(2).state, "active");
  EXPECT_GT(status.service_cards.at(2).statistics.counters.at("held_run_count"), 0);
  EXPECT_EQ(*get_card(1).get_state().get_active_policy().text, "initial policy");
}

TEST_F(AdminTest, status_does_not_wait_for_a_silent_card_beyond_its_timeout) {
  has_traffic_ = false;
  start_cluster(3);
  get_card(1).set_paused(true);
  const TimePoint start_time = network_.get_time();
  const ClusterStatus status = get_status();
  EXPECT_EQ(network_.get_time() - start_time, config_.status_timeout);
  EXPECT_FALSE(status.service_cards[0].is_fresh);
  EXPECT_TRUE(status.service_cards[1].is_fresh);
}

TEST_F(AdminTest, adding_a_card_to_48_moves_its_share_at_a_bounded_pace) {
  config_.partition_count = kPartitionCount;
  has_traffic_ = false;
  start_cluster(48);
  start_card(49);
  const AdminCommandId id = get_controller().submit_command(WaitUntilBalancedCommand{{49}});
  std::uint32_t max_transfer_count = 0;
  RingVersion checked_version = 0;
  ASSERT_TRUE(network_.run_until(
      [&] {
        std::map<NodeId, std::uint32_t> transfer_counts;
        if (std::exchange(checked_version, get_state().get_version()) !=
            get_state().get_version()) {
          for (const auto& [range, assignment] : get_state().get_assignments().get_runs()) {
            if (assignment.transfer_source != kNoNode) {
              max_transfer_count =
                  std::max(max_transfer_count,
                           transfer_counts[assignment.transfer_source] += range.end - range.begin);
            }
          }
        }
        return get_controller().find_result(id) != nullptr;
      },
      1s));
  const RebalanceSummary summary = get_controller().find_result(id)->rebalance;
  EXPECT_NEAR(summary.moved_record_fraction, 1.0 / 49, 0.1 / 49);
  EXPECT_EQ(max_transfer_count, 32);
  const CardStatistics statistics = get_status().service_cards.back().statistics;
  const std::uint64_t held_count = statistics.owned_record_count + statistics.replica_record_count;
  EXPECT_GE(summary.copied_record_count, held_count);
  EXPECT_LE(summary.copied_record_count, held_count * 6 / 5);
  RecordProperty("duration_s", std::to_string(to_seconds(summary.duration)));

  get_card(7).crash_process(true);
  const std::size_t entry_index = store_.entries.size();
  measure_failover({7});
  EXPECT_LE(store_.entries.at(entry_index).size(), 2048);
  RecordProperty("failover_entry_bytes", std::to_string(store_.entries.at(entry_index).size()));
}

TEST_F(AdminTest, removed_card_is_drained_and_told_to_exit) {
  start_cluster(4);
  const AdminResult result = run_command(RemoveCardsCommand{{2}, "", Mode::kRemove});
  EXPECT_NEAR(result.rebalance.moved_record_fraction, 0.25, 0.05);
  EXPECT_TRUE(network_.run_until([&] { return get_card(2).get_agent().is_removed(); }, 200ms));
  EXPECT_EQ(get_status().service_cards.size(), 3);
  for (const AssignmentRun& run : get_state().get_assignments().get_runs()) {
    EXPECT_EQ(run.assignment.repair_version, 0);
  }
}

TEST_F(AdminTest, concurrent_removals_leave_three_service_cards) {
  start_cluster(4);
  const AdminCommandId first =
      get_controller().submit_command(RemoveCardsCommand{{1}, "", Mode::kRemove});
  const AdminCommandId second =
      get_controller().submit_command(RemoveCardsCommand{{2}, "", Mode::kRemove});
  EXPECT_EQ(wait_for_result(get_controller(), first).outcome, Outcome::kSuccess);
  EXPECT_THAT(wait_for_result(get_controller(), second).error_message, HasSubstr("at least 3"));
}

TEST_F(AdminTest, invalid_commands_are_refused_and_change_nothing) {
  record_limit_ = kRecordCount * 6 / 10;
  start_cluster(5, 1);
  const RingVersion version = get_state().get_version();
  const std::vector<std::pair<AdminCommand, std::string>> cases{
      {RemoveCardsCommand{{1}, "", Mode::kRemove}, "too little capacity"},
      {RemoveCardsCommand{{99}, "", Mode::kRemove}, "card 99 is not a member"},
      {RemoveCardsCommand{{}, "other", Mode::kDrain}, "host 'other' has no card"},
      {RemoveCardsCommand{{kInterfaceCardId}, "", Mode::kRemove}, "no active interface card"},
      {RemoveCardsCommand{{kControllerId}, "", Mode::kRemove}, "cannot be drained"},
      {RemoveCardsCommand{{1}, "", Mode::kForce}, "still running"},
      {SetWeightCommand{1, -1}, "weight=-1"},
      {SetWeightCommand{1, 4}, "too little capacity"},
      {SetSettingsCommand{{{"max_hold_ms", "30"}}}, "max_hold_ms=30 must exceed"},
  };
  for (const auto& [command, expected_message] : cases) {
    const AdminResult result = run_command(command);
    EXPECT_EQ(result.outcome, Outcome::kRefused);
    EXPECT_THAT(result.error_message, HasSubstr(expected_message));
  }
  EXPECT_EQ(get_state().get_version(), version);
}

TEST_F(AdminTest, forced_removal_confirms_deaths_and_ends_a_blocked_recovery) {
  start_cluster(6);
  get_card(1).crash_process(false);
  get_card(2).crash_process(false);
  network_.run_for(2s);
  EXPECT_EQ(get_status().lost_partition_count, 0);
  EXPECT_GT(get_status().degraded_partition_count, 0);
  EXPECT_EQ(run_command(RemoveCardsCommand{{1, 2}, "", Mode::kForce}).outcome, Outcome::kSuccess);
  EXPECT_GT(get_status().lost_partition_count, 0);
  EXPECT_EQ(get_status().degraded_partition_count, 0);
  EXPECT_EQ(get_status().service_cards.size(), 4);
}

TEST_F(AdminTest, restart_of_one_of_three_cards_keeps_two_copies_and_its_weight) {
  start_cluster(3);
  run_command(SetWeightCommand{1, 1.5});
  ASSERT_EQ(run_command(RemoveCardsCommand{{1}, "", Mode::kRestart}).outcome, Outcome::kSuccess);
  EXPECT_EQ(get_status().service_cards[0].state, "drained");
  get_card(1).crash_process(true);
  start_card(1);
  EXPECT_NEAR(wait_until_balanced({1}).moved_record_fraction, 1.5 / 3.5, 0.05);
  for (const AssignmentRun& run : get_state().get_assignments().get_runs()) {
    EXPECT_EQ(run.assignment.repair_version, 0);
  }
}

TEST_F(AdminTest, drain_of_a_dead_card_fails_if_a_new_incarnation_joins_meanwhile) {
  start_cluster(4);
  get_card(1).crash_process(true);
  const AdminCommandId id =
      get_controller().submit_command(RemoveCardsCommand{{1}, "", Mode::kRestart});
  start_card(1);
  EXPECT_EQ(wait_for_result(get_controller(), id).error_message,
            "another command resumed or restarted service card 1");
}

TEST_F(AdminTest, host_is_drained_and_resumed) {
  host_count_ = 3;
  start_cluster(6);
  EXPECT_NEAR(
      run_command(RemoveCardsCommand{{}, "host0", Mode::kDrain}).rebalance.moved_record_fraction,
      1.0 / 3, 0.06);
  const ClusterStatus status = get_status();
  EXPECT_EQ(status.service_cards[2].state, "drained");
  EXPECT_EQ(status.service_cards[5].state, "drained");
  EXPECT_EQ(status.interface_cards[0].state, "drained");

  const ClusterState drained_state = get_state();
  const RebalanceSummary summary = run_command(ResumeCardsCommand{{}, "host0"}).rebalance;
  double moved_count = 0;
  for (PartitionId partition = 0; partition < config_.partition_count; ++partition) {
    moved_count += drained_state.get_assignment(partition).owner.holder !=
                           get_state().get_assignment(partition).owner.holder
                       ? 1
                       : 0;
  }
  EXPECT_DOUBLE_EQ(summary.moved_record_fraction, moved_count / config_.partition_count);
  EXPECT_NEAR(get_status().service_cards[2].statistics.owned_record_count, kRecordCount / 6.0,
              kRecordCount / 60.0);
}

TEST_F(AdminTest, second_process_with_a_card_id_in_use_is_refused) {
  start_cluster(3);
  const NodeId original_node = get_card(1).get_node_id();
  const FakeCard& duplicate = start_card(1, 999);
  network_.run_for(3s);
  EXPECT_THAT(duplicate.get_agent().get_removal_reason(), HasSubstr("card_id=1 is in use"));
  EXPECT_TRUE(get_state().is_reachable(original_node));
}

TEST_F(AdminTest, join_with_an_invalid_weight_is_refused) {
  start_cluster(3);
  MemberConfig config = get_card(1).get_agent().get_config();
  config.card_id = config.address.port = 4;
  config.weight = 1e-9;
  FakeCard card(network_, config, false);
  network_.run_for(1s);
  EXPECT_THAT(card.get_agent().get_removal_reason(), HasSubstr("weight=1e-09 must be"));
  EXPECT_EQ(get_state().find_card(4), nullptr);
}

TEST_F(AdminTest, delayed_join_request_does_not_replace_a_later_incarnation) {
  start_cluster(3);
  FakeCard& earlier = start_card(4);
  network_.run_for(FakeNetwork::kLatency);  // Its discovery is answered, and its request is cut.
  isolate_node(earlier);
  network_.run_for(50ms);
  earlier.crash_process(false);
  start_card(4);
  wait_until_balanced({4});
  network_.set_cut({});
  network_.run_for(1s);
  EXPECT_GT(earlier.get_sent_message_count(), 0);
  EXPECT_TRUE(get_state().is_reachable(get_card(4).get_node_id()));
}

TEST_F(AdminTest, dead_member_is_removed_after_the_retention) {
  config_.initial_settings.dead_member_retention = 3s;
  start_cluster(4);
  get_card(4).crash_process(true);
  network_.run_for(2s);
  EXPECT_EQ(get_status().service_cards.size(), 4);
  network_.run_for(2s);
  EXPECT_EQ(get_status().service_cards.size(), 3);
}

TEST_F(AdminTest, large_policy_is_compiled_everywhere_before_it_is_active) {
  start_cluster(4);
  const std::string text(1'000'000, 'x');
  EXPECT_EQ(run_command(LoadPolicyCommand{text}).outcome, Outcome::kSuccess);
  for (const CardId card_id : {1, 2, 3, 4}) {
    EXPECT_TRUE(*get_card(card_id).get_state().get_active_policy().text == text);
    EXPECT_FALSE(get_card(card_id).had_uncompiled_policy());
  }
}

TEST_F(AdminTest, policy_load_waits_for_isolated_cards_that_can_still_answer) {
  start_cluster(6);
  const std::set<NodeId> nodes{get_card(1).get_node_id(), get_card(2).get_node_id()};
  network_.set_cut([&](NodeId sender, NodeId receiver) {
    return nodes.contains(sender) != nodes.contains(receiver);
  });
  const AdminCommandId id = get_controller().submit_command(LoadPolicyCommand{"second"});
  network_.run_for(3s);
  EXPECT_EQ(*get_state().get_active_policy().text, "second");
  EXPECT_EQ(get_controller().find_result(id), nullptr);
  isolate_node(get_card(1));
  EXPECT_EQ(wait_for_result(get_controller(), id).outcome, Outcome::kSuccess);
}

// `flowring down` stops a host without a drain if the drain makes no progress for 5 s.
TEST_F(AdminTest, drain_does_not_wait_for_the_sweep_that_a_policy_load_awaits) {
  start_cluster(5);
  get_card(1).set_sweep_finished(false);
  run_command(LoadPolicyCommand{"second"});
  const AdminCommandId load_id = get_controller().submit_command(LoadPolicyCommand{"third"});
  network_.run_for(1s);
  const AdminCommandId drain_id =
      get_controller().submit_command(RemoveCardsCommand{{2}, "", Mode::kRestart});
  network_.run_for(5s);
  ASSERT_NE(get_controller().find_result(drain_id), nullptr);
  EXPECT_EQ(get_controller().find_result(drain_id)->outcome, Outcome::kSuccess);
  EXPECT_EQ(*get_state().get_active_policy().text, "second");
  get_card(1).set_sweep_finished(true);
  EXPECT_EQ(wait_for_result(get_controller(), load_id).outcome, Outcome::kSuccess);
}

TEST_F(AdminTest, new_start_generation_keeps_policy_and_settings_without_loss) {
  start_cluster(5);
  run_command(LoadPolicyCommand{"second"});
  run_command(SetSettingsCommand{{{"dns_timeout_ms", "4000"}}});
  EXPECT_EQ(get_card(1).get_state().get_settings().timeouts.dns_ms, 4000);
  crash_all_processes();

  ++config_.start_generation;
  start_cluster(3, 1);
  EXPECT_EQ(*get_card(1).get_state().get_active_policy().text, "second");
  EXPECT_EQ(get_card(1).get_state().get_settings().timeouts.dns_ms, 4000);
  EXPECT_EQ(get_state().get_members().size(), 5);
  EXPECT_EQ(get_status().lost_partition_count, 0);
  EXPECT_EQ(get_status().degraded_partition_count, 0);
}

TEST_F(AdminTest, mass_join_bounds_the_snapshots_and_backfills_in_flight) {
  config_.partition_count = 4096;
  host_count_ = 10;
  has_traffic_ = false;
  start_cluster(80);
  std::vector<CardId> card_ids;
  for (CardId card_id = 81; card_id <= 160; ++card_id) {
    start_card(card_ids.emplace_back(card_id));
  }
  std::uint32_t max_backfill_count = 0;
  for (int step = 0; step < 200; ++step) {
    network_.run_for(5ms);
    std::uint32_t backfill_count = 0;
    for (const auto& [range, assignment] : get_state().get_assignments().get_runs()) {
      backfill_count += assignment.replicas.back().is_complete ? 0 : range.end - range.begin;
    }
    max_backfill_count = std::max(max_backfill_count, backfill_count);
  }
  EXPECT_EQ(max_backfill_count, Settings{}.max_open_backfills);
  wait_until_balanced(card_ids);
  std::map<RingVersion, int> join_counts;
  for (const CardId card_id : card_ids) {
    EXPECT_LE(++join_counts[get_state().find_card(card_id)->joined_version], 32);
  }
}

}  // namespace
}  // namespace flowring::test

// What a rebalance waits for, and what the command that caused it reports.

#include "controller/placement/assignment_summary.h"
#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

class RebalanceOrderTest : public ClusterFixture {
 protected:
  RebalanceOrderTest() { config_.partition_count = 4096; }

  CardUsage get_usage(CardId card_id) {
    AssignmentSummary summary;
    for (const auto& [range, assignment] : get_state().get_assignments().get_runs()) {
      summary.add_usage(assignment, static_cast<std::int32_t>(range.end - range.begin));
    }
    return summary.usage_by_node[get_card(card_id).get_node_id()];
  }

  /// Isolates the card until it is suspected.
  void cause_suspicion(CardId card_id) {
    isolate_node(get_card(card_id));
    ASSERT_TRUE(
        network_.run_until([&] { return get_state().find_card(card_id)->is_suspected; }, 10s));
    network_.set_cut([](NodeId, NodeId) { return false; });
  }
};

TEST_F(RebalanceOrderTest, planned_moves_wait_for_a_repair_until_it_stalls) {
  start_cluster(5);
  get_card(1).stop_partition_reports();
  get_card(2).crash_process(true);
  measure_failover({2});
  start_card(6);
  network_.run_for(1s);
  ASSERT_TRUE(get_state().find_card(6)->is_available());
  ASSERT_GT(get_status().degraded_partition_count, 0);
  EXPECT_EQ(get_usage(6).copy_count, 0);
  network_.run_for(5s);
  EXPECT_GT(get_usage(6).owned_count, 0);
}

TEST_F(RebalanceOrderTest, card_with_most_of_the_weight_gains_many_partitions_per_entry) {
  start_cluster(5);
  const RingVersion first_version = get_state().get_version();
  EXPECT_EQ(run_command(SetWeightCommand{5, 20}).outcome, AdminResult::Outcome::kSuccess);
  EXPECT_GT(get_usage(5).owned_count, 0.8 * config_.partition_count);
  EXPECT_LE(get_state().get_version() - first_version, 100);
}

TEST_F(RebalanceOrderTest, addition_reports_no_later_rebalance) {
  start_cluster(4);
  start_card(5);
  const RebalanceSummary expected = wait_until_balanced({5});
  run_command(SetWeightCommand{1, 0.5});
  const RebalanceSummary summary = wait_until_balanced({5});
  EXPECT_NEAR(summary.moved_record_fraction, 0.2, 0.01);
  EXPECT_EQ(summary.duration, expected.duration);
}

TEST_F(RebalanceOrderTest, addition_reports_no_moves_from_before_the_join) {
  config_.initial_settings.max_open_backfills = 1;
  start_cluster(4);
  start_card(5);
  while (get_usage(5).owned_count < 0.18 * config_.partition_count) {
    network_.run_for(10ms);
  }
  start_card(6);
  EXPECT_NEAR(wait_until_balanced({6}).moved_record_fraction, 1.0 / 6, 0.03);
}

class SuspectedAdditionTest : public RebalanceOrderTest,
                              public testing::WithParamInterface<CardId> {};

INSTANTIATE_TEST_SUITE_P(, SuspectedAdditionTest, testing::Range<CardId>(1, 7));

TEST_P(SuspectedAdditionTest, command_awaits_all_copies_of_its_card) {
  config_.initial_settings.max_open_backfills = 1;
  start_cluster(6);
  start_card(7);
  network_.run_for(300ms);
  cause_suspicion(7);
  cause_suspicion(GetParam());
  ASSERT_TRUE(network_.run_until([&] { return list_suspected_cards().empty(); }, 10s));
  wait_until_balanced({7});
  const CardUsage usage = get_usage(7);
  wait_until_balanced();
  EXPECT_GE(usage.owned_count, get_usage(7).owned_count);
  EXPECT_GE(usage.copy_count - usage.incoming_backfill_count, get_usage(7).copy_count);
}

TEST_F(RebalanceOrderTest, command_awaits_a_card_that_is_suspected_just_after_its_last_move) {
  config_.initial_settings.max_open_backfills = 1;
  start_cluster(6);
  cause_suspicion(1);
  ASSERT_TRUE(network_.run_until([&] { return list_suspected_cards().empty(); }, 10s));
  // The command finds card 6 complete, and then waits for its heartbeat.
  isolate_node(get_card(6));
  const AdminCommandId id = get_leader().submit_command(WaitUntilBalancedCommand{{6}});
  cause_suspicion(6);
  wait_for_result(get_leader(), id);
  EXPECT_GE(get_usage(6).owned_count, 0.95 * config_.partition_count / 6);
}

}  // namespace
}  // namespace flowring::test

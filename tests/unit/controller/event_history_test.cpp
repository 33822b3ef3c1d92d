#include "controller/admin/event_history.h"

#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using Kind = ClusterEvent::Kind;

class EventHistoryTest : public ClusterFixture {
 protected:
  EventHistoryTest() {
    config_.read_unix_time_ms = [this] { return network_.get_time().time_since_epoch() / 1ms; };
  }

  std::vector<ClusterEvent> list_events(Kind kind) {
    std::vector<ClusterEvent> events = get_status().events;
    std::erase_if(events, [&](const ClusterEvent& event) { return event.kind != kind; });
    return events;
  }

  void restart_controller() {
    get_controller().crash_process(true);
    FakeController& controller = start_controller();
    ASSERT_TRUE(network_.run_until([&] { return controller.get_controller().is_leader(); }, 5s));
  }
};

TEST_F(EventHistoryTest, failure_outlasts_restarts_snapshots_and_routine_events) {
  config_.snapshot_interval = 100;
  start_cluster(5);
  get_card(2).crash_process(true);
  measure_failover({2});
  EXPECT_EQ(list_events(Kind::kFailure).at(0).end_unix_time_ms, std::nullopt);
  wait_until_balanced();
  const ClusterEvent event = list_events(Kind::kFailure).at(0);
  EXPECT_THAT(event.message, StartsWith("service card 2 is dead"));
  EXPECT_THAT(event.outcome, StartsWith("no connection was lost; two copies were back 0."));
  EXPECT_GT(event.end_unix_time_ms, event.unix_time_ms);

  ASSERT_EQ(store_.snapshot_version, 0);
  restart_controller();
  EXPECT_EQ(list_events(Kind::kFailure).at(0), event);

  start_card(2);
  wait_until_balanced({2});
  for (int index = 0; index < 2 * EventHistory::kMaxEventCount; ++index) {
    run_command(SetSettingsCommand{{{"max_open_transfers", std::to_string(1 + index % 2)}}});
  }
  ASSERT_GT(store_.snapshot_version, event.ring_version);
  restart_controller();
  EXPECT_EQ(list_events(Kind::kFailure).at(0), event);
  EXPECT_EQ(list_events(Kind::kChange).size(), EventHistory::kMaxEventCount);
}

TEST_F(EventHistoryTest, new_follower_with_a_slow_store_knows_earlier_failures) {
  start_cluster(5);
  get_card(2).crash_process(true);
  measure_failover({2});
  wait_until_balanced();
  const ClusterEvent event = list_events(Kind::kFailure).at(0);

  store_.read_duration = 600ms;
  const Controller& follower = start_controller(kControllerId + 1).get_controller();
  network_.run_for(1s);
  get_controller().crash_process(true);
  ASSERT_TRUE(network_.run_until([&] { return follower.is_leader(); }, 5s));
  EXPECT_THAT(list_events(Kind::kFailure), testing::Contains(event));
}

TEST_F(EventHistoryTest, exit_of_a_drained_card_is_no_failure) {
  start_cluster(5);
  run_command(RemoveCardsCommand{{2}, "", RemoveCardsCommand::Mode::kRestart});
  get_card(2).crash_process(true);
  network_.run_for(1s);
  EXPECT_THAT(list_events(Kind::kChange).back().message, StartsWith("service card 2 is dead"));
  EXPECT_TRUE(list_events(Kind::kFailure).empty());
}

TEST_F(EventHistoryTest, only_an_unannounced_restart_of_a_controller_is_a_failure) {
  start_cluster(5);
  run_command(RemoveCardsCommand{{kControllerId}, "", RemoveCardsCommand::Mode::kRestart});
  restart_controller();
  network_.run_for(1s);
  EXPECT_TRUE(list_events(Kind::kFailure).empty());
  restart_controller();
  network_.run_for(1s);
  EXPECT_EQ(list_events(Kind::kFailure).size(), 1);
}

TEST_F(EventHistoryTest, double_failure_reports_its_loss) {
  start_cluster(4);
  get_card(1).crash_process(false);
  get_card(2).crash_process(false);
  network_.run_for(15s);
  const ClusterStatus status = get_status();
  EXPECT_GT(status.unreachable_partition_count, 0);
  EXPECT_GT(status.repair_idle_duration, 10s);
  EXPECT_THAT(list_events(Kind::kFailure).at(0).outcome, HasSubstr("not back yet"));

  run_command(RemoveCardsCommand{{1, 2}, "", RemoveCardsCommand::Mode::kForce});
  const ClusterEvent event = list_events(Kind::kFailure).at(0);
  EXPECT_EQ(event.lost_partition_count, status.unreachable_partition_count);
  EXPECT_THAT(event.outcome, HasSubstr("of 256 partitions lost connections; two copies were back"));
}

TEST_F(EventHistoryTest, restarted_controller_knows_the_total_of_a_rebalance) {
  config_.initial_settings.max_open_transfers = config_.initial_settings.max_open_backfills = 1;
  start_cluster(4);
  start_card(5);
  ASSERT_TRUE(network_.run_until(
      [&] { return get_state().get_annotation().rebalance.moved_partition_count > 10; }, 10s));
  const std::uint32_t total_count = get_status().rebalance_partition_count;
  restart_controller();
  const ClusterStatus status = get_status();
  EXPECT_EQ(status.rebalance_partition_count, total_count);
  EXPECT_LT(status.moving_partition_count + 10, total_count);
  EXPECT_EQ(list_events(Kind::kRebalance).at(0).outcome, "in progress");

  wait_until_balanced({5});
  EXPECT_EQ(get_status().rebalance_partition_count, 0);
  EXPECT_THAT(list_events(Kind::kRebalance).at(0).outcome,
              StartsWith(std::to_string(total_count) + " partitions moved"));
}

}  // namespace
}  // namespace flowring::test

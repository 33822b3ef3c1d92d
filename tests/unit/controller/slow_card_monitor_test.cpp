#include "controller/failure/slow_card_monitor.h"

#include "support/recording_sink.h"
#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

using SlowCardMonitorTest = ClusterFixture;

TEST_F(SlowCardMonitorTest, wait_for_the_lease_of_a_silent_card_is_no_slowness) {
  start_cluster(6);
  ASSERT_EQ(run_command(SetSettingsCommand{{{"suspicion_timeout_ms", "400"},
                                            {"lease_duration_ms", "300"},
                                            {"max_hold_ms", "1500"}}})
                .error_message,
            "");
  get_card(2).set_paused(true);
  const ClusterState& state = get_state();
  RecordingSink sink;
  ControlChannel channel(sink, state);
  SlowCardMonitor monitor(state.get_leader(), state, channel);
  const NodeId waiting_card = get_card(3).get_node_id();
  const TimePoint start_time = network_.get_time();

  // Card 3 has a severe backlog, and decides a fifth of the others' packets.
  const auto poll_slowness = [&] {
    network_.run_for(20ms);
    const TimePoint now = network_.get_time();
    const double seconds = to_seconds(now - start_time);
    for (CardId card_id = 1; card_id <= 6; ++card_id) {
      proto::ControlMessage heartbeat;
      proto::CardStatistics& load = *heartbeat.mutable_heartbeat()->mutable_statistics();
      load.set_clock_seconds(seconds);
      load.set_busy_seconds(seconds / 10);
      load.set_packet_count(static_cast<std::uint64_t>(seconds * (card_id == 3 ? 2000 : 10'000)));
      proto::ControlMessage reply;
      *reply.mutable_probe_reply()->mutable_load() = load;
      monitor.handle_message(get_card(card_id).get_node_id(), heartbeat, /*was_cut_off=*/false,
                             now);
      monitor.handle_message(get_card(card_id).get_node_id(), reply, /*was_cut_off=*/false, now);
    }
    proto::ControlMessage report;
    proto::Backlog& backlog = *report.mutable_failure_report()->add_backlogs();
    backlog.set_node(waiting_card);
    backlog.set_duration_ms((now - start_time) / 1ms);
    backlog.set_is_severe(true);
    monitor.handle_message(get_card(kInterfaceCardId).get_node_id(), report, /*was_cut_off=*/false,
                           now);
    monitor.send_probes(now);
    return monitor.find_slowness(waiting_card, now);
  };
  const auto run_until_slow = [&](Duration timeout) {
    for (const TimePoint end_time = network_.get_time() + timeout;
         network_.get_time() < end_time;) {
      if (!poll_slowness().empty()) {
        return true;
      }
    }
    return false;
  };

  while (state.find_card(2)->is_reachable()) {
    ASSERT_LT(network_.get_time(), start_time + 2s);
    poll_slowness();
  }
  EXPECT_FALSE(run_until_slow(400ms));
  EXPECT_TRUE(run_until_slow(200ms));
}

}  // namespace
}  // namespace flowring::test

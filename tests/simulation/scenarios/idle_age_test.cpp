// Rule 9: which idle timers a repair restarts.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

constexpr std::chrono::milliseconds kEstablishedTimeout = 16s;

class IdleAgeTest : public Scenario {
 protected:
  IdleAgeTest() : Scenario(make_long_timeout_config()) {}

  static ClusterConfig make_long_timeout_config() {
    ClusterConfig config = make_config();
    config.settings.timeouts.tcp_established_ms = kEstablishedTimeout.count();
    return config;
  }

  /// Opens and resets 100 other connections a second, so that the mean lifetime is short.
  void run_short_connections(Duration duration) {
    for (; duration > Duration(); duration -= 10ms) {
      Flow& flow = simulation_.clients.add_flow({});
      for (const Packet& packet : {kSyn, kReset}) {
        simulation_.clients.submit_packet(flow, packet, kFirstIngress);
      }
      environment_.run_for(10ms);
    }
  }

  const std::chrono::milliseconds half_open_timeout_{
      cluster_.config.settings.timeouts.tcp_half_open_ms};
};

TEST_F(IdleAgeTest, repair_keeps_the_idle_age_of_a_half_open_connection) {
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
  environment_.run_for(half_open_timeout_ - 100ms);
  commit_repair(a_, c_);
  EXPECT_EQ(decide_packet(kLookup), kAcceptEstablished);
  environment_.run_for(120ms);
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);
}

TEST_F(IdleAgeTest, retransmitted_syn_before_a_crash_counts_as_activity) {
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
  environment_.run_for(half_open_timeout_ - 100ms);
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
  a_.crash_process(false);
  commit_repair(a_, c_);
  environment_.run_for(half_open_timeout_ - 50ms);
  EXPECT_EQ(decide_packet(kSynAck), kAcceptEstablished);
}

TEST_F(IdleAgeTest, repair_keeps_the_idle_age_of_a_connection_that_has_long_been_idle) {
  open_connection();
  run_short_connections(kEstablishedTimeout / 2);
  commit_repair(a_, c_);
  environment_.run_for(kEstablishedTimeout / 2 - 100ms);
  EXPECT_EQ(decide_packet(kLookup), kAcceptEstablished);
  environment_.run_for(200ms);
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);
}

TEST_F(IdleAgeTest, repair_keeps_an_idle_age_of_over_half_the_timeout_where_no_connection_ends) {
  open_connection();
  environment_.run_for(kEstablishedTimeout * 3 / 4);
  commit_repair(a_, c_);
  environment_.run_for(kEstablishedTimeout / 4 - 100ms);
  EXPECT_EQ(decide_packet(kLookup), kAcceptEstablished);
  environment_.run_for(200ms);
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);
}

TEST_F(IdleAgeTest, packet_after_a_long_idle_time_waits_for_the_replica_and_counts_as_activity) {
  open_connection();
  run_short_connections(kEstablishedTimeout / 2);
  const auto cut = cut_data(a_, b_);
  const auto data = submit_packet(kData);
  EXPECT_TRUE(stays_pending(data));
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
  a_.crash_process(false);
  commit_repair(a_, c_);
  environment_.run_for(kEstablishedTimeout - 100ms);
  EXPECT_EQ(decide_packet(kReset), kAcceptEstablished);
}

}  // namespace
}  // namespace flowring::simulation

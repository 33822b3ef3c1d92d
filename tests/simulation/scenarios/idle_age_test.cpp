// Rule 9: which idle timers a repair restarts.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

constexpr Duration kSweepDuration = 1300ms;
constexpr Duration kMarkingTime = kLongTimeout / 8 + kSweepDuration;

class IdleAgeTest : public Scenario {
 protected:
  IdleAgeTest() : Scenario(make_long_timeout_config()) {}

  /// Expects that the record lasts until `time`, and no longer.
  void expect_expiry_at(TimePoint time, Verdict later_verdict = kDropUnknown) {
    constexpr Duration kMaxClockDrift = kLongTimeout / 100;
    environment_.run_for(time - kMaxClockDrift - environment_.get_time());
    EXPECT_EQ(decide_packet(kLookup), kAcceptEstablished);
    environment_.run_for(2 * kMaxClockDrift);
    EXPECT_EQ(decide_packet(kLookup), later_verdict);
  }

  /// Returns the time of its expiry.
  TimePoint open_idle_connection(Duration idle_time) {
    open_connection();
    environment_.run_for(idle_time);
    return environment_.get_time() - idle_time + lifetime_;
  }

  const Duration lifetime_ = get_lifetime(&Timeouts::tcp_established_ms);
  const Duration half_open_lifetime_ = get_lifetime(&Timeouts::tcp_half_open_ms);
};

TEST_F(IdleAgeTest, repair_keeps_the_idle_age_of_a_half_open_connection) {
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
  environment_.run_for(half_open_lifetime_ - 100ms);
  commit_repair(a_, c_);
  EXPECT_EQ(decide_packet(kLookup), kAcceptEstablished);
  environment_.run_for(120ms);
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);
}

TEST_F(IdleAgeTest, retransmitted_syn_before_a_crash_counts_as_activity) {
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
  environment_.run_for(half_open_lifetime_ - 100ms);
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
  a_.crash_process(false);
  commit_repair(a_, c_);
  environment_.run_for(half_open_lifetime_ - 50ms);
  EXPECT_EQ(decide_packet(kSynAck), kAcceptEstablished);
}

TEST_F(IdleAgeTest, repair_keeps_an_idle_age_of_an_eighth_of_the_timeout) {
  const TimePoint expiry = open_idle_connection(kMarkingTime);
  commit_repair(a_, c_);
  expect_expiry_at(expiry);
}

using DelayedAgeTest = Scenario;

TEST_F(DelayedAgeTest, moved_record_expires_late_by_the_transit_of_its_idle_age) {
  constexpr Duration kTransitTime = 80ms;
  open_connection();
  const TimePoint expiry = environment_.get_time() + get_lifetime(&Timeouts::tcp_established_ms);
  environment_.run_for(10ms);
  add_complete_replica(c_);
  const Network::CutId cut = cut_data(a_, c_);
  ASSERT_TRUE(environment_.run_until([&] { return get_record(a_).has_exact_age(); }, 1300ms));
  environment_.run_for(kTransitTime);
  network_.remove_cut(cut);
  environment_.run_for(10ms);
  commit_step(StepKind::kTransfer, c_);
  environment_.run_for(10ms);
  commit_step(StepKind::kFinishTransfer, c_);
  environment_.run_for(expiry + kTransitTime - 20ms - environment_.get_time());
  EXPECT_EQ(decide_packet(kLookup), kAcceptEstablished);
  environment_.run_for(40ms);
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);
}

TEST_F(IdleAgeTest, recovery_from_a_retired_copy_keeps_the_idle_age) {
  const TimePoint expiry = open_idle_connection(kMarkingTime);
  b_.crash_process(false);
  commit_repair(a_, c_);
  commit_repair(b_, d_);
  expect_expiry_at(expiry);
}

TEST_F(IdleAgeTest, second_failover_does_not_restart_the_timer_again) {
  open_idle_connection(1s);
  commit_repair(a_, c_);
  const TimePoint expiry = environment_.get_time() + lifetime_;
  ASSERT_TRUE(environment_.run_until([&] { return has_complete_copy(c_); }, 50ms));
  commit_step(StepKind::kMarkComplete, c_);
  commit_step(StepKind::kTransfer, c_);
  commit_step(StepKind::kFinishTransfer, c_);
  environment_.run_for(3 * kSweepDuration);
  commit_repair(c_, d_);
  expect_expiry_at(expiry);
}

TEST_F(IdleAgeTest, last_reachable_card_lets_a_record_expire) {
  const TimePoint expiry = open_idle_connection({});
  commit_repair(b_, nullptr);
  expect_expiry_at(expiry, kRefused);
  commit_entry([&](EntryBuilder& builder) {
    builder.add_step({StepKind::kRepair, get_range(), kNoNode, c_.node_id});
  });
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);
  commit_repair(a_, d_);
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);
}

TEST_F(IdleAgeTest, packet_that_the_last_reachable_card_accepted_counts_after_a_rollback) {
  open_idle_connection(kMarkingTime);
  b_.pause_process();
  commit_repair(b_, nullptr);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  a_.crash_process(false);
  cluster_.start_member(a_.get_config().card_id);
  resume_controller();
  b_.resume_process();
  environment_.run_for(kLongTimeout - kMarkingTime / 2);
  EXPECT_EQ(decide_packet(kReset), kAcceptEstablished);
}

TEST_F(IdleAgeTest, packet_after_a_long_idle_time_waits_for_the_replica_and_counts_as_activity) {
  open_idle_connection(kMarkingTime);
  const auto cut = cut_data(a_, b_);
  const auto data = submit_packet(kData);
  EXPECT_TRUE(stays_pending(data));
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
  a_.crash_process(false);
  commit_repair(a_, c_);
  environment_.run_for(b_.to_simulated_duration(lifetime_ - 100ms));
  EXPECT_EQ(decide_packet(kReset), kAcceptEstablished);
}

class LongLeaseTest : public Scenario {
 protected:
  LongLeaseTest() : Scenario(make_long_lease_config()) {}

  static ClusterConfig make_long_lease_config() {
    ClusterConfig config = make_config();
    config.settings.lease_duration = 80ms;
    return config;
  }
};

TEST_F(LongLeaseTest, packet_that_an_isolated_owner_accepted_counts_after_a_merge) {
  open_connection();
  isolate_with_ingress({&a_});
  commit_repair(b_, c_);
  commit_repair(a_, d_);
  environment_.run_for(50ms);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  environment_.run_for(get_lifetime(&Timeouts::tcp_established_ms) - 20ms);
  EXPECT_EQ(decide_packet(kData, kSecondIngress), kAcceptEstablished);
}

TEST_F(LongLeaseTest, lease_fence_of_a_replica_restarts_no_timer_after_a_transfer) {
  const auto has_other_replica = [&](const Flow& flow) {
    const Assignment& assignment = cluster_.get_state().get_assignment(flow.partition);
    return assignment.owner.holder == a_.node_id && assignment.replicas[0].holder != b_.node_id;
  };
  Flow* other_flow = &flow_;
  while (!has_other_replica(*other_flow)) {
    other_flow = &simulation_.clients.add_flow({});
  }
  const Process& replica = cluster_.get_process(
      cluster_.get_state().get_assignment(other_flow->partition).replicas[0].holder);
  open_connection();
  environment_.run_for(100ms);
  simulation_.clients.submit_packet(*other_flow, kSyn, kFirstIngress);  // Takes a lease.
  simulation_.wait_for_results();
  commit_repair(a_, replica);
  environment_.run_for(100ms);
  for (const StepKind kind : {StepKind::kMarkComplete, StepKind::kTransfer}) {
    commit_step(kind, replica);
  }
  environment_.run_for(get_lifetime(&Timeouts::tcp_established_ms) - 70ms);
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);
}

}  // namespace
}  // namespace flowring::simulation

// Rule 9: the successor of a suspected owner answers steady records without a write, and then fails
// too. The suspected card's retired copy must not contradict those verdicts.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class SuspectedOwnerTest : public Scenario {
 protected:
  SuspectedOwnerTest() {
    open_connection();
    // No acknowledgement number is saved after this advance.
    decide_packet({PacketKind::kData, false, kAckNumbers[1]});
    successor_cut_ = cut_data(c_, b_);  // C requests no backfill, and acknowledges no write.
  }

  void expect_verdict_without_write() {
    commit_repair(a_, c_);
    EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
    EXPECT_EQ(count_records(c_), 0);
  }

  void recover_from_retired_copy() {
    b_.crash_process(false);
    commit_repair(b_, d_);
  }

  bool has_record_after(Duration idle_time) {
    environment_.run_for(idle_time);
    return decide_packet(kLookup) == kAcceptEstablished;
  }

  Network::CutId successor_cut_;
  const Duration lifetime_ = get_lifetime(&Timeouts::tcp_established_ms);
};

TEST_F(SuspectedOwnerTest, sweep_expires_no_record_whose_age_the_replica_lacks) {
  cut_data(a_, b_);
  environment_.run_for(lifetime_ + 900ms);
  expect_verdict_without_write();
  recover_from_retired_copy();
  EXPECT_TRUE(has_record_after(100ms));
}

TEST_F(SuspectedOwnerTest, packet_expires_no_record_whose_age_the_replica_lacks) {
  cut_data(a_, b_);
  environment_.run_for(lifetime_ + 900ms);
  EXPECT_EQ(decide_packet(kData), kTimeout);
  expect_verdict_without_write();
  recover_from_retired_copy();
  EXPECT_TRUE(has_record_after(100ms));
}

TEST_F(SuspectedOwnerTest, packet_of_an_expired_record_runs_once_the_replica_has_its_age) {
  const auto cut = cut_data(a_, b_);
  environment_.run_for(lifetime_ + 900ms);
  const auto data = submit_packet(kData);
  const auto syn = submit_packet(kSyn);
  EXPECT_TRUE(stays_pending(data));
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(data), kDropUnknown);
  EXPECT_EQ(wait_for_verdict(syn), kAcceptNew);
}

TEST_F(SuspectedOwnerTest, unacknowledged_age_does_not_end_a_record_early) {
  cut_data(a_, b_);
  environment_.run_for(lifetime_ - 100ms);
  expect_verdict_without_write();
  recover_from_retired_copy();
  EXPECT_TRUE(has_record_after(lifetime_ - 100ms));
}

TEST_F(SuspectedOwnerTest, resent_packet_overrides_the_effect_of_its_first_attempt) {
  cut_data(a_, b_);
  withhold_log(interface_);
  const auto reset = submit_packet({PacketKind::kTcpRst, false, kAckNumbers[0]});
  const auto reply_cut = cut_data(a_, interface_);
  commit_repair(a_, c_);
  EXPECT_EQ(decide_packet({PacketKind::kData, true, kAckNumbers[1]}, kSecondIngress),
            kAcceptEstablished);
  network_.remove_cut(reply_cut);
  cluster_.injector.send_log(interface_);
  EXPECT_TRUE(stays_pending(reset));
  recover_from_retired_copy();
  cluster_.injector.send_log(interface_);
  wait_for_verdict(reset);
  EXPECT_TRUE(has_record_after(get_lifetime(&Timeouts::tcp_closed_ms) + 50ms));
}

// The SYN-ACK leaves B's record steady, so only its re-sent flag delays the verdict.
TEST_F(SuspectedOwnerTest, resent_packet_that_changes_nothing_waits_for_the_new_replica) {
  decide_packet(kData);
  cut_data(a_, interface_);
  const auto syn_ack = submit_packet(kSynAck);
  commit_repair(a_, c_);
  EXPECT_TRUE(stays_pending(syn_ack));
  network_.remove_cut(successor_cut_);
  EXPECT_EQ(wait_for_verdict(syn_ack), kAcceptEstablished);
}

TEST_F(SuspectedOwnerTest, releasing_owner_revokes_an_unacknowledged_age) {
  cut_data(a_, b_);
  environment_.run_for(lifetime_ - 100ms);
  commit_step(StepKind::kTransfer, b_);
  expect_verdict_without_write();
  recover_from_retired_copy();
  EXPECT_TRUE(has_record_after(lifetime_ - 100ms));
}

TEST_F(SuspectedOwnerTest, owner_revokes_an_age_although_a_snapshot_skips_its_successors_term) {
  cut_data(a_, b_);
  environment_.run_for(lifetime_ - 100ms);
  withhold_log(a_);
  a_.pause_process();
  expect_verdict_without_write();
  recover_from_retired_copy();
  cluster_.injector.send_log(a_, /*is_snapshot=*/true);
  environment_.run_for(2ms);
  a_.resume_process();
  EXPECT_TRUE(has_record_after(lifetime_ - 100ms));
}

TEST_F(SuspectedOwnerTest, age_stays_revoked_while_the_successor_loses_a_replica) {
  cut_data(a_, b_);
  cut_data(d_, b_);
  environment_.run_for(lifetime_ - 100ms);
  commit_repair(a_, c_);
  commit_repair(c_, d_);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  b_.crash_process(false);
  commit_repair(b_, e_);
  EXPECT_TRUE(has_record_after(lifetime_ - 100ms));
}

/// The owner bounds the number of a record's last write by those of other keys.
class BusyOwnerTest : public Scenario {
 protected:
  static constexpr std::size_t kFlowCount = 600;

  BusyOwnerTest() : Scenario(make_half_open_config()) {}

  static ClusterConfig make_half_open_config() {
    ClusterConfig config = make_config();
    config.settings.timeouts.tcp_half_open_ms = 10'000;
    return config;
  }

  /// Submits the SYNs of kFlowCount new flows in the partition of `flow_`.
  void submit_syns() {
    for (std::size_t count = 0; count < kFlowCount;) {
      if (Flow& flow = simulation_.clients.add_flow({}); flow.partition == flow_.partition) {
        simulation_.clients.submit_packet(flow, kSyn, kFirstIngress);
        environment_.run_for(100us);
        ++count;
      }
    }
    environment_.run_for(10ms);
  }

  /// Half of their timeout later, as many writes of other records stay unacknowledged.
  void save_records_and_delay_writes() {
    submit_syns();
    environment_.run_for(5s);
    ASSERT_EQ(count_records(b_), kFlowCount);
    cut_data(a_, b_);
    submit_syns();
    ASSERT_EQ(count_records(a_), 2 * kFlowCount);
  }
};

TEST_F(BusyOwnerTest, writes_of_other_records_delay_no_expiry) {
  save_records_and_delay_writes();
  environment_.run_for(8s);
  EXPECT_EQ(count_records(a_), kFlowCount);
}

TEST_F(BusyOwnerTest, writes_of_other_records_revoke_no_age) {
  save_records_and_delay_writes();
  environment_.run_for(cluster_.config.settings.max_hold + 100ms);
  b_.crash_process(false);
  commit_repair(a_, c_);
  commit_repair(b_, d_);
  environment_.run_for(7s);
  EXPECT_EQ(count_records(c_), kFlowCount);
}

}  // namespace
}  // namespace flowring::simulation

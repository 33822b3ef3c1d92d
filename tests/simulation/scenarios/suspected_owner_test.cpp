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
    cut_data(c_, b_);  // C requests no backfill, and acknowledges no write.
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

  const Duration timeout_ = cluster_.config.settings.timeouts.tcp_established_ms * 1ms;
};

TEST_F(SuspectedOwnerTest, sweep_expires_no_record_whose_age_the_replica_lacks) {
  cut_data(a_, b_);
  environment_.run_for(timeout_ + 1200ms);
  expect_verdict_without_write();
  recover_from_retired_copy();
  EXPECT_TRUE(has_record_after(100ms));
}

TEST_F(SuspectedOwnerTest, packet_expires_no_record_whose_age_the_replica_lacks) {
  cut_data(a_, b_);
  environment_.run_for(timeout_ + 1200ms);
  EXPECT_EQ(decide_packet(kData), kTimeout);
  expect_verdict_without_write();
  recover_from_retired_copy();
  EXPECT_TRUE(has_record_after(100ms));
}

TEST_F(SuspectedOwnerTest, packet_of_an_expired_record_runs_once_the_replica_has_its_age) {
  const auto cut = cut_data(a_, b_);
  environment_.run_for(timeout_ + 1200ms);
  const auto data = submit_packet(kData);
  const auto syn = submit_packet(kSyn);
  EXPECT_TRUE(stays_pending(data));
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(data), kDropUnknown);
  EXPECT_EQ(wait_for_verdict(syn), kAcceptNew);
}

TEST_F(SuspectedOwnerTest, unacknowledged_age_does_not_end_a_record_early) {
  cut_data(a_, b_);
  environment_.run_for(timeout_ - 100ms);
  expect_verdict_without_write();
  recover_from_retired_copy();
  EXPECT_TRUE(has_record_after(timeout_ - 100ms));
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
  EXPECT_TRUE(has_record_after(cluster_.config.settings.timeouts.tcp_closed_ms * 1ms + 50ms));
}

}  // namespace
}  // namespace flowring::simulation

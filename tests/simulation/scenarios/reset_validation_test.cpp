// What a new owner knows about a connection's acknowledgement numbers.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class ResetValidationTest : public Scenario {
 protected:
  static constexpr Packet kAdvance{PacketKind::kData, true, kAckNumbers[1]};

  ResetValidationTest() : Scenario(make_reset_config()) { open_connection(); }

  static ClusterConfig make_reset_config() {
    ClusterConfig config = make_long_timeout_config();
    config.settings.timeouts.tcp_half_closed_ms = kLongTimeout.count();
    return config;
  }

  /// The replica keeps the server's initial number, which the client's advance has written.
  void advance_locally() {
    decide_packet({PacketKind::kData, false, kAckNumbers[1]});
    decide_packet(kAdvance);
    decide_packet(kData);
  }

  Verdict decide_reset(std::uint32_t sequence) {
    return decide_packet({PacketKind::kTcpRst, false, sequence});
  }

  bool stays_open() {
    environment_.run_for(get_lifetime(&Timeouts::tcp_closed_ms) + 50ms);
    return decide_packet(kLookup) == kAcceptEstablished;
  }

  void crash_owner() {
    a_.crash_process(false);
    commit_repair(a_, c_);
  }
};

TEST_F(ResetValidationTest, planned_moves_keep_the_sequence_state) {
  advance_locally();
  add_complete_replica(c_);
  for (const ServiceProcess* card : {&c_, &b_}) {
    commit_step(StepKind::kTransfer, *card);
    commit_step(StepKind::kFinishTransfer, *card);
    EXPECT_EQ(decide_reset(kAckNumbers[1] - 1), kDropInvalid);
  }
  decide_packet({PacketKind::kTcpRstAtSegmentEnd, false, kAckNumbers[1] + 100});
  EXPECT_FALSE(stays_open());
}

TEST_F(ResetValidationTest, wrong_reset_after_a_crash_ends_nothing) {
  advance_locally();
  crash_owner();
  EXPECT_EQ(decide_reset(kAckNumbers[0] - 1), kDropInvalid);
  EXPECT_EQ(decide_reset(kAckNumbers[0]), kAcceptEstablished);
  EXPECT_EQ(decide_reset(kAckNumbers[1] - 1), kAcceptEstablished);
  EXPECT_TRUE(stays_open());
}

TEST_F(ResetValidationTest, late_duplicate_after_a_crash_and_a_move_verifies_no_stale_reset) {
  advance_locally();
  crash_owner();
  const auto send_stale_segments = [&] {
    decide_packet({PacketKind::kData, true, kAckNumbers[0]});
    EXPECT_EQ(decide_reset(kAckNumbers[0]), kAcceptEstablished);
    decide_packet({PacketKind::kTcpRstAtSegmentEnd, false, kAckNumbers[0]});
    EXPECT_TRUE(stays_open());
  };
  environment_.run_for(100ms);  // The duplicate then takes the steady path.
  send_stale_segments();
  commit_step(StepKind::kMarkComplete, c_);
  commit_step(StepKind::kTransfer, c_);
  commit_step(StepKind::kFinishTransfer, c_);
  send_stale_segments();
}

TEST_F(ResetValidationTest, right_reset_closes_again_a_segment_lifetime_after_a_crash) {
  advance_locally();
  crash_owner();
  const auto run_with_acknowledgements = [&](int second_count) {
    for (int index = 0; index < second_count; ++index) {
      decide_packet(kAdvance);
      environment_.run_for(1s);
    }
  };
  run_with_acknowledgements(117);
  EXPECT_EQ(decide_reset(kAckNumbers[1]), kAcceptEstablished);
  EXPECT_TRUE(stays_open());
  run_with_acknowledgements(5);
  EXPECT_EQ(decide_reset(kAckNumbers[1]), kAcceptEstablished);
  EXPECT_FALSE(stays_open());
}

TEST_F(ResetValidationTest, lower_bound_verifies_no_reset_after_a_segment_lifetime) {
  advance_locally();
  crash_owner();
  for (int second = 0; second < 122; ++second) {
    decide_packet(kData);
    environment_.run_for(1s);
  }
  EXPECT_EQ(decide_reset(kAckNumbers[0]), kAcceptEstablished);
  EXPECT_TRUE(stays_open());
}

TEST_F(ResetValidationTest, wrong_reset_after_a_merge_of_the_old_replica_ends_nothing) {
  advance_locally();
  a_.crash_process(false);
  commit_repair(b_, c_);
  commit_repair(a_, d_);
  EXPECT_EQ(decide_reset(kAckNumbers[0]), kAcceptEstablished);
  EXPECT_EQ(decide_reset(kAckNumbers[1] - 1), kAcceptEstablished);
  EXPECT_TRUE(stays_open());
}

// The RST closes A's record. B has only a lower bound, so there the re-sent RST changes nothing.
TEST_F(ResetValidationTest, resent_reset_overrides_the_close_in_a_retired_copy) {
  advance_locally();
  cut_data(a_, b_);
  const auto reset = submit_packet({PacketKind::kTcpRst, false, kAckNumbers[1]});
  const auto cut = cut_data(b_, c_);
  commit_repair(a_, c_);
  EXPECT_TRUE(stays_pending(reset));
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(reset), kAcceptEstablished);
  crash_and_repair(b_, d_);
  EXPECT_TRUE(stays_open());
}

TEST_F(ResetValidationTest, replica_has_the_numbers_of_an_idle_connection) {
  advance_locally();
  environment_.run_for(12s);
  crash_owner();
  EXPECT_EQ(decide_reset(kAckNumbers[0]), kDropInvalid);
  EXPECT_EQ(decide_reset(kAckNumbers[1]), kAcceptEstablished);
  EXPECT_FALSE(stays_open());
}

TEST_F(ResetValidationTest, right_reset_closes_after_a_crash_if_no_number_has_advanced) {
  decide_packet({PacketKind::kData, true});
  crash_owner();
  EXPECT_EQ(decide_reset(kAckNumbers[0]), kAcceptEstablished);
  EXPECT_FALSE(stays_open());
}

TEST_F(ResetValidationTest, unacknowledged_exact_age_revokes_no_saved_number) {
  cut_data(a_, b_);
  environment_.run_for(kLongTimeout / 8 + 3s);
  b_.crash_process(false);
  commit_repair(a_, c_);
  commit_repair(b_, d_);
  EXPECT_EQ(decide_reset(kAckNumbers[0]), kAcceptEstablished);
  EXPECT_FALSE(stays_open());
}

TEST_F(ResetValidationTest, retired_owner_revokes_saved_numbers_that_its_successor_lacks) {
  decide_packet({PacketKind::kData, false, kAckNumbers[1]});
  cut_data(a_, b_);
  cut_data(c_, b_);
  environment_.run_for(kLongTimeout / 8 + 3s);
  commit_repair(a_, c_);
  EXPECT_EQ(decide_packet(kAdvance), kAcceptEstablished);
  crash_and_repair(b_, d_);
  EXPECT_EQ(decide_reset(kAckNumbers[0]), kAcceptEstablished);
  EXPECT_TRUE(stays_open());
}

// Seed 84003006. A tracks the writes that save numbers by partition, so that of another connection
// revokes this one's. The right RST then stays unverified, which the checker must allow in a merge.
TEST_F(ResetValidationTest, merge_can_revoke_the_saved_numbers_of_a_handshake) {
  Flow& neighbor = add_flow_to_partition();
  for (const Packet& packet : {kSyn, kSynAck, kData, kAdvance}) {
    simulation_.clients.submit_packet(neighbor, packet, kFirstIngress);
    simulation_.wait_for_results();
  }
  cut_data(b_, a_);
  cut_data(c_, b_);
  environment_.run_for(kLongTimeout / 8 + 3s);
  commit_repair(a_, c_);
  crash_and_repair(b_, d_);
  EXPECT_EQ(decide_reset(kAckNumbers[0]), kAcceptEstablished);
  // A closed record would accept this stale RST.
  EXPECT_EQ(decide_reset(kAckNumbers[0] - 1), kDropInvalid);
}

TEST_F(ResetValidationTest, first_advance_of_a_saved_number_waits_for_the_replica) {
  decide_packet({PacketKind::kData, false, kAckNumbers[1]});
  environment_.run_for(12s);
  const auto cut = cut_data(a_, b_);
  EXPECT_EQ(decide_packet({PacketKind::kData, true}), kAcceptEstablished);
  const auto advance = submit_packet(kAdvance);
  EXPECT_TRUE(stays_pending(advance));
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(advance), kAcceptEstablished);
}

TEST_F(ResetValidationTest, right_reset_closes_after_a_crash_of_an_idle_half_closed_connection) {
  decide_packet(kFin);
  decide_packet(kAdvance);
  environment_.run_for(12s);
  crash_owner();
  EXPECT_EQ(decide_reset(kAckNumbers[1]), kAcceptEstablished);
  EXPECT_FALSE(stays_open());
}

TEST_F(ResetValidationTest, rollback_restores_no_number_as_current) {
  b_.pause_process();
  commit_repair(b_, nullptr);
  EXPECT_EQ(decide_packet(kAdvance), kAcceptEstablished);
  a_.crash_process(false);
  cluster_.start_member(a_.get_config().card_id);
  resume_controller();
  b_.resume_process();
  environment_.run_for(2s);
  EXPECT_EQ(decide_reset(kAckNumbers[0]), kAcceptEstablished);
  EXPECT_TRUE(stays_open());
}

TEST_F(ResetValidationTest, steady_packet_that_enters_another_sequence_range_is_replicated) {
  advance_locally();
  for (const std::uint32_t sequence : {kAckNumbers[1], kAckNumbers[2]}) {
    simulation_.clients.submit_packet(flow_, {PacketKind::kData, true, sequence}, kFirstIngress);
    simulation_.wait_for_results();
  }
  crash_owner();
  EXPECT_EQ(decide_reset(kAckNumbers[2] - 1), kDropInvalid);
}

}  // namespace
}  // namespace flowring::simulation

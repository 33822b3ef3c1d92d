// Schedules that have broken other replicated tables and firewalls.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

using KnownFailureTest = Scenario;

constexpr std::array kMoveStageNames = {
    "before_backfill", "after_backfill",        "after_mark_complete", "before_release",
    "after_release",   "after_finish_transfer", "after_remove_replica"};
constexpr std::array kParticipantNames = {"old_owner", "replica", "new_owner"};

/// Parameters: an index into kParticipantNames, and one into kMoveStageNames.
class CrashDuringMoveTest
    : public Scenario,
      public testing::WithParamInterface<std::tuple<std::size_t, std::size_t>> {};

// Covers a backup that is erased before its replacement is filled, a failover that races a
// migration, and a promoted replica that is unaware of a move.
TEST_P(CrashDuringMoveTest, connection_survives) {
  const auto [participant_index, stage_index] = GetParam();
  Network::CutId cut = 0;
  const auto begin_step = [&](StepKind kind) {
    cut = cut_data(a_, c_);
    commit_step(kind, c_);
  };
  const auto finish_step = [&] {
    network_.remove_cut(cut);
    environment_.run_for(5ms);
  };
  const std::array<std::function<void()>, kMoveStageNames.size()> stages = {
      [&] { begin_step(StepKind::kAddReplica); },
      finish_step,
      [&] { commit_step(StepKind::kMarkComplete, c_); },
      [&] { begin_step(StepKind::kTransfer); },
      finish_step,
      [&] { commit_step(StepKind::kFinishTransfer, c_); },
      [&] { commit_step(StepKind::kRemoveReplica, a_); }};

  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
  std::for_each_n(stages.begin(), stage_index + 1, [](const auto& run_stage) { run_stage(); });
  const auto syn_ack = submit_packet(kSynAck);
  std::array{&a_, &b_, &c_}[participant_index]->crash_process(false);
  network_.remove_cut(cut);
  resume_controller();
  EXPECT_EQ(wait_for_verdict(syn_ack), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

INSTANTIATE_TEST_SUITE_P(, CrashDuringMoveTest,
                         testing::Combine(testing::Range<std::size_t>(0, kParticipantNames.size()),
                                          testing::Range<std::size_t>(0, kMoveStageNames.size())),
                         [](const auto& info) {
                           return fmt::format("{}_{}", kParticipantNames[std::get<0>(info.param)],
                                              kMoveStageNames[std::get<1>(info.param)]);
                         });

TEST_F(KnownFailureTest, promoted_replica_ignores_an_older_ring_update) {
  open_connection();
  const auto cut = cut_link(cluster_.injector, b_);
  withhold_log(b_);
  commit_step(StepKind::kAddReplica, c_);
  cluster_.injector.send_log(b_, true);
  environment_.run_for(1ms);
  commit_repair(a_, d_);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);  // B fetches the log from another card.
  network_.remove_cut(cut);
  environment_.run_for(5ms);
  EXPECT_EQ(b_.get_state().get_version(), cluster_.get_state().get_version());
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(KnownFailureTest, record_deleted_during_its_backfill_stays_deleted) {
  open_connection();
  const auto cut = cut_data(a_, c_);
  commit_step(StepKind::kAddReplica, c_);
  const auto deletion = submit_packet(kDelete);
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(deletion), kAcceptEstablished);
  ASSERT_TRUE(has_complete_copy(c_));
  commit_step(StepKind::kMarkComplete, c_);
  commit_step(StepKind::kTransfer, c_);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(KnownFailureTest, abandoned_backfill_revives_nothing_when_a_partition_moves_and_returns) {
  open_connection();
  const auto cut = cut_data(a_, c_);
  commit_step(StepKind::kAddReplica, c_);
  commit_step(StepKind::kRemoveReplica, c_);
  EXPECT_EQ(decide_packet(kDelete), kAcceptEstablished);
  commit_step(StepKind::kAddReplica, c_);
  network_.remove_cut(cut);
  ASSERT_TRUE(environment_.run_until([&] { return has_complete_copy(c_); }, 50ms));
  commit_step(StepKind::kMarkComplete, c_);
  commit_step(StepKind::kTransfer, c_);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);

  commit_step(StepKind::kFinishTransfer, c_);
  commit_step(StepKind::kRemoveReplica, a_);
  open_connection();
  add_complete_replica(a_);
  commit_step(StepKind::kTransfer, a_);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(KnownFailureTest, delayed_expiry_empties_both_copies) {
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);  // Both copies have its exact age.
  const auto cut = cut_data(a_, b_);
  EXPECT_TRUE(environment_.run_until([&] { return count_records(a_) == 0; }, 5s));
  EXPECT_EQ(count_records(b_), 1);
  network_.remove_cut(cut);
  EXPECT_TRUE(environment_.run_until([&] { return find_leak(cluster_).empty(); }, 10ms));
}

TEST_F(KnownFailureTest, tuple_is_reused_across_failovers) {
  open_connection();
  EXPECT_EQ(decide_packet(kReset), kAcceptEstablished);
  commit_repair(a_, c_);
  open_connection();
  for (const Packet& packet : {kFin, Packet{PacketKind::kTcpFin, true}, kData}) {
    EXPECT_EQ(decide_packet(packet), kAcceptEstablished);
  }
  b_.crash_process(false);
  commit_repair(b_, d_);
  open_connection();
}

TEST_F(KnownFailureTest,
       owner_that_pauses_for_a_minute_with_an_unacknowledged_write_has_no_effect) {
  resume_controller();
  const auto cut = cut_data(b_, a_);
  const auto syn = submit_packet(kSyn);
  a_.pause_process(true);
  const auto syn_ack = submit_packet(kSynAck);
  EXPECT_EQ(get_action(wait_for_verdict(syn)), Action::kAccept);
  EXPECT_EQ(wait_for_verdict(syn_ack), kAcceptEstablished);
  environment_.run_for(60s);
  open_connection();
  network_.remove_cut(cut);
  a_.resume_process();
  simulation_.wait_until_recovered();
  EXPECT_EQ(get_assignment().owner.holder, a_.node_id);
  environment_.run_for(get_lifetime(&Timeouts::tcp_half_open_ms) + 50ms);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(KnownFailureTest, no_one_way_cut_loses_an_acknowledged_write) {
  resume_controller();
  const std::array<const Process*, 4> processes = {&a_, &b_, &interface_, &controller_};
  for (const Process* sender : processes) {
    for (const Process* receiver : processes) {
      const auto cut = cut_link(*sender, *receiver);
      EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
      environment_.run_for(250ms);
      EXPECT_EQ(decide_packet(kSynAck), kAcceptEstablished);
      network_.remove_cut(cut);
      EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
      simulation_.wait_until_recovered();
      environment_.run_for(2s);
    }
  }
}

TEST_F(KnownFailureTest, promoted_replica_accepts_segments_far_beyond_the_handshake) {
  resume_controller();
  open_connection();
  std::uint32_t sequence = kData.sequence;
  for (; sequence < 100'000'000; sequence += 1'000'000) {
    EXPECT_EQ(decide_packet({PacketKind::kData, false, sequence}), kAcceptEstablished);
  }
  a_.crash_process(false);
  EXPECT_EQ(decide_packet({PacketKind::kData, false, sequence}), kAcceptEstablished);
  EXPECT_EQ(decide_packet({PacketKind::kTcpFin, false, sequence}), kAcceptEstablished);
}

TEST_F(KnownFailureTest, delayed_update_does_not_undo_a_handshake) {
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
  const auto cut = cut_data(a_, b_);
  const auto syn_ack = submit_packet(kSynAck);
  commit_repair(a_, c_);
  EXPECT_EQ(wait_for_verdict(syn_ack), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  network_.remove_cut(cut);
  environment_.run_for(get_lifetime(&Timeouts::tcp_half_open_ms) + 50ms);
  EXPECT_EQ(decide_packet(kLookup), kAcceptEstablished);
  b_.crash_process(false);
  commit_repair(b_, d_);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(KnownFailureTest, restarted_replica_has_idle_connections_once_it_is_ready) {
  resume_controller();
  open_connection();
  b_.crash_process(false);
  const MemberProcess& replica = cluster_.start_member(b_.get_config().card_id);
  ASSERT_TRUE(environment_.run_until([&] { return replica.get_state().get_version() != 0; }, 1s));
  cluster_.run_command(WaitUntilBalancedCommand{{replica.get_config().card_id}});
  a_.crash_process(false);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  EXPECT_EQ(get_assignment().owner.holder, replica.node_id);
}

class LongTimeoutTest : public Scenario {
 protected:
  static ClusterConfig make_long_timeout_config() {
    ClusterConfig config = make_config();
    config.settings.timeouts.tcp_established_ms = 120'000;
    return config;
  }

  LongTimeoutTest() : Scenario(make_long_timeout_config()) {}
};

TEST_F(LongTimeoutTest, replica_does_not_expire_an_active_connection) {
  resume_controller();
  open_connection();
  for (int index = 0; index < 60; ++index) {
    environment_.run_for(10s);
    ASSERT_EQ(decide_packet(kData), kAcceptEstablished);
  }
  a_.crash_process(false);
  EXPECT_EQ(decide_packet({PacketKind::kData, true}), kAcceptEstablished);
}

}  // namespace
}  // namespace flowring::simulation

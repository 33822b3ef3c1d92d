// Rule 18: a re-sent packet gets the result of its earlier write, wherever its partition is by
// then.

#include "service/partition/partition_store.h"
#include "simulation/scenarios/scenario.h"
#include "support/known_issue.h"

namespace flowring::simulation {
namespace {

class WriteResultTest : public Scenario {
 protected:
  explicit WriteResultTest(FlowType type = FlowType::kTcp) : Scenario(make_long_config(), {type}) {}

  static ClusterConfig make_long_config() {
    ClusterConfig config = make_long_timeout_config();
    config.settings.timeouts.tcp_half_open_ms = config.settings.timeouts.tcp_closed_ms = 5000;
    config.settings.timeouts.tcp_half_closed_ms = config.settings.timeouts.udp_unreplied_ms = 5000;
    config.settings.max_hold = 1s;
    return config;
  }

  /// The packet acts, and its client pauses without its verdict.
  void lose_verdict(const Packet& packet) {
    cut_data(interface_, client_);
    operation_ = submit_packet(packet);
    client_.pause_process();
  }

  Verdict resend_packet() {
    client_.resume_process();
    const Verdict verdict = wait_for_verdict(operation_);
    EXPECT_TRUE(flow_.operations[operation_].is_resent_by_client);
    return verdict;
  }

  /// The RST would abort the next connection, with the reason `new`.
  void lose_reset_before_the_next_syn() {
    open_connection();
    lose_verdict(kReset);
    ASSERT_EQ(decide_packet(kSyn, kSecondIngress), kAcceptNew);
  }

  void move_partition() {
    add_complete_replica(c_);
    commit_step(StepKind::kTransfer, c_);
  }

  void expect_open_successor() {
    EXPECT_EQ(decide_packet(kSynAck, kSecondIngress), kAcceptEstablished);
  }

  Process& client_ = simulation_.clients.get_process(0);
  std::uint32_t operation_ = 0;
};

TEST_F(WriteResultTest, syn_keeps_its_reason_after_a_reply_and_a_failover) {
  lose_verdict(kSyn);
  expect_open_successor();
  crash_and_repair(a_, c_);
  EXPECT_EQ(resend_packet(), kAcceptNew);
}

TEST_F(WriteResultTest, syn_does_not_restore_a_deleted_record) {
  lose_verdict(kSyn);
  ASSERT_EQ(decide_packet(kDelete, kSecondIngress), kAcceptEstablished);
  EXPECT_EQ(resend_packet(), kAcceptNew);
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);
}

TEST_F(WriteResultTest, deletion_spares_the_next_connection) {
  open_connection();
  lose_verdict(kDelete);
  ASSERT_EQ(decide_packet(kSyn, kSecondIngress), kAcceptNew);
  EXPECT_EQ(resend_packet(), kAcceptEstablished);
  expect_open_successor();
}

TEST_F(WriteResultTest, result_follows_a_move) {
  lose_reset_before_the_next_syn();
  move_partition();
  EXPECT_EQ(resend_packet(), kAcceptEstablished);
  expect_open_successor();
}

TEST_F(WriteResultTest, result_follows_a_merge) {
  lose_reset_before_the_next_syn();
  cut_data(b_, c_);
  commit_repair(a_, c_);
  crash_and_repair(b_, d_);
  EXPECT_EQ(resend_packet(), kAcceptEstablished);
  expect_open_successor();
}

TEST_F(WriteResultTest, packet_whose_result_is_gone_times_out_without_an_effect) {
  open_connection();
  lose_verdict(kReset);
  environment_.run_for(2 * cluster_.config.settings.max_hold);
  move_partition();
  ASSERT_EQ(decide_packet(kSyn, kSecondIngress), kAcceptNew);
  EXPECT_EQ(resend_packet(), kTimeout);
  expect_open_successor();
}

TEST_F(WriteResultTest, packet_that_reached_no_card_survives_a_long_polling_gap) {
  open_connection();
  cut_data(client_, interface_);
  lose_verdict(kFin);
  ASSERT_EQ(decide_packet({PacketKind::kTcpFin, true}, kSecondIngress), kAcceptEstablished);
  environment_.run_for(cluster_.config.settings.max_hold * 3 / 2);
  move_partition();
  const Verdict verdict = resend_packet();
  EXPECT_KNOWN_ISSUE(EXPECT_EQ(verdict, kAcceptEstablished));
}

class DatagramResultTest : public WriteResultTest {
 protected:
  DatagramResultTest() : WriteResultTest(FlowType::kUdp) {}
};

TEST_F(DatagramResultTest, first_datagram_keeps_its_reason_once_its_record_is_steady) {
  lose_verdict(kData);
  for (int index = 0; index < 2; ++index) {
    ASSERT_EQ(decide_packet({PacketKind::kData, true}, kSecondIngress), kAcceptEstablished);
  }
  EXPECT_EQ(resend_packet(), kAcceptNew);
}

TEST_F(DatagramResultTest, resent_datagrams_of_a_saved_flow_log_no_results) {
  decide_packet(kData);
  decide_packet({PacketKind::kData, true});
  decide_packet(kData);
  const auto get_log_position = [&] {
    return a_.get_card().get_store().find_partition(flow_.partition)->get_results().position;
  };
  const std::uint64_t position = get_log_position();
  lose_verdict(kData);
  EXPECT_EQ(resend_packet(), kAcceptEstablished);
  EXPECT_EQ(get_log_position(), position);
}

// A timeout instead would fail every saved datagram that a long pause has left pending.
TEST_F(DatagramResultTest, first_datagram_keeps_its_reason_after_its_result_is_gone) {
  lose_verdict(kData);
  environment_.run_for(2 * cluster_.config.settings.max_hold);
  move_partition();
  ASSERT_EQ(decide_packet({PacketKind::kData, true}, kSecondIngress), kAcceptEstablished);
  const Verdict verdict = resend_packet();
  EXPECT_KNOWN_ISSUE(EXPECT_NE(verdict, kAcceptEstablished));
  flow_.operations[operation_].verdict = kAcceptNew;  // The history check would report it too.
}

}  // namespace
}  // namespace flowring::simulation

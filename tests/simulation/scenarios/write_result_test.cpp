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

  /// A FIN that its interface card has rejected as late waits in the paused client, until C has a
  /// copy whose results start after its submission.
  void keep_fin_unsent_through_a_backfill() {
    open_connection();
    const auto cut = cut_data(client_, interface_);
    operation_ = submit_packet(kFin);
    client_.pause_process();
    ASSERT_EQ(decide_packet({PacketKind::kTcpFin, true}, kSecondIngress), kAcceptEstablished);
    environment_.run_for(3 * cluster_.config.settings.max_hold);
    network_.remove_cut(cut);
    add_complete_replica(c_);
    commit_step(StepKind::kRemoveReplica, b_);
  }

  void expect_open_successor() {
    EXPECT_EQ(decide_packet(kSynAck, kSecondIngress), kAcceptEstablished);
  }

  std::uint32_t get_last_result_time_ms(const ServiceProcess& card) const {
    return card.get_card().get_store().find_partition(flow_.partition)->get_results().time_ms;
  }

  /// Adds the results of a flood in another partition until `card` discards its older ones.
  void overflow_result_log(const ServiceProcess& card) {
    // Half a million simulated packets would take too long.
    ResultLog& log = const_cast<PartitionStore&>(card.get_card().get_store()).get_result_log();
    ResultChain chain;
    const std::uint32_t time_ms = get_last_result_time_ms(card);
    for (int index = 0; index < 600'000; ++index) {
      log.add_result(chain, {0, time_ms, WriteResult{0, kAcceptNew}}, time_ms);
    }
    ASSERT_LT(log.get_size(), 600'000);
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

TEST_F(WriteResultTest, packet_that_is_resent_after_a_merge_times_out_without_an_effect) {
  lose_reset_before_the_next_syn();
  cut_data(b_, c_);
  commit_repair(a_, c_);
  crash_and_repair(b_, d_);
  EXPECT_EQ(resend_packet(), kTimeout);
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

TEST_F(WriteResultTest, reset_whose_result_a_flood_discards_times_out_without_an_effect) {
  lose_reset_before_the_next_syn();
  overflow_result_log(b_);
  crash_and_repair(a_, c_);
  EXPECT_EQ(resend_packet(), kTimeout);
  expect_open_successor();
}

TEST_F(WriteResultTest, reset_keeps_its_verdict_through_a_flood_and_one_failure) {
  open_connection();
  lose_verdict(kReset);
  overflow_result_log(a_);
  const Verdict verdict = resend_packet();
  EXPECT_KNOWN_ISSUE(EXPECT_EQ(verdict, kAcceptEstablished));
}

TEST_F(WriteResultTest, flood_that_discards_results_fails_no_segment_of_an_open_connection) {
  open_connection();
  lose_verdict(kData);
  ASSERT_EQ(decide_packet({PacketKind::kTcpFin, true}, kSecondIngress), kAcceptEstablished);
  ASSERT_EQ(decide_packet(kData, kSecondIngress), kAcceptEstablished);
  overflow_result_log(a_);
  EXPECT_EQ(resend_packet(), kAcceptEstablished);
}

TEST_F(WriteResultTest, final_ack_whose_result_is_gone_is_not_dropped_after_a_deletion) {
  ASSERT_EQ(decide_packet(kSyn), kAcceptNew);
  ASSERT_EQ(decide_packet(kSynAck), kAcceptEstablished);
  lose_verdict(kData);
  ASSERT_EQ(decide_packet(kDelete, kSecondIngress), kAcceptEstablished);
  overflow_result_log(a_);
  EXPECT_EQ(resend_packet(), kTimeout);
}

// Seed 112009905. The present record accepts the ACK, but that of its next write would drop it.
TEST_F(WriteResultTest, last_ack_whose_result_is_gone_is_not_dropped_before_its_next_write) {
  open_connection();
  ASSERT_EQ(decide_packet(kFin), kAcceptEstablished);
  ASSERT_EQ(decide_packet({PacketKind::kTcpFin, true}), kAcceptEstablished);
  cut_data(interface_, client_);
  operation_ = submit_packet(kData);
  overflow_result_log(a_);
  ASSERT_EQ(decide_packet(kSyn, kSecondIngress), kAcceptNew);
  submit_packet(kSynAck);
  submit_packet(kData);
  EXPECT_EQ(wait_for_verdict(operation_), kTimeout);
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

TEST_F(WriteResultTest, packet_first_sent_after_a_polling_gap_survives_its_owners_crash) {
  keep_fin_unsent_through_a_backfill();
  cut_data(interface_, a_);
  client_.resume_process();
  environment_.run_for(5ms);
  crash_and_repair(a_, d_);
  EXPECT_EQ(wait_for_verdict(operation_), kAcceptEstablished);
  EXPECT_TRUE(flow_.operations[operation_].is_resent);
}

TEST_F(WriteResultTest, packet_first_sent_after_a_polling_gap_survives_its_interface_card) {
  keep_fin_unsent_through_a_backfill();
  commit_step(StepKind::kTransfer, c_);
  cut_data(client_, interface_);
  EXPECT_EQ(resend_packet(), kAcceptEstablished);
}

/// After a gap, an accepted segment must not move behind the write of a later one of its ingress.
class SegmentOrderTest : public WriteResultTest {
 protected:
  static constexpr Packet kServerData{PacketKind::kData, true};

  /// Both packets run, and their client pauses without their verdicts.
  void lose_verdicts(const Packet& first_packet, const Packet& second_packet) {
    cut_data(interface_, client_);
    operation_ = submit_packet(first_packet);
    submit_packet(second_packet);
    client_.pause_process();
  }

  /// Seed 124000345. The client's ACK is dropped. The server's marks the record as replied, which
  /// the reason of the RST shows. The closed record would accept both.
  void lose_stray_acknowledgements() {
    ASSERT_EQ(decide_packet(kSyn), kAcceptNew);
    lose_verdicts(kData, kServerData);
    ASSERT_EQ(decide_packet(kReset, kSecondIngress), kAcceptEstablished);
    ASSERT_EQ(decide_packet(kSynAck, kSecondIngress), kAcceptEstablished);
  }

  /// The second segment ends the handshake.
  void lose_final_acknowledgement() {
    ASSERT_EQ(decide_packet(kSyn), kAcceptNew);
    ASSERT_EQ(decide_packet(kSynAck), kAcceptEstablished);
    lose_verdicts(kServerData, kData);
  }

  /// C becomes the owner, and merges the retired copy of A.
  void merge_retired_copy() {
    cut_data(b_, c_);
    commit_repair(a_, c_);
    crash_and_repair(b_, d_);
  }

  void expect_verdicts(Verdict expected_verdict) {
    EXPECT_EQ(resend_packet(), expected_verdict);
    EXPECT_EQ(wait_for_verdict(operation_ + 1), expected_verdict);
  }
};

TEST_F(SegmentOrderTest, dropped_segment_is_not_accepted_after_a_merge) {
  lose_stray_acknowledgements();
  merge_retired_copy();
  expect_verdicts(kTimeout);
}

TEST_F(SegmentOrderTest, dropped_segment_is_not_accepted_after_an_overflow) {
  lose_stray_acknowledgements();
  overflow_result_log(a_);
  expect_verdicts(kTimeout);
}

TEST_F(SegmentOrderTest, dropped_segment_is_not_accepted_after_an_overflow_on_the_replica) {
  lose_stray_acknowledgements();
  overflow_result_log(b_);
  crash_and_repair(a_, c_);
  expect_verdicts(kTimeout);
}

TEST_F(SegmentOrderTest, dropped_segment_is_not_accepted_after_a_backfill_without_its_results) {
  lose_stray_acknowledgements();
  overflow_result_log(a_);
  move_partition();
  expect_verdicts(kTimeout);
}

TEST_F(SegmentOrderTest, dropped_segment_is_not_accepted_by_the_next_connection) {
  lose_stray_acknowledgements();
  ASSERT_EQ(decide_packet(kDelete, kSecondIngress), kAcceptEstablished);
  ASSERT_EQ(decide_packet(kSyn, kSecondIngress), kAcceptNew);
  expect_open_successor();
  ASSERT_EQ(decide_packet(kData, kSecondIngress), kAcceptEstablished);
  overflow_result_log(a_);
  expect_verdicts(kTimeout);
}

// C has the record from a write of rule 9, and can reach neither earlier copy.
TEST_F(SegmentOrderTest, dropped_segment_is_not_accepted_by_an_incomplete_owner) {
  lose_stray_acknowledgements();
  cut_data(b_, c_);
  cut_data(c_, a_);
  commit_repair(b_, c_);
  const std::uint32_t segment = submit_packet(kData, kSecondIngress);
  a_.pause_process();
  commit_repair(a_, d_);
  wait_for_verdict(segment);
  ASSERT_FALSE(has_complete_copy(c_));
  expect_verdicts(kTimeout);
  a_.resume_process();
}

TEST_F(SegmentOrderTest, picked_up_segment_is_not_established_after_an_overflow) {
  commit_entry([&](EntryBuilder& builder) {
    Settings settings = cluster_.get_state().get_settings();
    settings.tcp_pickup_duration = 10s;
    builder.set_settings(settings);
  });
  ASSERT_EQ(decide_packet(kLookup), kDropUnknown);  // With a lease, the short path does the pickup.
  lose_verdict(kData);
  ASSERT_EQ(get_record(b_).state, RecordState::kUnreplied);
  // A reply that is no payload.
  ASSERT_EQ(decide_packet({PacketKind::kTcpFin, true}, kSecondIngress), kAcceptEstablished);
  ASSERT_EQ(decide_packet(kData, kSecondIngress), kAcceptEstablished);
  overflow_result_log(a_);
  EXPECT_EQ(resend_packet(), kTimeout);
  // The checker's model has no pickup.
  ASSERT_EQ(decide_packet(kDelete), kAcceptEstablished);
  flow_.operations.clear();
}

// The lookup precedes a write of the first connection, so it cannot have run between the two.
TEST_F(SegmentOrderTest, lookup_does_not_miss_after_a_gap) {
  open_connection();
  lose_verdict(kLookup);
  ASSERT_EQ(decide_packet(kDelete, kSecondIngress), kAcceptEstablished);
  overflow_result_log(a_);
  EXPECT_EQ(resend_packet(), kTimeout);
}

TEST_F(SegmentOrderTest, segments_of_an_ordinary_handshake_survive_an_overflow_and_a_crash) {
  lose_final_acknowledgement();
  overflow_result_log(b_);
  crash_and_repair(a_, c_);
  expect_verdicts(kAcceptEstablished);
}

TEST_F(SegmentOrderTest, segments_of_an_ordinary_handshake_survive_a_merge) {
  lose_final_acknowledgement();
  merge_retired_copy();
  expect_verdicts(kAcceptEstablished);
}

TEST_F(SegmentOrderTest, stray_acknowledgement_before_the_first_attempt_fails_no_segment) {
  ASSERT_EQ(decide_packet(kSyn), kAcceptNew);
  ASSERT_EQ(decide_packet(kServerData), kAcceptEstablished);
  expect_open_successor();
  environment_.run_for(20ms);
  lose_verdicts(kServerData, kData);
  overflow_result_log(b_);
  crash_and_repair(a_, c_);
  expect_verdicts(kAcceptEstablished);
}

TEST_F(SegmentOrderTest, stray_acknowledgement_fails_no_segment_without_a_gap) {
  lose_stray_acknowledgements();
  crash_and_repair(a_, c_);
  EXPECT_EQ(resend_packet(), kDropInvalid);
  EXPECT_EQ(wait_for_verdict(operation_ + 1), kAcceptEstablished);
}

/// A backfill takes several steps, so its results can arrive without their entries.
class PartialBackfillTest : public Scenario {
 protected:
  PartialBackfillTest() : Scenario(make_slow_config()) {}

  static ClusterConfig make_slow_config() {
    ClusterConfig config = make_config();
    config.cpu_costs.table_entry = 25us;
    return config;
  }

  /// Opens flows of the partition that a backfill sends before `flow_`.
  void open_earlier_flows(int flow_count) {
    Clients& clients = simulation_.clients;
    const auto get_id = [&](const Flow& flow) {
      return clients.visit_request(flow, [](const auto& request) { return request.id; });
    };
    for (Flow flow{.port = 10'000}; flow_count != 0; ++flow.port) {
      flow.index = static_cast<std::uint16_t>(clients.get_flows().size());
      const FlowId id = get_id(flow);
      if (get_partition(id.get_hash(), cluster_.config.partition_count) == flow_.partition &&
          id.get_position() < get_id(flow_).get_position()) {
        clients.submit_packet(clients.add_flow(flow), kSyn, kSecondIngress);
        --flow_count;
      }
    }
    simulation_.wait_for_results();
  }
};

// Seed 86005637. B's retired copy lacks the FIN, so its result must not count.
TEST_F(PartialBackfillTest, result_of_an_unfinished_backfill_gives_no_verdict) {
  open_connection();
  open_earlier_flows(200);
  cut_data(a_, b_);
  const auto fin = submit_packet(kFin);
  withhold_log(interface_);
  commit_repair(b_, c_);
  const auto has_results = [&] {
    return c_.get_card().get_store().find_partition(flow_.partition)->get_results().position != 0;
  };
  ASSERT_TRUE(environment_.run_until(has_results, 50ms));
  crash_and_repair(a_, d_);
  cluster_.injector.send_log(interface_);
  EXPECT_EQ(wait_for_verdict(fin), kTimeout);
}

class DatagramResultTest : public WriteResultTest {
 protected:
  DatagramResultTest() : WriteResultTest(FlowType::kUdp) {}

  static constexpr Packet kReply{PacketKind::kData, true};

  /// C gets the replied record from a write of rule 9, and becomes its owner without a backfill.
  void promote_replica_without_results() {
    lose_verdict(kData);
    const auto cut = cut_data(c_, a_);
    commit_repair(b_, c_);
    const std::uint32_t reply = submit_packet(kReply, kSecondIngress);
    a_.pause_process();
    commit_repair(a_, d_);
    ASSERT_EQ(wait_for_verdict(reply), kAcceptEstablished);
    network_.remove_cut(cut);
  }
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

// The result may be `timeout`, but not `established`.
TEST_F(DatagramResultTest, first_datagram_keeps_its_reason_after_its_result_is_gone) {
  lose_verdict(kData);
  environment_.run_for(2 * cluster_.config.settings.max_hold);
  move_partition();
  ASSERT_EQ(decide_packet(kReply, kSecondIngress), kAcceptEstablished);
  EXPECT_EQ(resend_packet(), kTimeout);
}

TEST_F(DatagramResultTest, datagram_of_an_unchanged_flow_needs_no_result) {
  decide_packet(kData);
  decide_packet(kReply);
  environment_.run_for(50ms);
  lose_verdict(kData);
  move_partition();  // The copied results count as new, so their loss leaves a gap.
  overflow_result_log(c_);
  EXPECT_EQ(resend_packet(), kAcceptEstablished);
}

TEST_F(DatagramResultTest, first_datagram_whose_result_a_flood_discards_times_out) {
  lose_verdict(kData);
  ASSERT_EQ(decide_packet(kReply, kSecondIngress), kAcceptEstablished);
  overflow_result_log(b_);
  crash_and_repair(a_, c_);
  EXPECT_EQ(resend_packet(), kTimeout);
}

// Seeds 31008992 and 31010957.
TEST_F(DatagramResultTest, incomplete_owner_does_not_call_the_first_datagram_established) {
  cut_data(b_, c_);
  promote_replica_without_results();
  ASSERT_FALSE(has_complete_copy(c_));
  EXPECT_EQ(resend_packet(), kTimeout);
  a_.resume_process();
}

TEST_F(DatagramResultTest, first_datagram_is_not_established_after_a_merge_that_omits_its_entry) {
  promote_replica_without_results();
  a_.resume_process();
  ASSERT_TRUE(environment_.run_until([&] { return has_complete_copy(c_); }, 100ms));
  EXPECT_EQ(resend_packet(), kTimeout);
}

// Seed 41010108.
TEST_F(DatagramResultTest, datagram_keeps_its_verdict_if_a_later_one_follows_a_deletion) {
  for (const Packet& packet : {kData, kReply, kData}) {
    decide_packet(packet);
  }
  cut_data(interface_, client_);
  operation_ = submit_packet(kData);
  environment_.run_for(6ms);
  ASSERT_EQ(decide_packet(kDelete, kSecondIngress), kAcceptEstablished);
  const std::uint32_t later = submit_packet(kData);
  client_.pause_process();
  EXPECT_EQ(resend_packet(), kAcceptEstablished);
  EXPECT_EQ(wait_for_verdict(later), kAcceptNew);
}

// Seed 31006397. The datagram wrote nothing, and the later one has its verdict of the old policy.
TEST_F(DatagramResultTest, datagram_is_not_denied_by_a_newer_policy_than_its_successor) {
  simulation_.monitor.get_policy_timeline(flow_.port);
  for (int index = 0; index < 2; ++index) {
    ASSERT_EQ(decide_packet(kData), kAcceptNew);
  }
  cut_data(interface_, client_);
  operation_ = submit_packet(kData);
  const std::uint32_t reply = submit_packet(kReply);
  environment_.run_for(cluster_.config.settings.suspicion_timeout / 2);
  client_.pause_process();
  ASSERT_EQ(decide_packet(kData, kSecondIngress), kAcceptEstablished);
  commit_entry([&](EntryBuilder& builder) {
    builder.stage_policy(make_policy_text(flow_.port));
    builder.activate_policy();
  });
  EXPECT_EQ(resend_packet(), kAcceptNew);
  EXPECT_EQ(wait_for_verdict(reply), kAcceptEstablished);
}

}  // namespace
}  // namespace flowring::simulation

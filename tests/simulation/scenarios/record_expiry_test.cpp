// A record expires max_hold after its timeout, so a packet that was submitted in time finds it.

#include "service/partition/partition_store.h"
#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class RecordExpiryTest : public Scenario {
 protected:
  RecordExpiryTest() : Scenario(make_long_hold_config()) {}

  /// A packet can wait for longer than a pass of the expiry sweep.
  static ClusterConfig make_long_hold_config() {
    ClusterConfig config = make_config();
    config.settings.timeouts = {.tcp_half_open_ms = 3000,
                                .tcp_established_ms = kIdleTimeout.count(),
                                .tcp_half_closed_ms = 3000,
                                .tcp_closed_ms = 3000,
                                .port_overrides = {}};
    config.settings.max_hold = kMaxHold;
    return config;
  }

  void open_almost_expired_connection() {
    open_connection();
    environment_.run_for(kIdleTimeout - 100ms);
  }

  /// Returns `idle_time` after the connection's last packet, on the clock of its owner.
  void open_idle_connection(Duration idle_time) {
    open_connection();
    environment_.run_for(a_.to_simulated_duration(idle_time));
  }

  /// The packet reaches no card in time, and its client does not poll until end_polling_gap().
  std::uint32_t submit_packet_before_polling_gap(const Packet& packet = kData) {
    decide_packet(kLookup);  // Renews the client's reading of the card's clock.
    client_cut_ = cut_data(client_, interface_);
    const auto operation = submit_packet(packet);
    client_.pause_process();
    return operation;
  }

  void end_polling_gap() {
    network_.remove_cut(client_cut_);
    environment_.run_for(1ms);
    client_.resume_process();
  }

  void set_idle_timeout(std::chrono::milliseconds timeout) {
    Settings settings = cluster_.get_state().get_settings();
    settings.timeouts.tcp_established_ms = timeout.count();
    commit_entry([&](EntryBuilder& builder) { builder.set_settings(settings); });
  }

  void TearDown() override {
    set_idle_timeout(kIdleTimeout);
    Scenario::TearDown();
  }

  static constexpr std::chrono::milliseconds kIdleTimeout = 4s;
  static constexpr std::chrono::milliseconds kMaxHold = 2s;
  Process& client_ = simulation_.clients.get_process(0);
  Network::CutId client_cut_ = 0;
};

TEST_F(RecordExpiryTest, record_does_not_expire_while_its_packet_awaits_a_new_owner) {
  open_almost_expired_connection();
  a_.pause_process();
  const auto data = submit_packet(kData);
  environment_.run_for(1500ms);
  commit_repair(a_, c_);
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
  a_.resume_process();
}

TEST_F(RecordExpiryTest, record_does_not_expire_while_its_packet_awaits_a_new_replica) {
  open_almost_expired_connection();
  b_.pause_process();
  const auto data = submit_packet(kData);
  environment_.run_for(1500ms);
  commit_repair(b_, c_);
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
  b_.resume_process();
}

TEST_F(RecordExpiryTest, sweep_keeps_a_record_whose_packet_waits_in_an_interface_card) {
  open_almost_expired_connection();
  const auto cut = cut_data(interface_, a_);
  const auto data = submit_packet(kData);
  environment_.run_for(1500ms);
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
}

TEST_F(RecordExpiryTest, record_does_not_expire_while_its_packet_awaits_another_interface_card) {
  open_connection();
  environment_.run_for(a_.to_simulated_duration(kIdleTimeout - 12ms));
  interface_.pause_process();
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  interface_.resume_process();
}

TEST_F(RecordExpiryTest, record_does_not_expire_during_a_short_pause_of_its_interface_card) {
  open_connection();
  environment_.run_for(a_.to_simulated_duration(kIdleTimeout - 12ms));
  EXPECT_EQ(decide_packet(kLookup), kAcceptEstablished);  // Gives the client a clock reading.
  interface_.pause_process();
  const auto data = submit_packet(kData);
  environment_.run_for(15ms);
  interface_.resume_process();
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
}

TEST_F(RecordExpiryTest, record_does_not_expire_while_its_fin_waits) {
  open_almost_expired_connection();
  a_.pause_process();
  const auto fin = submit_packet(kFin);
  environment_.run_for(500ms);
  a_.resume_process();
  EXPECT_EQ(wait_for_verdict(fin), kAcceptEstablished);
}

TEST_F(RecordExpiryTest, record_does_not_expire_while_its_reset_waits) {
  open_almost_expired_connection();
  a_.pause_process();
  const auto reset = submit_packet(kReset);
  environment_.run_for(500ms);
  a_.resume_process();
  EXPECT_EQ(wait_for_verdict(reset), kAcceptEstablished);
}

TEST_F(RecordExpiryTest, record_does_not_expire_between_the_polls_for_two_steps) {
  open_almost_expired_connection();
  decide_packet(kLookup);  // Renews the client's reading of the card's clock.
  Process& client = simulation_.clients.get_process(0);
  const auto cut = cut_data(interface_, client);
  const auto fin = submit_packet(kFin);
  client.pause_process();
  network_.remove_cut(cut);
  environment_.run_for(500ms);
  client.resume_process();
  EXPECT_EQ(wait_for_verdict(fin), kAcceptEstablished);
}

// For the owner, this run equals one without the packet.
TEST_F(RecordExpiryTest, packet_that_awaits_a_poll_beyond_the_grace_period_is_refused) {
  open_almost_expired_connection();
  const auto data = submit_packet_before_polling_gap();
  environment_.run_for(7s);
  end_polling_gap();
  EXPECT_EQ(wait_for_verdict(data), kRefused);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(RecordExpiryTest, new_owner_does_not_drop_a_packet_whose_record_expired_in_a_polling_gap) {
  open_almost_expired_connection();
  const auto data = submit_packet_before_polling_gap();
  environment_.run_for(4s);
  ASSERT_EQ(count_records(a_), 0);
  add_complete_replica(c_);
  commit_step(StepKind::kTransfer, c_);
  end_polling_gap();
  EXPECT_EQ(wait_for_verdict(data), kRefused);
}

TEST_F(RecordExpiryTest, promoted_replica_does_not_drop_a_packet_whose_record_expired_in_a_gap) {
  open_almost_expired_connection();
  const auto data = submit_packet_before_polling_gap();
  environment_.run_for(4s);
  crash_and_repair(a_, c_);
  end_polling_gap();
  EXPECT_EQ(wait_for_verdict(data), kRefused);
}

TEST_F(RecordExpiryTest, later_packet_of_another_client_ends_no_record_of_a_waiting_one) {
  open_almost_expired_connection();
  const auto cut = cut_data(interface_, a_);
  const auto data = submit_packet(kData);
  environment_.run_for(200ms);
  EXPECT_EQ(decide_packet(kLookup, kSecondIngress), kAcceptEstablished);
  crash_and_repair(a_, c_);
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
}

TEST_F(RecordExpiryTest, record_expires_at_the_end_of_its_grace_period) {
  open_idle_connection(kIdleTimeout + kMaxHold - 15ms);
  EXPECT_EQ(decide_packet(kLookup), kAcceptEstablished);
  environment_.run_for(20ms);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(RecordExpiryTest, packet_in_the_grace_period_restarts_the_timer_on_both_copies) {
  open_idle_connection(kIdleTimeout + kMaxHold / 2);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  crash_and_repair(a_, c_);
  environment_.run_for(kIdleTimeout);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

// Without a replica the sweep deletes nothing, so the packet is the first to find it expired.
TEST_F(RecordExpiryTest, old_packet_that_finds_its_record_expired_is_refused) {
  open_almost_expired_connection();
  const auto data = submit_packet_before_polling_gap();
  commit_repair(b_, nullptr);
  environment_.run_for(kMaxHold + 500ms);
  const auto cut = cut_data(c_, a_);
  commit_entry([&](EntryBuilder& builder) {
    builder.add_step({StepKind::kRepair, get_range(), kNoNode, c_.node_id});
  });
  end_polling_gap();
  environment_.run_for(10ms);
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(data), kRefused);
}

TEST_F(RecordExpiryTest, unknown_packet_is_dropped_after_a_wait_within_the_grace_period) {
  const auto data = submit_packet_before_polling_gap();
  environment_.run_for(kMaxHold * 9 / 10);
  end_polling_gap();
  EXPECT_EQ(wait_for_verdict(data), kDropUnknown);
}

TEST_F(RecordExpiryTest, old_syn_opens_its_connection) {
  const auto syn = submit_packet_before_polling_gap(kSyn);
  environment_.run_for(2 * kMaxHold);
  end_polling_gap();
  EXPECT_EQ(wait_for_verdict(syn), kAcceptNew);
}

TEST_F(RecordExpiryTest, record_does_not_expire_while_its_packet_waits_behind_a_lookup) {
  open_almost_expired_connection();
  a_.pause_process();
  submit_packet(kLookup);
  const auto data = submit_packet(kData);
  environment_.run_for(500ms);
  a_.resume_process();
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
}

// A client's ACK before the SYN-ACK is invalid, and does not restart the idle timer.
TEST_F(RecordExpiryTest, record_does_not_expire_while_its_packet_waits_behind_an_invalid_one) {
  ASSERT_EQ(decide_packet(kSyn), kAcceptNew);
  environment_.run_for(cluster_.config.settings.timeouts.tcp_half_open_ms * 1ms - 100ms);
  a_.pause_process();
  const auto data = submit_packet(kData);
  const auto syn_ack = submit_packet(kSynAck);
  environment_.run_for(500ms);
  a_.resume_process();
  ASSERT_EQ(wait_for_verdict(data), kDropInvalid);
  EXPECT_EQ(wait_for_verdict(syn_ack), kAcceptEstablished);
}

TEST_F(RecordExpiryTest, record_does_not_expire_while_its_packet_awaits_a_poll) {
  open_almost_expired_connection();
  const auto fin = submit_packet_before_polling_gap(kFin);
  environment_.run_for(kMaxHold * 9 / 10);
  end_polling_gap();
  EXPECT_EQ(wait_for_verdict(fin), kAcceptEstablished);
}

TEST_F(RecordExpiryTest, small_card_deletes_an_expired_record_within_a_second) {
  open_idle_connection(kIdleTimeout + kMaxHold - 15ms);
  ASSERT_EQ(decide_packet(kLookup), kAcceptEstablished);
  environment_.run_for(1s);
  EXPECT_EQ(count_records(a_), 0);
}

TEST_F(RecordExpiryTest, unknown_packet_does_not_share_the_age_of_an_earlier_one) {
  const auto old_data = submit_packet_before_polling_gap();
  environment_.run_for(2 * kMaxHold);
  const auto data = submit_packet(kData);
  end_polling_gap();
  EXPECT_EQ(wait_for_verdict(old_data), kRefused);
  EXPECT_EQ(wait_for_verdict(data), kDropUnknown);
}

TEST_F(RecordExpiryTest, raised_timeout_revives_no_record) {
  open_idle_connection(kIdleTimeout + kMaxHold + 5ms);
  set_idle_timeout(60s);
  ASSERT_EQ(count_records(a_), 1);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(RecordExpiryTest, raised_max_hold_revives_no_record) {
  open_idle_connection(kIdleTimeout + kMaxHold + 5ms);
  const Settings settings = cluster_.get_state().get_settings();
  Settings raised_settings = settings;
  raised_settings.max_hold += 500ms;
  commit_entry([&](EntryBuilder& builder) { builder.set_settings(raised_settings); });
  ASSERT_EQ(count_records(a_), 1);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
  commit_entry([&](EntryBuilder& builder) { builder.set_settings(settings); });
}

TEST_F(RecordExpiryTest, raised_timeout_revives_no_record_in_a_later_copy) {
  open_almost_expired_connection();
  commit_repair(b_, nullptr);  // Without a replica, the sweep deletes nothing.
  environment_.run_for(3s);
  set_idle_timeout(60s);
  commit_entry([&](EntryBuilder& builder) {
    builder.add_step({StepKind::kRepair, get_range(), kNoNode, c_.node_id});
  });
  ASSERT_TRUE(environment_.run_until([&] { return has_complete_copy(c_); }, 50ms));
  commit_step(StepKind::kMarkComplete, c_);
  commit_repair(a_, d_);
  ASSERT_EQ(count_records(c_), 1);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(RecordExpiryTest, raised_timeout_revives_no_record_that_expired_just_before_a_backfill) {
  open_idle_connection(kIdleTimeout + kMaxHold + 5ms);
  set_idle_timeout(60s);
  add_complete_replica(c_);
  commit_step(StepKind::kRemoveReplica, b_);
  commit_repair(a_, d_);
  ASSERT_EQ(count_records(c_), 1);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(RecordExpiryTest, raised_timeout_revives_no_record_of_the_last_reachable_card) {
  open_connection();
  commit_repair(b_, nullptr);
  environment_.run_for(kIdleTimeout + kMaxHold + 100ms);
  set_idle_timeout(1h);
  environment_.run_for(310s);  // The card then has forgotten the earlier timeouts.
  EXPECT_EQ(decide_packet(kData), kRefused);
  commit_entry([&](EntryBuilder& builder) {
    builder.add_step({StepKind::kRepair, get_range(), kNoNode, c_.node_id});
  });
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(RecordExpiryTest, packet_that_waits_through_a_raise_and_a_backfill_keeps_its_record) {
  open_almost_expired_connection();
  const auto cut = cut_data(interface_, a_);
  const auto data = submit_packet(kData);
  environment_.run_for(130ms);
  set_idle_timeout(60s);
  add_complete_replica(c_);
  commit_step(StepKind::kRemoveReplica, b_);
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
  crash_and_repair(a_, d_);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(RecordExpiryTest, sweep_deletes_in_one_pass_what_a_lowered_timeout_has_ended) {
  constexpr Duration kPassDuration = 360ms;  // Of a nearly empty card, with its wake-up slack.
  for (Duration idle_time = 8s; idle_time < 9s; idle_time += 70ms) {
    set_idle_timeout(120s);
    open_connection();
    environment_.run_for(idle_time);
    set_idle_timeout(kIdleTimeout);
    ASSERT_TRUE(environment_.run_until([&] { return count_records(a_) == 0; }, kPassDuration));
  }
}

TEST_F(RecordExpiryTest, sweep_that_was_blocked_leaves_no_record_for_the_next_pass) {
  const auto measure_deletion = [&](Duration cut_duration) {
    const Settings settings = cluster_.get_state().get_settings();
    for (int count = 0; count < 20'000; ++count) {
      simulation_.clients.submit_packet(simulation_.clients.add_flow({FlowType::kUdp}), {},
                                        kFirstIngress);
      if (count % 500 == 0) {
        simulation_.wait_for_results();
      }
    }
    environment_.run_for(8s);
    Settings lowered_settings = settings;
    lowered_settings.timeouts.udp_unreplied_ms = 3000;
    const TimePoint start_time = environment_.get_time();
    commit_entry([&](EntryBuilder& builder) { builder.set_settings(lowered_settings); });
    environment_.run_for(500ms);
    std::vector<Network::CutId> cuts;
    for (const Process* card : {&b_, &c_, &d_, &e_}) {
      cuts.push_back(cut_link(*card, a_));
    }
    environment_.run_for(cut_duration);
    for (const Network::CutId cut_id : cuts) {
      network_.remove_cut(cut_id);
    }
    environment_.run_until(
        [&] { return a_.get_card().get_store().get_owned_counts().live_count == 0; }, 5s);
    const Duration duration = environment_.get_time() - start_time - cut_duration;
    commit_entry([&](EntryBuilder& builder) { builder.set_settings(settings); });
    environment_.run_for(30s);
    return duration;
  };
  constexpr Duration kPassDuration = 1100ms;  // With the wake-up slack.
  EXPECT_LE(measure_deletion(0ms), kPassDuration);
  EXPECT_LE(measure_deletion(100ms), kPassDuration);
}

TEST_F(RecordExpiryTest, new_owner_keeps_the_acknowledgements_of_its_first_millisecond) {
  open_connection();
  EXPECT_EQ(decide_packet({PacketKind::kData, true, kAckNumbers[1]}), kAcceptEstablished);
  b_.pause_process();
  crash_and_repair(a_, c_);
  const auto data = submit_packet({PacketKind::kData, true, kAckNumbers[1]});
  b_.resume_process();
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
  environment_.run_for(50ms);
  EXPECT_EQ(decide_packet(kLookup), kAcceptEstablished);  // Applies any promotion to the record.
  EXPECT_NE(get_record(b_).local_flags & tcp_flags::kAckCurrentPair, 0);
}

}  // namespace
}  // namespace flowring::simulation

#include <random>

#include "unit/conntrack/tracker_fixture.h"

namespace flowring {
namespace {

using enum PacketKind;

class TcpStateTest : public TrackerFixture<Ipv4Address> {
 protected:
  void close_connection() {
    EXPECT_EQ(send_from_client(kTcpFin), "accept established");
    EXPECT_EQ(send_from_server(), "accept established");
    EXPECT_EQ(send_from_server(kTcpFin), "accept established");
    EXPECT_EQ(send_from_client(), "accept established");
  }

  /// Returns true if the record outlasts the timeout of a closed connection.
  bool stays_open() {
    advance_time(11);
    return send_from_client(kRelatedLookup) == "accept established";
  }

  Ipv4Descriptor make_random_packet() {
    constexpr std::array kKinds = {kData, kData, kData, kTcpSyn, kTcpSynAck, kTcpFin, kTcpRst};
    const bool is_from_client = random_() % 2 == 0;
    const PacketKind kind = kKinds.at(random_() % kKinds.size());
    return make_packet(
        is_from_client, kind,
        static_cast<std::uint32_t>(random_() % 3 + random_() % 16 / 15 * 600'000'000));
  }

  std::mt19937 random_{1};
};

TEST_F(TcpStateTest, only_a_permitted_syn_creates_a_record) {
  for (const PacketKind kind : {kData, kTcpSynAck, kTcpFin, kTcpRst, kTcpRstAck}) {
    EXPECT_EQ(send_from_client(kind), "drop unknown");
  }
  EXPECT_EQ(send_from_server(kTcpSyn), "drop policy");
  EXPECT_TRUE(tracker_.records.empty());
}

TEST_F(TcpStateTest, whole_connection_replicates_seven_changes) {
  complete_handshake();
  for (std::uint32_t offset = 0; offset < 100; ++offset) {
    send_from_client(kData, kServerSequence + offset / 8);
    send_from_server(kData, kClientSequence + offset);
  }
  close_connection();
  EXPECT_EQ(get_record().state, RecordState::kTimeWait);
  EXPECT_EQ(tracker_.replicated_change_count, 7);
  advance_time(10);
  EXPECT_EQ(send_from_server(), "drop unknown");
  EXPECT_TRUE(tracker_.records.empty());
}

TEST_F(TcpStateTest, simultaneous_open_establishes) {
  EXPECT_EQ(send_from_client(kTcpSyn), "accept new");
  EXPECT_EQ(send_from_server(kTcpSyn), "accept established");
  EXPECT_EQ(send_from_client(kTcpSynAck), "accept established");
  EXPECT_EQ(send_from_server(), "accept established");
  EXPECT_EQ(get_record().state, RecordState::kEstablished);
}

TEST_F(TcpStateTest, late_duplicates_of_the_handshake_do_not_shorten_the_timeout) {
  complete_handshake();
  EXPECT_EQ(send_from_client(kTcpSyn), "accept established");
  EXPECT_EQ(send_from_server(kTcpSynAck, kClientSequence), "accept established");
  advance_time(600);
  EXPECT_EQ(send_from_server(), "accept established");
}

TEST_F(TcpStateTest, no_two_late_duplicates_end_a_half_closed_connection) {
  for (const bool is_closed_by_client : {true, false}) {
    const std::array packets = {
        make_packet(true, kTcpSyn, 0), make_packet(false, kTcpSynAck, kClientSequence),
        make_packet(true, kData, kServerSequence), make_packet(false, kData, kClientSequence),
        make_packet(is_closed_by_client, kTcpFin, 0)};
    for (std::size_t pair_index = 0; pair_index < packets.size() * packets.size(); ++pair_index) {
      tracker_.records.clear();
      for (const Ipv4Descriptor& packet : packets) {
        send_packet(packet);
      }
      send_packet(packets.at(pair_index / packets.size()));
      send_packet(packets.at(pair_index % packets.size()));
      advance_time(239);
      EXPECT_EQ(send_packet(packets.at(is_closed_by_client ? 3 : 2)), "accept established")
          << "pair_index=" << pair_index;
    }
  }
}

TEST_F(TcpStateTest, restarted_connection_gets_the_verdicts_of_a_handshake_until_its_ack) {
  complete_handshake();
  send_from_client(kTcpSyn);
  send_from_server(kTcpSynAck, kClientSequence);
  send_from_server();
  EXPECT_EQ(get_record().local_flags & RecordValue::kSteadyFlag, 0);
  EXPECT_EQ(send_from_client(kTcpSynAck), "accept established");
  send_from_client();
  EXPECT_EQ(send_from_client(kTcpSynAck), "drop invalid");
}

TEST_F(TcpStateTest, reused_tuple_outlives_time_wait) {
  complete_handshake();
  close_connection();
  complete_handshake();
  advance_time(600);
  EXPECT_EQ(send_from_server(), "accept established");
}

TEST_F(TcpStateTest, reused_tuple_gets_a_fresh_policy_check) {
  complete_handshake();
  close_connection();
  EXPECT_EQ(send_from_server(kTcpSyn), "drop policy");
}

TEST_F(TcpStateTest, reuse_after_a_server_reset_survives_an_owner_change) {
  complete_handshake();
  send_from_server(kTcpRst, kServerSequence);
  advance_time(9);
  EXPECT_EQ(send_from_client(kTcpSyn), "accept established");
  tracker_.fail_over();
  send_from_server(kTcpSynAck);
  send_from_client();
  advance_time(600);
  EXPECT_EQ(send_from_server(), "accept established");
}

TEST_F(TcpStateTest, implausible_reset_does_not_end_the_connection) {
  complete_handshake();
  send_from_client(kData, kServerSequence + 5000);
  send_from_server();
  EXPECT_EQ(send_from_server(kTcpRst, kServerSequence), "drop invalid");
  EXPECT_EQ(send_from_server(kTcpRst, kServerSequence + 1'000'000), "accept established");
  advance_time(60);
  EXPECT_EQ(send_from_server(), "accept established");
  EXPECT_EQ(send_from_server(kTcpRst, kServerSequence + 5000), "accept established");
  EXPECT_EQ(get_record().state, RecordState::kClosed);
}

TEST_F(TcpStateTest, reset_after_unacknowledged_data_closes_only_at_the_segment_end) {
  complete_handshake();
  for (const auto& [kind, offset] : {std::pair(kTcpRst, 100U),
                                     {kTcpRstAck, 100U},
                                     {kTcpRstAtSegmentEnd, 65536U},
                                     {kTcpRstAtSegmentEnd, -100U}}) {
    send_from_client();
    EXPECT_EQ(send_from_client(kind, kClientSequence + offset), "accept established");
    EXPECT_EQ(get_record().state, RecordState::kEstablished);
  }
  send_from_client();
  send_from_client(kTcpRstAtSegmentEnd, kClientSequence + 100);
  send_from_server();
  EXPECT_FALSE(stays_open());
}

TEST_F(TcpStateTest, inexact_reset_after_a_fin_closes_unless_a_segment_follows) {
  complete_handshake();
  send_from_client(kTcpFin);
  send_from_client(kTcpRstAck, kClientSequence + 100);
  EXPECT_TRUE(is_fully_closed(get_record()));
  tracker_.fail_over();
  send_from_server();
  EXPECT_TRUE(stays_open());
}

TEST_F(TcpStateTest, exact_reset_confirms_an_inexact_one) {
  complete_handshake();
  send_from_client(kTcpFin);
  send_from_client(kTcpRstAck, kClientSequence + 100);
  send_from_client(kTcpRst, kClientSequence);
  tracker_.fail_over();
  send_from_server();
  EXPECT_FALSE(stays_open());
}

TEST_F(TcpStateTest, unverified_reset_of_the_server_does_not_end_a_handshake) {
  for (const PacketKind kind : {kTcpRst, kTcpRstAck, kTcpRstAtSegmentEnd}) {
    tracker_.records.clear();
    send_from_client(kTcpSyn);
    send_from_server(kTcpSynAck);
    EXPECT_EQ(send_from_server(kind, kServerSequence), "accept established");
    send_from_client();
    EXPECT_EQ(stays_open(), kind != kTcpRstAtSegmentEnd);
  }
}

TEST_F(TcpStateTest, deletion_reports_a_record_only_if_it_found_one) {
  EXPECT_EQ(send_from_client(kDeleteRecord), "drop unknown");
  EXPECT_EQ(send_from_client(mark_resent(kDeleteRecord)), "drop unknown");
  complete_handshake();
  EXPECT_EQ(send_from_client(kDeleteRecord), "accept established");
  complete_handshake();
  EXPECT_EQ(send_from_client(mark_resent(kDeleteRecord)), "accept established");
  EXPECT_EQ(send_from_client(), "accept established");
}

TEST_F(TcpStateTest, promoted_replica_closes_only_on_a_right_reset) {
  complete_handshake();
  send_from_client(kData, kServerSequence + 1);
  send_from_server(kData, kClientSequence + 5000);
  tracker_.fail_over();
  tracker_.end_segment_lifetime();
  EXPECT_EQ(send_from_client(kTcpRst, kClientSequence - 1), "drop invalid");
  for (const std::uint32_t offset : {100, 1'000'000'000}) {
    send_from_server(kData, kClientSequence - 1);
    send_from_client();
    EXPECT_EQ(send_from_client(kTcpRst, kClientSequence + offset), "accept established");
    EXPECT_TRUE(stays_open());
  }
  send_from_server(kData, kClientSequence + 5000);
  send_from_client(kTcpRst, kClientSequence + 5000);
  EXPECT_FALSE(stays_open());
}

TEST_F(TcpStateTest, reset_that_equals_an_outdated_replicated_number_ends_nothing) {
  complete_handshake();
  send_from_server(kData, kClientSequence + 100);
  send_from_server(kData, kClientSequence + 200);
  tracker_.fail_over();
  tracker_.end_segment_lifetime();
  EXPECT_EQ(send_from_client(kTcpRst, kClientSequence + 100), "accept established");
  EXPECT_TRUE(stays_open());
}

TEST_F(TcpStateTest, reset_at_the_segment_end_closes_near_an_outdated_number) {
  complete_handshake();
  send_from_server(kData, kClientSequence + 100);
  send_from_server(kData, kClientSequence + 200);
  tracker_.fail_over();
  tracker_.end_segment_lifetime();
  send_from_client(kTcpRstAtSegmentEnd, kClientSequence + 200);
  EXPECT_FALSE(stays_open());
}

TEST_F(TcpStateTest, numbers_that_have_not_advanced_stay_current_without_a_write) {
  complete_handshake();
  for (int count = 0; count < 2; ++count) {
    tracker_.fail_over();
    send_from_client();
    send_from_server(kData, kClientSequence - 1);
  }
  EXPECT_EQ(tracker_.replicated_change_count, 3);
  send_from_client(kTcpRst, kClientSequence);
  EXPECT_FALSE(stays_open());
}

TEST_F(TcpStateTest, promoted_replica_ignores_a_forged_acknowledgement) {
  complete_handshake();
  send_from_client(kData, kServerSequence + 1);
  tracker_.fail_over();
  constexpr std::uint32_t kForgedSequence = kClientSequence + 2'000'000'000;
  send_from_server(kData, kForgedSequence);
  send_from_client(kTcpRst, kForgedSequence);
  EXPECT_TRUE(stays_open());
}

TEST_F(TcpStateTest, replica_follows_acknowledgements_around_the_sequence_space) {
  complete_handshake();
  std::uint32_t sequence = kClientSequence;
  for (int count = 0; count < 7000; ++count) {
    send_from_server(kData, sequence += 1U << 20U);
  }
  EXPECT_EQ(tracker_.replicated_change_count, 4 + 7000 / 512);
  tracker_.fail_over();
  EXPECT_EQ(send_from_client(kTcpRst, sequence), "accept established");
  send_from_server(kData, sequence);
  EXPECT_EQ(send_from_client(kTcpRst, sequence - 1), "drop invalid");
}

TEST_F(TcpStateTest, wrong_reset_that_linux_does_not_check_keeps_the_timeout) {
  const Ipv4Descriptor syn = make_packet(true, kTcpSyn);
  for (const auto& [packets, timeout_s] :
       {std::pair(std::vector{syn}, 7440),
        {{syn, make_packet(false, kTcpSynAck, kClientSequence)}, 7440},
        {{make_packet(true, kTcpFin, kServerSequence)}, 240}}) {
    complete_handshake();
    for (const Ipv4Descriptor& packet : packets) {
      send_packet(packet);
    }
    EXPECT_EQ(send_from_server(kTcpRst, kServerSequence + 1'000'000), "accept established");
    EXPECT_EQ(send_from_server(kTcpRst, kServerSequence - 1'000'000), "accept established");
    advance_time(timeout_s - 1);
    EXPECT_EQ(send_from_client(), "accept established");
    send_from_server(kTcpRst, kServerSequence);
    EXPECT_FALSE(stays_open());
  }
}

TEST_F(TcpStateTest, reset_closes_after_its_senders_fin_or_in_answer_to_a_syn) {
  complete_handshake();
  send_from_client(kTcpFin);
  send_from_client(kTcpRst, kClientSequence + 1);
  EXPECT_FALSE(stays_open());
  complete_handshake();
  send_from_client(kTcpSyn);
  send_from_server(kTcpRstAck, 0);
  EXPECT_FALSE(stays_open());
}

TEST_F(TcpStateTest, ignored_handshake_packets_do_not_refresh_a_closed_record) {
  complete_handshake();
  send_from_server(kTcpRst, kServerSequence);
  advance_time(9);
  EXPECT_EQ(send_from_server(kTcpSynAck), "accept established");
  EXPECT_EQ(send_from_client(kTcpSyn), "accept established");
  advance_time(1);
  EXPECT_EQ(send_from_server(), "drop unknown");
}

TEST_F(TcpStateTest, syn_ack_after_a_challenge_ack_restarts_the_connection) {
  for (const int ack_count : {1, 2}) {
    tracker_.records.clear();
    complete_handshake();
    send_from_server(kTcpFin);
    send_from_client(kTcpFin);
    send_from_client(kTcpSyn);
    for (int count = 0; count < ack_count; ++count) {
      send_from_server();
      tracker_.fail_over();
    }
    send_from_server(kTcpSynAck);
    send_from_client();
    EXPECT_EQ(stays_open(), ack_count == 1);
  }
}

TEST_F(TcpStateTest, retransmitted_fin_keeps_the_half_closed_timeout) {
  complete_handshake();
  send_from_client(kTcpFin);
  send_from_client(kTcpFin);
  send_from_server();
  advance_time(239);
  EXPECT_EQ(send_from_server(), "accept established");
  advance_time(240);
  EXPECT_EQ(send_from_server(), "drop unknown");
}

TEST_F(TcpStateTest, rejected_connection_acts_as_absent) {
  send_from_client(kTcpSyn);
  EXPECT_EQ(send_from_server(kTcpRstAck, 0), "accept established");
  EXPECT_EQ(send_from_server(kTcpRstAck, 1), "drop unknown");
  EXPECT_EQ(send_from_client(kRelatedLookup), "drop unknown");
  EXPECT_EQ(send_from_server(mark_resent(kTcpRstAck), 0), "accept established");
  complete_handshake();
}

TEST_F(TcpStateTest, resent_packet_repeats_its_verdict_and_timeout) {
  for (int iteration = 0; iteration < 100000; ++iteration) {
    Ipv4Descriptor packet = make_random_packet();
    tracker_.clear_results();
    const std::string first_verdict = send_packet(packet);
    if (!first_verdict.starts_with("accept")) {
      continue;
    }
    const FlowKey<Ipv4Address> key = tracker_.hasher.make_request(packet).key;
    const std::uint32_t first_timeout_ms = get_timeout_ms(key, get_record(), tracker_.timeouts);
    const bool is_new_owner = random_() % 4 == 0;
    if (is_new_owner) {
      tracker_.fail_over();
    }
    packet.kind = mark_resent(packet.kind);
    ASSERT_EQ(send_packet(packet), first_verdict) << "iteration=" << iteration;
    ASSERT_TRUE(is_new_owner ||
                get_timeout_ms(key, get_record(), tracker_.timeouts) == first_timeout_ms)
        << "iteration=" << iteration;
  }
}

TEST_F(TcpStateTest, steady_update_equals_decide_packet) {
  int steady_count = 0;
  for (int iteration = 0; iteration < 200000; ++iteration) {
    const Ipv4Descriptor packet = make_random_packet();
    RecordValue expected = tracker_.records.empty() ? RecordValue{} : get_record();
    ++tracker_.now_ms;
    const std::string verdict = send_packet(packet);
    const bool is_reversed = tracker_.hasher.make_request(packet).is_reversed();
    if (packet.kind == kData && is_steady_sequence(expected, is_reversed, packet.sequence)) {
      update_steady_record(expected, is_reversed, packet.sequence, tracker_.now_ms);
      ASSERT_EQ(verdict, "accept established");
      ASSERT_EQ(std::memcmp(&expected, &get_record(), sizeof expected), 0);
      ++steady_count;
    }
  }
  EXPECT_GT(steady_count, 500);
}

TEST_F(TcpStateTest, dirty_flag_survives_every_change) {
  for (int iteration = 0; iteration < 10000; ++iteration) {
    const bool had_record = !tracker_.records.empty();
    send_packet(make_random_packet());
    if (!tracker_.records.empty()) {
      ASSERT_EQ((get_record().local_flags & RecordValue::kDirtyFlag) != 0, had_record);
      get_record().local_flags |= RecordValue::kDirtyFlag;
    }
  }
}

}  // namespace
}  // namespace flowring

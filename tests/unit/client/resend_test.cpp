// A second attempt changes no verdict and no record (rules 17 and 18).

#include <random>

#include "support/map_tracker.h"
#include "unit/client/client_core_fixture.h"

namespace flowring {
namespace {

using enum PacketKind;
using testing::IsEmpty;
using testing::SizeIs;

constexpr Verdict kEstablished = make_verdict(Action::kAccept, Reason::kEstablished);

/// Both interface cards decide packets with `cluster_`. `reference_` decides each packet once, when
/// it is submitted.
class ResendTest : public ClientCoreTest {
 protected:
  Ipv4Descriptor make_packet(PacketKind kind, bool is_reply, std::uint32_t sequence) const {
    Ipv4Descriptor packet{{10}, {20}, client_port_, 443, 0, protocol_, kind, sequence, 0};
    if (is_reply) {
      std::swap(packet.source_address, packet.destination_address);
      std::swap(packet.source_port, packet.destination_port);
    }
    return packet;
  }

  /// Returns the packet's id. The `sequence` of an INIT ACK is both of its tags.
  std::uint64_t submit_frame(PacketKind kind, bool is_reply = false, std::uint32_t sequence = 1) {
    Ipv4Descriptor packet = make_packet(kind, is_reply, sequence);
    packet.reserved = sequence;
    EXPECT_TRUE(core.submit(0, ParsedPacket(Ipv4PacketSteps(packet)), packet_count_, now));
    expected_results_[packet_count_] = reference_.apply_descriptor(packet).verdict;
    return packet_count_++;
  }

  /// `packet` comes from receive_packets().
  Verdict apply_attempt(Ipv4Descriptor packet) {
    const std::uint32_t position = std::exchange(packet.reserved, packet.sequence);
    return cluster_.apply_descriptor(packet, packet_numbers.at(position)).verdict;
  }

  void reset_link(NodeId card) { core.handle_peer_event({PeerEvent::Kind::kReset, card, {}}, now); }

  /// A failing card applies a prefix of its packets, and returns a prefix of their verdicts.
  void serve_card(NodeId card, bool is_failing) {
    std::vector<Ipv4Descriptor> packets = receive_packets(card);
    packets.resize(is_failing ? random_() % (packets.size() + 1) : packets.size());
    const std::size_t answered_count =
        is_failing ? random_() % (packets.size() + 1) : packets.size();
    for (std::size_t index = 0; index < packets.size(); ++index) {
      const Verdict verdict = apply_attempt(packets[index]);
      if (index < answered_count) {
        answer_packets(card, {packets[index]}, verdict);
      }
    }
    if (is_failing) {
      sink.take_messages(card);
      reset_link(card);
    }
  }

  /// Returns the number of round trips.
  int decide_packets(bool has_failures) {
    int round_count = 0;
    for (; core.get_pending_count() != 0 && round_count < 10'000; ++round_count) {
      serve_card(kCardA, has_failures && random_() % 2 == 0);
      serve_card(kCardB, has_failures && random_() % 2 == 0);
    }
    return round_count;
  }

  static auto list_record_states(const MapTracker& tracker) {
    std::vector<std::tuple<RecordState, int, std::array<std::uint32_t, 2>>> states;
    states.reserve(tracker.records.size());
    for (const auto& [key, value] : tracker.records) {
      states.emplace_back(value.state, value.shared_flags & ~RecordValue::kExactAgeFlag,
                          value.max_ack);
    }
    return states;
  }

  /// Acknowledgements advance or repeat.
  std::uint32_t draw_sequence(PacketKind kind, std::uint32_t packet_index) {
    if (protocol_ == ip_protocol::kTcp) {
      return is_tcp_reset(kind) ? random_() % packet_index : packet_index / 2 + 1;
    }
    return protocol_ == ip_protocol::kSctp ? 1 + random_() % 8 / 7 : 0;
  }

  void check_random_flows(const std::vector<PacketKind>& kinds) {
    for (int flow_index = 0; flow_index < 20'000 && !HasFailure(); ++flow_index) {
      testing::Message trace;
      for (std::uint32_t index = 1, count = 1 + random_() % 14; index <= count; ++index) {
        const PacketKind kind = kinds[random_() % kinds.size()];
        const bool is_reply = random_() % 2 == 0;
        const std::uint32_t sequence = draw_sequence(kind, index);
        submit_frame(kind, is_reply, sequence);
        trace << "\nkind=" << int(kind) << " is_reply=" << is_reply << " sequence=" << sequence;
      }
      decide_packets(true);
      EXPECT_EQ(std::exchange(results, {}), std::exchange(expected_results_, {})) << trace;
      EXPECT_EQ(list_record_states(cluster_), list_record_states(reference_)) << trace;
      cluster_.records.clear();
      cluster_.clear_results();
      reference_.records.clear();
    }
  }

  const std::string policy_ = make_chain_text(
      "ct state established,related accept\nct state invalid drop\nth dport 443 accept");
  MapTracker cluster_{policy_};
  MapTracker reference_{policy_};
  std::map<std::uint64_t, Verdict> expected_results_;
  std::uint64_t packet_count_ = 0;
  std::uint16_t client_port_ = 40000;
  std::uint8_t protocol_ = ip_protocol::kTcp;
  std::mt19937 random_{1};
};

TEST_F(ResendTest, resent_reset_does_not_end_the_next_connection) {
  submit_frame(kTcpSyn);
  submit_frame(kTcpSynAck, true);
  submit_frame(kData);
  decide_packets(false);
  submit_frame(kTcpRst);
  submit_frame(kTcpSyn);
  for (const Ipv4Descriptor& packet : receive_packets(kCardA)) {
    apply_attempt(packet);
  }
  exit_card(kCardA);
  const std::uint64_t syn_ack_id = submit_frame(kTcpSynAck, true);
  decide_packets(false);
  EXPECT_EQ(results.at(syn_ack_id), kEstablished);
  EXPECT_EQ(results, expected_results_);
}

TEST_F(ResendTest, failures_change_no_tcp_verdict_or_record) {
  check_random_flows({kData, kData, kData, kTcpSyn, kTcpSyn, kTcpSynAck, kTcpSynAck, kTcpFin,
                      kTcpFin, kTcpRst, kTcpRstAck, kTcpRstAtSegmentEnd, kRelatedLookup});
}

TEST_F(ResendTest, failures_change_no_verdict_or_record_of_tcp_without_resets) {
  check_random_flows({kData, kTcpSyn, kTcpSynAck, kTcpFin});
}

TEST_F(ResendTest, failures_change_no_verdict_or_record_during_pickup) {
  view.is_pickup_enabled = cluster_.is_pickup_enabled = reference_.is_pickup_enabled = true;
  send_view(kCardA);
  check_random_flows({kData, kData, kData, kData, kTcpSyn, kTcpSynAck, kTcpFin, kTcpRst});
}

TEST_F(ResendTest, failures_change_no_udp_verdict_or_record) {
  protocol_ = ip_protocol::kUdp;
  check_random_flows({kData, kData, kData, kRelatedLookup});
}

TEST_F(ResendTest, failures_change_no_sctp_verdict_or_record) {
  protocol_ = ip_protocol::kSctp;
  check_random_flows({kSctpInit, kSctpTaggedInitAck, kSctpCookieEcho, kSctpCookieAck, kSctpPayload,
                      kSctpPayload, kSctpError, kSctpShutdown, kSctpShutdownAck,
                      kSctpShutdownComplete, kSctpAbort, kSctpHeartbeatRequest, kSctpHeartbeatAck});
}

TEST_F(ResendTest, no_packet_overtakes_an_init_ack) {
  protocol_ = ip_protocol::kSctp;
  submit_frame(kSctpInit);
  submit_frame(kSctpTaggedInitAck, true);
  submit_frame(kSctpCookieEcho);
  submit_frame(kSctpCookieAck, true);
  const std::uint64_t data_id = submit_frame(kSctpPayload);
  decide_packets(false);
  EXPECT_EQ(results.at(data_id), kEstablished);
  EXPECT_EQ(results, expected_results_);
}

TEST_F(ResendTest, all_packets_of_a_connection_are_in_flight_together_and_survive_a_failure) {
  constexpr std::array kKinds = {kTcpSyn, kTcpSynAck, kData, kData, kTcpFin, kTcpRst};
  for (std::size_t index = 0; index < 1000; ++index) {
    submit_frame(kKinds[index % kKinds.size()], index % 2 != 0);
  }
  const auto packets = receive_packets(kCardA);
  EXPECT_THAT(packets, SizeIs(1000));
  for (const Ipv4Descriptor& packet : packets) {
    apply_attempt(packet);
  }
  exit_card(kCardA);
  decide_packets(false);
  EXPECT_EQ(results, expected_results_);
}

// A client that cancels a download answers each segment in flight with an RST.
TEST_F(ResendTest, burst_of_resets_survives_a_failure) {
  submit_frame(kTcpSyn);
  submit_frame(kTcpSynAck, true);
  submit_frame(kData);
  decide_packets(false);
  submit_frame(kData);
  for (int index = 0; index < 200; ++index) {
    submit_frame(index == 0 ? kTcpRstAck : kTcpRst, false, index < 100 ? 1000 : 1);
  }
  for (const Ipv4Descriptor& packet : receive_packets(kCardA)) {
    apply_attempt(packet);
  }
  exit_card(kCardA);
  decide_packets(false);
  EXPECT_EQ(results, expected_results_);
}

TEST_F(ResendTest, resets_between_the_peers_segments_survive_a_failure) {
  submit_frame(kTcpSyn);
  submit_frame(kTcpSynAck, true);
  submit_frame(kData);
  decide_packets(false);
  for (int index = 0; index < 50; ++index) {
    submit_frame(kData, true);
    submit_frame(kTcpRst);
  }
  for (const Ipv4Descriptor& packet : receive_packets(kCardA)) {
    apply_attempt(packet);
  }
  exit_card(kCardA);
  decide_packets(false);
  EXPECT_EQ(results, expected_results_);
}

TEST_F(ResendTest, burst_of_datagrams_in_both_directions_survives_a_failure) {
  protocol_ = ip_protocol::kUdp;
  for (int index = 0; index < 200; ++index) {
    submit_frame(kData, index % 2 != 0, 0);
  }
  for (const Ipv4Descriptor& packet : receive_packets(kCardA)) {
    apply_attempt(packet);
  }
  exit_card(kCardA);
  decide_packets(false);
  EXPECT_EQ(results, expected_results_);
}

/// Something other than the client changes the record between a packet's two attempts.
class InterleavedResendTest : public ResendTest {
 protected:
  /// The card applies its packets, and exits without returning a verdict.
  void lose_verdicts() {
    for (const Ipv4Descriptor& packet : receive_packets(kCardA)) {
      apply_attempt(packet);
    }
    exit_card(kCardA);
  }

  void lose_verdict_of(PacketKind kind, bool is_reply = false, std::uint32_t sequence = 1) {
    submit_frame(kind, is_reply, sequence);
    lose_verdicts();
  }

  void decide_for_other_client(PacketKind kind, bool is_reply = false, std::uint32_t sequence = 1) {
    const Ipv4Descriptor packet = make_packet(kind, is_reply, sequence);
    EXPECT_EQ(cluster_.apply_descriptor(packet).verdict,
              reference_.apply_descriptor(packet).verdict);
  }

  void open_connection_for_other_client() {
    decide_for_other_client(kTcpSyn, false, 0);
    decide_for_other_client(kTcpSynAck, true);
    decide_for_other_client(kData);
  }

  void open_association_for_other_client(std::uint32_t tag) {
    decide_for_other_client(kSctpInit, false, tag);
    decide_for_other_client(kSctpInitAck, true, tag);
    decide_for_other_client(kSctpCookieEcho, false, tag);
    decide_for_other_client(kSctpCookieAck, true, tag);
  }

  void expect_single_effects() {
    decide_packets(false);
    EXPECT_EQ(results, expected_results_);
    EXPECT_EQ(list_record_states(cluster_), list_record_states(reference_));
  }
};

TEST_F(InterleavedResendTest, resent_reset_does_not_end_the_next_connection_of_another_client) {
  open_connection_for_other_client();
  lose_verdict_of(kTcpRst);
  decide_for_other_client(kTcpSyn, false, 0);
  const std::uint64_t syn_ack_id = submit_frame(kTcpSynAck, true);
  expect_single_effects();
  EXPECT_EQ(results.at(syn_ack_id), kEstablished);
}

TEST_F(InterleavedResendTest, resent_reset_of_a_half_open_connection_keeps_its_verdict) {
  decide_for_other_client(kTcpSyn, false, 0);
  lose_verdict_of(kTcpRst);
  open_connection_for_other_client();
  expect_single_effects();
}

TEST_F(InterleavedResendTest, resent_fin_does_not_close_any_later_connection) {
  open_connection_for_other_client();
  lose_verdict_of(kTcpFin);
  for (int index = 0; index < 256; ++index) {
    decide_for_other_client(kTcpRst);
    open_connection_for_other_client();
  }
  expect_single_effects();
}

TEST_F(InterleavedResendTest, resent_fin_does_not_close_the_successor_of_a_deleted_record) {
  open_connection_for_other_client();
  lose_verdict_of(kTcpFin);
  decide_for_other_client(kDeleteRecord);
  open_connection_for_other_client();
  expect_single_effects();
}

TEST_F(InterleavedResendTest, resent_reset_keeps_its_verdict_after_its_record_expires) {
  open_connection_for_other_client();
  lose_verdict_of(kTcpRst);
  cluster_.now_ms += cluster_.timeouts.tcp_closed_ms;
  reference_.records.clear();
  decide_for_other_client(kRelatedLookup);  // In place of the sweep.
  expect_single_effects();
}

TEST_F(InterleavedResendTest, resent_fin_keeps_its_verdict_after_a_policy_load) {
  open_connection_for_other_client();
  lose_verdict_of(kTcpFin);
  cluster_.load_policy(make_chain_text("ct state established accept"));
  reference_.records.clear();
  decide_for_other_client(kRelatedLookup);  // In place of the sweep.
  expect_single_effects();
}

TEST_F(InterleavedResendTest, lost_fin_acts_after_the_opposite_fin_of_another_client) {
  open_connection_for_other_client();
  submit_frame(kTcpFin);
  receive_packets(kCardA);
  exit_card(kCardA);
  decide_for_other_client(kTcpFin, true);
  expect_single_effects();
}

TEST_F(InterleavedResendTest, resent_abort_does_not_end_the_next_association) {
  protocol_ = ip_protocol::kSctp;
  open_association_for_other_client(1);
  lose_verdict_of(kSctpAbort);
  open_association_for_other_client(1);
  expect_single_effects();
}

TEST_F(InterleavedResendTest, resent_init_does_not_replace_the_tag_of_the_next_association) {
  protocol_ = ip_protocol::kSctp;
  lose_verdict_of(kSctpInit);
  open_association_for_other_client(2);
  expect_single_effects();
}

TEST_F(InterleavedResendTest, lost_init_is_not_accepted_after_a_policy_load_denies_it) {
  protocol_ = ip_protocol::kSctp;
  const std::uint64_t init_id = submit_frame(kSctpInit);
  receive_packets(kCardA);
  exit_card(kCardA);
  cluster_.load_policy(make_chain_text(""));
  decide_packets(false);
  EXPECT_EQ(results.at(init_id), kDrop);
  EXPECT_THAT(cluster_.records, IsEmpty());
}

TEST_F(InterleavedResendTest, lost_init_adds_its_tag_to_the_record_of_a_colliding_init) {
  protocol_ = ip_protocol::kSctp;
  client_port_ = 443;
  submit_frame(kSctpInit);
  receive_packets(kCardA);
  exit_card(kCardA);
  cluster_.apply_descriptor(make_packet(kSctpInit, true, 2));
  decide_packets(false);
  EXPECT_THAT(cluster_.records.begin()->second.max_ack, testing::UnorderedElementsAre(1, 2));
}

TEST_F(InterleavedResendTest, resent_heartbeat_that_supplied_a_tag_keeps_an_earlier_mismatch) {
  protocol_ = ip_protocol::kSctp;
  submit_frame(kSctpHeartbeatRequest, false, 1);
  submit_frame(kSctpHeartbeatRequest, false, 2);
  decide_packets(false);
  lose_verdict_of(kSctpHeartbeatRequest, true);
  expect_single_effects();
}

TEST_F(InterleavedResendTest, first_datagram_keeps_its_verdict_if_its_card_is_slow_and_then_fails) {
  protocol_ = ip_protocol::kUdp;
  submit_frame(kData, true, 0);
  submit_frame(kData, false, 0);
  apply_attempt(receive_packets(kCardA).at(0));
  send_keep_alives(kCardA, 2 * view.suspicion_timeout);
  lose_verdicts();
  decide_packets(false);
  EXPECT_EQ(results, expected_results_);
}

TEST_F(InterleavedResendTest, datagram_without_a_write_keeps_its_verdict_before_an_opposite_one) {
  protocol_ = ip_protocol::kUdp;
  submit_frame(kData, false, 0);
  decide_packets(false);
  submit_frame(kData, false, 0);
  decide_packets(false);
  submit_frame(kData, false, 0);
  submit_frame(kData, true, 0);
  apply_attempt(receive_packets(kCardA).at(0));
  send_keep_alives(kCardA, 2 * view.suspicion_timeout);
  lose_verdicts();
  expect_single_effects();
}

TEST_F(InterleavedResendTest, resent_reset_has_the_reason_of_its_first_attempt) {
  decide_for_other_client(kTcpSyn, false, 0);
  const std::uint64_t reset_id = submit_frame(kTcpRst);
  cluster_.apply_descriptor(make_packet(kTcpSynAck, true, 1));
  lose_verdicts();
  decide_packets(false);
  EXPECT_EQ(results.at(reset_id), kEstablished);
}

// The SYN-ACK found no aborted record, so the RST follows it, and is stale or unknown.
TEST_F(InterleavedResendTest, lost_reset_is_dropped_after_a_reply_and_a_deletion) {
  decide_for_other_client(kTcpSyn, false, 0);
  const std::uint64_t reset_id = submit_frame(kTcpRst, false, 500);
  receive_packets(kCardA);
  exit_card(kCardA);
  ASSERT_EQ(cluster_.apply_descriptor(make_packet(kTcpSynAck, true, 1000)).verdict, kEstablished);
  cluster_.apply_descriptor(make_packet(kDeleteRecord, false, 0));
  decide_packets(false);
  EXPECT_EQ(get_action(results.at(reset_id)), Action::kDrop);
}

TEST_F(InterleavedResendTest, first_datagram_keeps_its_verdict_after_its_flow_was_denied) {
  protocol_ = ip_protocol::kUdp;
  cluster_.load_policy(make_chain_text(""));
  reference_.load_policy(make_chain_text(""));
  submit_frame(kData, false, 0);
  submit_frame(kData, true, 0);
  const auto denied_packets = receive_packets(kCardA);
  cluster_.load_policy(policy_);
  reference_.load_policy(policy_);
  const std::uint64_t first_id = submit_frame(kData, false, 0);
  submit_frame(kData, true, 0);
  answer_packets(kCardA, denied_packets, kDrop);
  lose_verdicts();
  decide_packets(false);
  ASSERT_EQ(get_action(results.at(first_id)), Action::kAccept);
  EXPECT_EQ(get_reason(results.at(first_id)), Reason::kNew);
}

TEST_F(InterleavedResendTest, resent_fin_acts_although_another_clients_fin_has_its_direction) {
  open_connection_for_other_client();
  submit_frame(kTcpFin);
  receive_packets(kCardA);
  exit_card(kCardA);
  decide_for_other_client(kTcpFin);
  decide_packets(false);
  EXPECT_EQ(list_record_states(cluster_), list_record_states(reference_));
}

TEST_F(InterleavedResendTest, resent_syn_keeps_its_reason_after_another_clients_reply) {
  submit_frame(kTcpSyn, false, 0);
  lose_verdicts();
  decide_for_other_client(kTcpSynAck, true);
  decide_packets(false);
  EXPECT_EQ(results, expected_results_);
}

TEST_F(InterleavedResendTest, resent_duplicate_of_a_challenge_ack_counts) {
  submit_frame(kTcpSyn);
  submit_frame(kTcpSynAck, true);
  submit_frame(kTcpFin);
  submit_frame(kTcpFin, true);
  submit_frame(kTcpSyn);
  submit_frame(kData, true);
  decide_packets(false);
  submit_frame(kData, true);
  receive_packets(kCardA);
  exit_card(kCardA);
  decide_packets(false);
  EXPECT_EQ(list_record_states(cluster_), list_record_states(reference_));
}

}  // namespace
}  // namespace flowring

#include "conntrack/record_summary.h"
#include "unit/conntrack/tracker_fixture.h"

namespace flowring {
namespace {

using enum PacketKind;

/// The verification tag in each side's packets.
constexpr std::uint32_t kClientTag = 22;
constexpr std::uint32_t kServerTag = 11;

class SctpStateTest : public TrackerFixture<Ipv4Address> {
 protected:
  SctpStateTest() { flow_.protocol = ip_protocol::kSctp; }

  SctpState get_state() { return get_sctp_state(get_record().state); }

  void establish_association() {
    EXPECT_EQ(send_from_client(kSctpInit, kServerTag), "accept new");
    EXPECT_EQ(send_from_server(kSctpInitAck, kClientTag), "accept established");
    EXPECT_EQ(send_from_client(kSctpCookieEcho, kClientTag), "accept established");
    EXPECT_TRUE(is_unconfirmed(get_record().state));
    EXPECT_EQ(send_from_server(kSctpCookieAck, kServerTag), "accept established");
    EXPECT_FALSE(is_unconfirmed(get_record().state));
  }

  /// Advances the time until the record has expired, and returns how long that took.
  std::uint32_t measure_timeout_s() {
    std::uint32_t elapsed_s = 0;
    for (; send_from_client(kRelatedLookup) == "accept established"; ++elapsed_s) {
      advance_time(1);
    }
    return elapsed_s;
  }
};

TEST_F(SctpStateTest, bundled_heartbeat_teaches_an_unknown_tag_and_opens_nothing) {
  EXPECT_EQ(send_from_client(kSctpBundledHeartbeat, kClientTag), "drop unknown");
  EXPECT_EQ(send_from_client(kSctpHeartbeatRequest, kClientTag), "accept new");
  EXPECT_EQ(send_from_server(kSctpBundledHeartbeat, kServerTag), "accept established");
  EXPECT_EQ(send_from_server(kSctpBundledHeartbeat, kServerTag + 1), "drop invalid");
  EXPECT_EQ(send_from_server(kSctpPayload, kServerTag), "accept established");
}

TEST_F(SctpStateTest, resent_payload_is_not_verified_by_a_tag_of_a_later_write) {
  const auto send_payload = [&](bool is_from_client, std::uint64_t number, bool is_resent) {
    auto packet =
        make_packet(is_from_client, kSctpPayload, is_from_client ? kClientTag : kServerTag);
    packet.kind = static_cast<PacketKind>(static_cast<unsigned>(packet.kind) |
                                          (is_resent ? FlowKey<Ipv4Address>::kResentFlag : 0));
    return tracker_.apply_descriptor(packet, number).verdict;
  };
  constexpr std::uint64_t kFirstNumber = std::uint64_t{1} << 40U;  // Of another ingress.
  constexpr Verdict kInvalidVerdict = make_verdict(Action::kDrop, Reason::kInvalid);
  ASSERT_EQ(send_from_client(kSctpInit, kServerTag), "accept new");
  ASSERT_EQ(send_payload(true, kFirstNumber, false), kInvalidVerdict);
  ASSERT_EQ(get_action(send_payload(false, kFirstNumber + 1, false)), Action::kAccept);
  EXPECT_EQ(send_payload(true, kFirstNumber, true), kInvalidVerdict);
  ASSERT_EQ(send_from_server(kSctpInitAck, kClientTag), "accept established");
  EXPECT_EQ(send_payload(true, kFirstNumber, true), kInvalidVerdict);
}

TEST_F(SctpStateTest, each_state_has_the_timeout_of_linux) {
  const std::vector<std::pair<Ipv4Descriptor, std::uint32_t>> steps = {
      {make_packet(true, kSctpInit, kServerTag), 10},
      {make_packet(false, kSctpInitAck, kClientTag), 3},
      {make_packet(true, kSctpCookieEcho, kClientTag), 3},
      {make_packet(false, kSctpCookieAck, kServerTag), 210},
      {make_packet(true, kSctpShutdown, kClientTag), 3},
      {make_packet(false, kSctpShutdownAck, kServerTag), 3},
      {make_packet(true, kSctpShutdownComplete, kClientTag), 10}};
  for (std::size_t last_index = 0; last_index < steps.size(); ++last_index) {
    for (std::size_t index = 0; index <= last_index; ++index) {
      send_packet(steps[index].first);
    }
    EXPECT_EQ(measure_timeout_s(), steps[last_index].second) << last_index;
    EXPECT_EQ(send_from_server(kSctpInit, 44), "drop policy");
  }
  EXPECT_EQ(send_from_client(kSctpHeartbeatRequest, kClientTag), "accept new");
  EXPECT_EQ(measure_timeout_s(), 30);
}

TEST_F(SctpStateTest, port_timeout_applies_only_while_established) {
  tracker_.timeouts.port_overrides = {{ip_protocol::kSctp, 443, 900'000}};
  establish_association();
  EXPECT_EQ(measure_timeout_s(), 900);
  establish_association();
  send_from_client(kSctpAbort, kClientTag);
  EXPECT_EQ(measure_timeout_s(), 10);
}

TEST_F(SctpStateTest, only_an_abort_with_the_right_tag_closes) {
  establish_association();
  EXPECT_EQ(send_from_server(kSctpAbort, kClientTag), "drop invalid");
  EXPECT_EQ(send_from_server(kSctpReflected, kServerTag), "drop invalid");
  EXPECT_EQ(get_state(), SctpState::kEstablished);
  EXPECT_EQ(send_from_server(kSctpReflected, kClientTag), "accept established");
  EXPECT_EQ(get_state(), SctpState::kClosed);
}

TEST_F(SctpStateTest, packets_without_a_verified_tag_do_not_prolong_a_closed_record) {
  establish_association();
  send_from_client(kSctpAbort, kClientTag);
  advance_time(9);
  EXPECT_EQ(send_from_client(kSctpInit, 33), "accept established");
  EXPECT_EQ(send_from_server(kSctpInit, 44), "accept established");
  EXPECT_EQ(send_from_server(kSctpHeartbeatRequest, 55), "accept established");
  EXPECT_EQ(measure_timeout_s(), 1);
}

TEST_F(SctpStateTest, peer_opens_no_denied_association_through_an_ended_one) {
  const std::vector<Ipv4Descriptor> steps = {make_packet(true, kSctpShutdown, kClientTag),
                                             make_packet(false, kSctpShutdownAck, kServerTag),
                                             make_packet(true, kSctpShutdownComplete, kClientTag)};
  establish_association();
  send_from_client(kSctpInit, kServerTag);  // A late duplicate.
  for (const Ipv4Descriptor& step : steps) {
    send_packet(step);
    EXPECT_EQ(send_from_server(kSctpInit, 44), "drop policy");
    EXPECT_EQ(send_from_server(kSctpCookieEcho, kServerTag), "drop policy");
  }
  EXPECT_EQ(get_state(), SctpState::kClosed);

  send_from_client(kSctpInit, 33);
  EXPECT_EQ(send_from_server(kSctpAbort, 33), "accept established");
  tracker_.fail_over();
  EXPECT_EQ(send_from_server(kSctpInit, 44), "drop policy");
  tracker_.load_policy(make_chain_text("accept"));
  EXPECT_EQ(send_from_server(kSctpInit, 44), "accept established");
}

TEST_F(SctpStateTest, colliding_or_restarting_peer_needs_no_permission) {
  send_from_client(kSctpInit, kServerTag);
  tracker_.fail_over();
  EXPECT_EQ(send_from_server(kSctpInit, kClientTag), "accept established");
  EXPECT_EQ(send_from_server(kSctpCookieEcho, kServerTag), "accept established");
  advance_time(10);
  establish_association();
  EXPECT_EQ(send_from_server(kSctpInit, 44), "accept established");
}

TEST_F(SctpStateTest, init_ack_of_a_duplicate_init_keeps_the_tags) {
  establish_association();
  EXPECT_EQ(send_from_client(kSctpInit, kServerTag), "accept established");
  EXPECT_EQ(send_from_server(kSctpInitAck, 99), "drop invalid");
  EXPECT_EQ(send_from_client(kSctpPayload, kClientTag), "accept established");
}

TEST_F(SctpStateTest, init_ack_needs_the_verification_tag_of_its_init) {
  const auto send_init_ack = [&](std::uint32_t verification_tag) {
    auto packet = make_packet(false, kSctpTaggedInitAck, kClientTag);
    packet.reserved = verification_tag;
    return send_packet(packet);
  };
  EXPECT_EQ(send_init_ack(kServerTag), "drop unknown");
  send_from_client(kSctpInit, kServerTag);
  EXPECT_EQ(send_init_ack(99), "drop invalid");
  EXPECT_FALSE(get_record().is_reply_seen());
  EXPECT_EQ(send_init_ack(kServerTag), "accept established");
  EXPECT_EQ(send_from_client(kSctpCookieEcho, kClientTag), "accept established");
}

TEST_F(SctpStateTest, tag_lookup_changes_nothing) {
  EXPECT_EQ(send_from_server(kSctpTagLookup, kServerTag), "drop unknown");
  send_from_client(kSctpInit, kServerTag);
  EXPECT_EQ(send_from_server(kSctpTagLookup, 99), "drop invalid");
  EXPECT_EQ(send_from_server(kSctpTagLookup, kServerTag), "accept established");
  EXPECT_FALSE(get_record().is_reply_seen());
}

TEST_F(SctpStateTest, tag_change_is_replicated_and_payload_is_not) {
  establish_association();
  send_from_client(kSctpInit, 33);
  EXPECT_EQ(tracker_.apply_descriptor(make_packet(false, kSctpInitAck, 44)).change,
            RecordChange::kWrite);
  EXPECT_EQ(tracker_.apply_descriptor(make_packet(true, kSctpPayload, 44)).change,
            RecordChange::kLocal);
}

TEST_F(SctpStateTest, one_side_alone_cannot_confirm_a_record) {
  for (const PacketKind kind :
       {kSctpHeartbeatRequest, kSctpInit, kSctpCookieEcho, kSctpCookieAck}) {
    EXPECT_EQ(send_from_client(kind, kClientTag), "accept new");
  }
  EXPECT_EQ(get_state(), SctpState::kEstablished);
  EXPECT_TRUE(is_unconfirmed(get_record().state));
}

TEST_F(SctpStateTest, kinds_that_stand_for_several_chunks_establish_an_association) {
  send_from_client(kSctpInit, kServerTag);
  send_from_server(kSctpInitAck, kClientTag);
  for (const PacketKind kind : {kSctpData, kSctpHeartbeat, kData}) {
    send_from_client(kind, kClientTag);
    EXPECT_EQ(send_from_server(kind, kServerTag), "accept established");
    EXPECT_EQ(measure_timeout_s(), 210);
  }
}

}  // namespace
}  // namespace flowring

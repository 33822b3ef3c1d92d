#include "conntrack/loaded_record.h"
#include "unit/conntrack/tracker_fixture.h"

namespace flowring {
namespace {

using enum PacketKind;
using enum RecordState;

class CutoverTest : public TrackerFixture<Ipv4Address> {
 protected:
  static std::uint32_t encode_record(RecordState state, std::uint32_t timeout_s = UINT32_MAX,
                                     RecordEvent event = RecordEvent::kNone) {
    const std::uint8_t status = state == kSynSent ? 0 : RecordSummary::kReplySeenFlag;
    return encode_loaded_record(
        {.state = state, .timeout_s = timeout_s, .status = status, .event = event});
  }
  std::string load_record(auto... fields) {
    return send_from_client(kLoadRecord, encode_record(fields...));
  }
  bool has_record_after(std::uint32_t seconds) {
    advance_time(seconds);
    return send_from_client(kRelatedLookup) == "accept established";
  }
};

TEST_F(CutoverTest, policy_decides_the_original_direction_of_a_loaded_record) {
  EXPECT_EQ(send_from_server(kLoadRecord, encode_record(kEstablished)), "drop policy");
  EXPECT_TRUE(tracker_.records.empty());
  EXPECT_EQ(load_record(kEstablished), "accept new");
  EXPECT_EQ(send_from_server(), "accept established");
  load_stateful_policy("");
  EXPECT_EQ(send_from_server(), "drop unknown");
}

TEST_F(CutoverTest, loaded_record_keeps_its_remaining_time_up_to_the_timeout) {
  flow_.protocol = ip_protocol::kUdp;
  for (const auto& [timeout_s, expected_s] : {std::pair(7U, 7U), {0U, 1U}, {UINT32_MAX, 120U}}) {
    EXPECT_EQ(load_record(kEmpty, timeout_s), "accept new");
    EXPECT_TRUE(has_record_after(expected_s - 1));
    EXPECT_FALSE(has_record_after(1));
  }
}

TEST_F(CutoverTest, second_load_confirms_or_prolongs_a_record_but_never_reverts_it) {
  EXPECT_EQ(load_record(kSynSent), "accept new");
  EXPECT_EQ(load_record(kEstablished, 100U, RecordEvent::kNew), "accept established");
  EXPECT_EQ(get_record().state, kSynSent);
  EXPECT_EQ(load_record(kEstablished, 100U), "accept new");
  const int change_count = tracker_.replicated_change_count;
  EXPECT_EQ(load_record(kEstablished, 200U), "accept established");
  EXPECT_EQ(tracker_.replicated_change_count, change_count + 1);
  for (const RecordState state : {kEstablished, kSynSent, kClosed}) {
    EXPECT_EQ(load_record(state, 5U), "accept established");
  }
  EXPECT_EQ(get_record().state, kEstablished);
  EXPECT_TRUE(has_record_after(199));
  EXPECT_FALSE(has_record_after(1));
}

TEST_F(CutoverTest, resent_load_does_not_report_its_own_record_as_existing) {
  send_from_client(kLoadRecord, encode_record(kEstablished));
  EXPECT_EQ(send_from_client(mark_resent(kLoadRecord), encode_record(kEstablished)), "accept new");
}

TEST_F(CutoverTest, only_a_state_of_the_protocol_is_loaded) {
  for (const auto& [protocol, state_count] :
       {std::pair(ip_protocol::kTcp, 9), {ip_protocol::kSctp, 8}}) {
    flow_.protocol = protocol;
    int created_count = 0;
    for (flow_.zone = 0; flow_.zone <= UINT8_MAX; ++flow_.zone) {
      created_count += load_record(static_cast<RecordState>(flow_.zone)) == "accept new" ? 1 : 0;
    }
    EXPECT_EQ(created_count, state_count);
  }
}

TEST_F(CutoverTest, reset_ends_a_loaded_connection_only_once_it_can_be_verified) {
  for (const RecordState state : {kFinWait, kCloseWait, kEstablished}) {
    for (const std::uint32_t sequence : {0U, 1U, kServerSequence}) {
      ++flow_.zone;
      load_record(state);
      EXPECT_EQ(send_from_server(kTcpRst, sequence), "accept established");
      EXPECT_EQ(send_from_client(kTcpRst, sequence), "accept established");
      EXPECT_TRUE(has_record_after(200));
    }
  }
  send_from_client();
  send_from_server(kTcpRst, kServerSequence);
  EXPECT_FALSE(has_record_after(10));
}

TEST_F(CutoverTest, loaded_association_learns_its_tags_from_payload) {
  flow_.protocol = ip_protocol::kSctp;
  load_record(make_record_state(SctpState::kEstablished));
  EXPECT_EQ(send_from_server(kSctpAbort, 0), "accept established");
  EXPECT_EQ(send_from_server(kSctpAbort, 99), "accept established");
  EXPECT_TRUE(has_record_after(200));
  EXPECT_EQ(send_from_server(kSctpPayload, 11), "accept established");
  EXPECT_EQ(send_from_server(kSctpPayload, 99), "drop invalid");
  send_from_server(kSctpAbort, 11);
  EXPECT_FALSE(has_record_after(10));
}

TEST_F(CutoverTest, pickup_takes_only_a_data_segment_that_the_policy_admits) {
  EXPECT_EQ(send_from_client(), "drop unknown");
  tracker_.is_pickup_enabled = true;
  EXPECT_EQ(send_from_server(), "drop policy");
  for (const PacketKind kind : {kTcpSynAck, kTcpFin, kTcpRst}) {
    EXPECT_EQ(send_from_client(kind), "drop unknown");
  }
  EXPECT_EQ(send_from_client(), "accept new");
  tracker_.is_pickup_enabled = false;
  EXPECT_EQ(send_from_server(kTcpSyn), "drop invalid");
  EXPECT_EQ(send_from_server(kTcpRst, kServerSequence - 1), "drop invalid");
  EXPECT_TRUE(is_unconfirmed(get_record().state));
  EXPECT_EQ(send_from_server(kTcpRst, kServerSequence + 1), "accept established");
  EXPECT_TRUE(has_record_after(7000));
  send_from_server(kTcpRst, kServerSequence);
  EXPECT_FALSE(has_record_after(10));
}

TEST_F(CutoverTest, one_side_alone_cannot_confirm_a_picked_up_connection) {
  tracker_.is_pickup_enabled = true;
  for (const PacketKind kind : {kData, kTcpRst, kData, kData, kTcpFin}) {
    EXPECT_EQ(send_from_client(kind), "accept new");
    EXPECT_TRUE(is_unconfirmed(get_record().state));
  }
  EXPECT_TRUE(has_record_after(299));
  EXPECT_FALSE(has_record_after(1));
  send_from_client();
  complete_handshake();
}

TEST_F(CutoverTest, one_sides_fin_and_reset_do_not_confirm_a_picked_up_connection) {
  tracker_.is_pickup_enabled = true;
  for (const PacketKind kind : {kData, kData, kTcpFin, kTcpRst}) {
    EXPECT_EQ(send_from_client(kind), "accept new");
    EXPECT_TRUE(is_unconfirmed(get_record().state));
  }
  EXPECT_FALSE(has_record_after(10));
}

}  // namespace
}  // namespace flowring

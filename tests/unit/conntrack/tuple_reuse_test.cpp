// A connection on a reused tuple inherits nothing from its predecessor.

#include "conntrack/loaded_record.h"
#include "unit/conntrack/tracker_fixture.h"

namespace flowring {
namespace {

using enum PacketKind;
using enum RecordState;

class TupleReuseTest : public TrackerFixture<Ipv4Address> {
 protected:
  void select_input_device(std::string_view name) {
    tracker_.device_path_id = static_cast<DevicePathId>(tracker_.device_paths.size());
    tracker_.device_paths.push_back({make_device(name, kNoDeviceGroup), {}});
  }

  void establish_association(bool is_from_client, std::uint32_t tag) {
    for (const auto& packet : {make_packet(is_from_client, kSctpInit, tag),
                               make_packet(!is_from_client, kSctpInitAck, tag),
                               make_packet(is_from_client, kSctpCookieEcho, tag),
                               make_packet(!is_from_client, kSctpCookieAck, tag)}) {
      EXPECT_TRUE(send_packet(packet).starts_with("accept"));
    }
  }

  std::string load_record(RecordState state, bool is_from_client = true) {
    const std::uint8_t status = state == kSynSent ? 0 : RecordSummary::kReplySeenFlag;
    return send_packet(make_packet(
        is_from_client, kLoadRecord,
        encode_loaded_record({.state = state, .timeout_s = UINT32_MAX, .status = status})));
  }

  bool has_record() { return send_from_client(kRelatedLookup) == "accept established"; }
  bool survives_policy(const std::string& rules) {
    load_stateful_policy(rules);
    return has_record();
  }
  bool survives_idle_time(std::uint32_t seconds) {
    advance_time(seconds);
    return has_record();
  }
};

TEST_F(TupleReuseTest, restarted_tcp_connection_has_its_own_devices) {
  for (const PacketKind last_kind : {kTcpRst, kTcpFin, kData}) {
    load_stateful_policy("iifname { lan1, lan2 } accept");
    select_input_device("lan1");
    complete_handshake();
    send_from_server(last_kind, kServerSequence);
    send_from_client(kTcpSyn);  // The next SYN changes nothing but the devices.
    select_input_device("lan2");
    EXPECT_EQ(send_from_client(kTcpSyn), "accept established");
    send_from_server(kTcpSynAck);
    send_from_client();
    EXPECT_TRUE(survives_policy("iifname lan2 accept"));
    EXPECT_FALSE(survives_policy("iifname lan1 accept"));
  }
}

TEST_F(TupleReuseTest, syn_from_a_denied_device_restarts_no_connection) {
  load_stateful_policy("iifname lan accept");
  select_input_device("lan");
  complete_handshake();
  send_from_server(kTcpRst, kServerSequence);
  select_input_device("wan");
  EXPECT_EQ(send_from_client(kTcpSyn), "drop policy");
  send_from_server(kTcpSynAck);
  send_from_client();
  EXPECT_FALSE(survives_idle_time(10));
}

TEST_F(TupleReuseTest, reopened_association_has_its_own_direction_and_devices) {
  flow_.protocol = ip_protocol::kSctp;
  for (const bool is_from_client : {false, true}) {
    load_stateful_policy("accept");
    select_input_device("lan1");
    establish_association(true, 11);
    send_from_client(kSctpAbort, 11);
    select_input_device("lan2");
    establish_association(is_from_client, 22);
    tracker_.fail_over();
    const std::string port_match = is_from_client ? "th dport 443" : "th sport 443";
    EXPECT_TRUE(survives_policy(port_match + " iifname lan2 accept"));
    EXPECT_FALSE(survives_policy("th dport 443 iifname lan1 accept"));
  }
}

// The last reachable card refuses them.
TEST_F(TupleReuseTest, every_chunk_that_reopens_an_assured_record_changes_its_state) {
  flow_.protocol = ip_protocol::kSctp;
  const auto changes_state = [&](bool is_from_client, PacketKind kind, std::uint32_t tag) {
    const RecordValue before = get_record();
    send_packet(make_packet(is_from_client, kind, tag));
    return has_state_change(before, get_record());
  };
  establish_association(true, 11);
  EXPECT_TRUE(changes_state(true, kSctpAbort, 11));
  EXPECT_TRUE(changes_state(true, kSctpInit, 22));
  EXPECT_TRUE(changes_state(false, kSctpInitAck, 22));
  EXPECT_TRUE(changes_state(true, kSctpData, 22));
  EXPECT_TRUE(changes_state(false, kSctpCookieAck, 22));
  EXPECT_FALSE(changes_state(true, kSctpData, 22));
  EXPECT_FALSE(changes_state(true, kSctpHeartbeatRequest, 22));
  EXPECT_TRUE(changes_state(true, kSctpHeartbeatRequest, 33));
  EXPECT_TRUE(changes_state(false, kSctpHeartbeatAck, 33));
}

TEST_F(TupleReuseTest, later_listing_replaces_a_listed_connection_that_has_ended) {
  for (const RecordState old_state : {kFinWait, kLastAck, kTimeWait, kClosed}) {
    for (const RecordState new_state : {kSynReceived, kEstablished}) {
      ++flow_.zone;
      load_record(old_state);
      send_from_client();  // Of the new connection, between the loads.
      tracker_.fail_over();
      EXPECT_EQ(load_record(new_state), "accept new");
      send_from_client();
      EXPECT_TRUE(survives_idle_time(7000));
    }
  }
}

TEST_F(TupleReuseTest, later_listing_advances_a_listed_handshake) {
  load_record(kSynSent);
  load_record(kSynReceived);
  EXPECT_EQ(send_from_client(), "accept established");
}

TEST_F(TupleReuseTest, later_listing_replaces_a_listed_connection_of_the_opposite_direction) {
  load_stateful_policy("accept");
  load_record(kEstablished);
  load_record(kEstablished, false);
  EXPECT_TRUE(survives_policy("th sport 443 accept"));
}

TEST_F(TupleReuseTest, listing_reopens_no_connection_that_a_packet_has_closed) {
  for (const RecordState state : {kEstablished, kClosed}) {
    load_record(state);
    send_from_client();
    send_from_server(kTcpRst, kServerSequence);
    tracker_.fail_over();
    EXPECT_EQ(load_record(kEstablished), "accept established");
    EXPECT_FALSE(survives_idle_time(10));
  }
}

TEST_F(TupleReuseTest, listed_predecessor_replaces_no_handshake) {
  for (const RecordState state : {kEstablished, kFinWait, kTimeWait, kClosed}) {
    for (const bool is_from_client : {true, false}) {
      ++flow_.zone;
      load_stateful_policy("accept");
      select_input_device("lan2");
      send_from_client(kTcpSyn);
      send_from_server(kTcpSynAck);
      select_input_device("lan1");
      load_record(state, is_from_client);
      EXPECT_EQ(send_from_client(), "accept established");
      EXPECT_TRUE(survives_idle_time(7000));
      EXPECT_TRUE(survives_policy("th dport 443 iifname lan2 accept"));
    }
  }
}

}  // namespace
}  // namespace flowring

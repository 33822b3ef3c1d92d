// Loaded, picked-up and reset records last as long as their connections, and no longer.

#include "conntrack/loaded_record.h"
#include "support/known_issue.h"
#include "unit/conntrack/tracker_fixture.h"

namespace flowring {
namespace {

using enum PacketKind;
using enum RecordState;

class RecordLifetimeTest : public TrackerFixture<Ipv4Address> {
 protected:
  std::string load_record(RecordState state, std::uint32_t timeout_s, PacketKind kind = kLoadRecord,
                          RecordEvent event = RecordEvent::kNone) {
    return send_from_client(kind, encode_loaded_record({.state = state,
                                                        .timeout_s = timeout_s,
                                                        .status = RecordSummary::kReplySeenFlag,
                                                        .event = event}));
  }

  /// Lists the record with `timeout_s`, and loads that line into an empty table.
  void reload_record(std::uint32_t timeout_s) {
    RecordSummary summary =
        summarize_record(Entry<Ipv4Address>{tracker_.hasher.make_request(flow_).key, get_record()},
                         tracker_.timeouts);
    summary.timeout_s = timeout_s;
    tracker_.records.clear();
    tracker_.timeouts = {};
    ASSERT_EQ(send_from_client(kLoadRecord, encode_loaded_record(summary)), "accept new");
  }

  void select_input_device(std::string_view name, std::string_view output_name = "") {
    const DevicePath path{make_device(name, kNoDeviceGroup),
                          make_device(output_name, kNoDeviceGroup)};
    std::vector<DevicePath>& paths = tracker_.device_paths;
    tracker_.device_path_id =
        static_cast<DevicePathId>(std::ranges::find(paths, path) - paths.begin());
    if (tracker_.device_path_id == paths.size()) {
      paths.push_back(path);
    }
  }

  void send_wrong_reset() {
    complete_handshake();
    send_from_client(kTcpSyn);
    send_from_server(kTcpRst, 999999);
    EXPECT_EQ(get_record().state, kClosed);
  }

  bool has_record() { return send_from_client(kRelatedLookup) == "accept established"; }

  void expect_expiry_after(std::uint32_t seconds) {
    advance_time(seconds - 1);
    EXPECT_TRUE(has_record()) << "seconds=" << seconds;
    advance_time(1);
    EXPECT_FALSE(has_record()) << "seconds=" << seconds;
  }
};

TEST_F(RecordLifetimeTest, listed_time_outlasts_a_change_of_the_timeout) {
  load_record(kEstablished, 3599);
  tracker_.timeouts.tcp_established_ms = 3'600'000;
  tracker_.fail_over();
  expect_expiry_after(3599);
  load_record(kEstablished, 300);
  tracker_.timeouts.tcp_established_ms = 7'200'000;
  expect_expiry_after(300);
}

TEST_F(RecordLifetimeTest, packet_replaces_the_listed_time) {
  load_record(kEstablished, 5);
  send_from_server();
  tracker_.fail_over();
  expect_expiry_after(7440);
}

TEST_F(RecordLifetimeTest, listed_time_that_was_cut_follows_a_raised_timeout) {
  load_record(kEstablished, 400'000);
  tracker_.timeouts.tcp_established_ms = 100'000'000;
  expect_expiry_after(100'000);
}

TEST_F(RecordLifetimeTest, record_expires_under_the_largest_timeout) {
  tracker_.timeouts.tcp_established_ms = INT32_MAX;
  load_record(kEstablished, 2);
  advance_time(3);
  EXPECT_FALSE(has_record());
  complete_handshake();
  expect_expiry_after(INT32_MAX / 1000 + 1);
}

TEST_F(RecordLifetimeTest, connection_that_survived_a_wrong_reset_survives_a_load) {
  send_wrong_reset();
  reload_record(7439);
  send_from_client();
  expect_expiry_after(7440);
  load_record(kClosed, 9);
  send_from_client();
  expect_expiry_after(10);
}

TEST_F(RecordLifetimeTest, listing_distinguishes_a_wrong_reset_under_a_longer_close_timeout) {
  tracker_.timeouts.tcp_closed_ms = 30'000;
  send_wrong_reset();
  reload_record(29);
  send_from_server();
  expect_expiry_after(7440);

  tracker_.timeouts.tcp_closed_ms = 30'000;
  complete_handshake();
  send_from_client(kTcpRst, kClientSequence);
  reload_record(29);
  send_from_server();
  expect_expiry_after(10);
}

TEST_F(RecordLifetimeTest, reset_connection_listed_under_a_longer_close_timeout_stays_closed) {
  load_record(kClosed, 29);
  tracker_.timeouts.tcp_closed_ms = 30'000;
  send_from_server();
  advance_time(29);
  EXPECT_TRUE(has_record());
  advance_time(1);
  EXPECT_FALSE(has_record());
}

TEST_F(RecordLifetimeTest, only_the_client_confirms_the_successor_of_a_loaded_closed_record) {
  for (const RecordState state : {kTimeWait, kLastAck, kClosed}) {
    load_record(state, 9);
    EXPECT_EQ(send_from_server(kTcpSynAck), "accept established");
    EXPECT_EQ(get_record().state, kSynReceived);
    send_from_server();
    EXPECT_EQ(get_record().state, kSynReceived);
    send_from_client();
    expect_expiry_after(7440);
  }
}

TEST_F(RecordLifetimeTest, loaded_record_takes_the_devices_of_its_first_permitted_original_packet) {
  load_stateful_policy("iifname outside drop\naccept");
  load_record(kEstablished, 300);
  select_input_device("outside");
  send_from_server();
  send_from_client();
  EXPECT_EQ(get_record().local_flags & RecordValue::kSteadyFlag, 0);
  select_input_device("inside");
  send_from_client();
  EXPECT_NE(get_record().local_flags & RecordValue::kSteadyFlag, 0);
  tracker_.fail_over();
  load_stateful_policy("iifname inside accept");
  EXPECT_TRUE(has_record());
  load_stateful_policy("iifname inside drop\naccept");
  EXPECT_FALSE(has_record());
}

TEST_F(RecordLifetimeTest, stray_syn_leaves_the_devices_of_an_open_connection) {
  select_input_device("lan1");
  complete_handshake();
  select_input_device("lan2");
  EXPECT_EQ(send_from_client(kTcpSyn), "accept established");
  load_stateful_policy("iifname lan1 accept");
  EXPECT_TRUE(has_record());
  load_stateful_policy("iifname lan2 accept");
  EXPECT_FALSE(has_record());
}

TEST_F(RecordLifetimeTest, handshake_between_two_loads_replaces_a_listed_closed_record) {
  for (const RecordState state : {kClosed, kTimeWait, kLastAck}) {
    load_record(state, 9);
    send_from_server(kTcpSynAck);
    send_from_client();
    load_record(kSynSent, 119);
    expect_expiry_after(7440);
  }
}

TEST_F(RecordLifetimeTest, fins_between_two_loads_count_for_the_successor_of_a_closed_record) {
  for (const RecordState state : {kClosed, kTimeWait, kLastAck}) {
    for (const bool has_server_fin : {false, true}) {
      load_record(state, 9);
      send_from_client(kTcpFin);
      send_from_server(has_server_fin ? kTcpFin : kData);
      load_record(kEstablished, 7000);
      expect_expiry_after(has_server_fin ? 10 : 240);
    }
  }
}

TEST_F(RecordLifetimeTest, device_rule_keeps_a_loaded_connection_whose_client_is_silent) {
  load_record(kEstablished, 300);
  load_stateful_policy("iifname inside accept");
  select_input_device("inside");
  EXPECT_EQ(send_from_client(), "accept established");
}

TEST_F(RecordLifetimeTest, device_rule_decides_each_packet_until_a_loaded_record_has_devices) {
  load_record(kEstablished, 300);
  select_input_device("outside", "inside");
  send_from_server(kTcpFin);
  tracker_.fail_over();
  load_stateful_policy("iifname guest drop\naccept");
  EXPECT_EQ(send_from_server(), "accept established");
  EXPECT_EQ(send_from_client(kRelatedLookup), "accept established");
  select_input_device("outside", "guest");
  EXPECT_EQ(send_from_server(), "drop unknown");
  EXPECT_EQ(send_from_client(kRelatedLookup), "drop unknown");
  select_input_device("guest", "outside");
  EXPECT_EQ(send_from_client(kTcpRst, kClientSequence), "drop unknown");
  select_input_device("inside", "outside");
  EXPECT_EQ(send_from_client(), "accept established");
  select_input_device("outside", "guest");
  EXPECT_EQ(send_from_server(), "accept established");
}

TEST_F(RecordLifetimeTest, packet_on_denied_devices_ends_a_loaded_connection) {
  for (const bool is_from_client : {true, false}) {
    tracker_.device_path_id = 0;
    load_stateful_policy("accept");
    load_record(kEstablished, 300);
    load_stateful_policy("iifname inside accept");
    select_input_device("outside", "inside");
    EXPECT_EQ(send_from_server(), "accept established");
    select_input_device("guest", "guest");
    EXPECT_EQ(send_packet(make_packet(is_from_client, kData)), "drop unknown");
    load_stateful_policy("accept");
    EXPECT_FALSE(has_record());
  }
}

TEST_F(RecordLifetimeTest, denied_loaded_flow_does_not_block_the_opposite_flow) {
  flow_.protocol = ip_protocol::kUdp;
  load_record(kReplied, 100);
  load_stateful_policy("iifname outside drop\naccept");
  select_input_device("outside", "inside");
  EXPECT_EQ(send_from_client(), "drop policy");
  tracker_.fail_over();
  select_input_device("inside", "outside");
  EXPECT_EQ(send_from_server(), "accept new");
  select_input_device("outside", "inside");
  EXPECT_EQ(send_from_client(), "accept established");
}

TEST_F(RecordLifetimeTest, silent_denied_loaded_flow_does_not_block_the_opposite_flow) {
  flow_.protocol = ip_protocol::kUdp;
  load_record(kReplied, 100);
  load_stateful_policy("iifname outside drop\naccept");
  select_input_device("inside", "outside");
  EXPECT_KNOWN_ISSUE(EXPECT_EQ(send_from_server(), "accept new"));
}

TEST_F(RecordLifetimeTest, stray_datagram_from_a_third_device_leaves_a_loaded_flow) {
  flow_.protocol = ip_protocol::kUdp;
  load_stateful_policy("oifname guest drop\niifname outside drop\naccept");
  load_record(kReplied, 100);
  select_input_device("inside", "guest");
  select_input_device("guest", "inside");
  send_from_server();
  send_from_server();
  load_stateful_policy("iifname inside accept");
  select_input_device("outside", "inside");
  EXPECT_EQ(send_from_server(), "accept established");
}

TEST_F(RecordLifetimeTest, stray_datagram_prolongs_no_loaded_flow) {
  flow_.protocol = ip_protocol::kUdp;
  load_stateful_policy("iifname outside drop\naccept");
  load_record(kReplied, 2);
  select_input_device("inside", "outside");
  send_from_server();
  advance_time(3);
  select_input_device("outside", "inside");
  EXPECT_EQ(send_from_server(), "drop policy");
}

TEST_F(RecordLifetimeTest, syn_on_a_formerly_denied_path_leaves_a_loaded_connection) {
  load_stateful_policy("iifname guest drop\naccept");
  load_record(kEstablished, 300);
  select_input_device("guest", "outside");
  send_from_client();
  load_stateful_policy("accept");
  send_from_client(kTcpSyn);
  select_input_device("inside", "outside");
  EXPECT_EQ(send_from_client(), "accept established");
}

TEST_F(RecordLifetimeTest, denied_loaded_association_does_not_block_the_opposite_one) {
  flow_.protocol = ip_protocol::kSctp;
  load_record(make_record_state(SctpState::kEstablished), 100);
  load_stateful_policy("iifname inside accept");
  select_input_device("inside", "outside");
  EXPECT_EQ(send_from_server(kSctpInit, 11), "accept new");
}

TEST_F(RecordLifetimeTest, forged_packet_on_denied_devices_ends_no_loaded_connection) {
  for (const PacketKind kind : {kData, kTcpSyn, kTcpRst}) {
    ++flow_.zone;
    tracker_.device_path_id = 0;
    load_stateful_policy("accept");
    load_record(kEstablished, 300);
    load_stateful_policy("iifname inside accept");
    select_input_device("outside", "inside");
    EXPECT_TRUE(send_from_client(kind).starts_with("drop"));
    load_stateful_policy("iifname inside tcp dport 443 accept");
    EXPECT_EQ(send_from_server(), "accept established");
    select_input_device("inside", "outside");
    EXPECT_EQ(send_from_client(), "accept established");
  }
}

TEST_F(RecordLifetimeTest, stray_syn_from_a_third_device_leaves_a_loaded_connection) {
  load_stateful_policy("iifname outside drop\naccept");
  load_record(kEstablished, 300);
  select_input_device("guest", "outside");
  send_from_server(kTcpSyn);
  select_input_device("outside", "inside");
  EXPECT_EQ(send_from_server(), "accept established");
}

TEST_F(RecordLifetimeTest, fin_on_denied_devices_ends_a_loaded_connection) {
  load_record(kEstablished, 300);
  load_stateful_policy("iifname inside accept");
  select_input_device("guest", "outside");
  ASSERT_EQ(send_from_client(kTcpFin), "drop unknown");
  load_stateful_policy("accept");
  EXPECT_EQ(send_from_client(), "drop unknown");
  select_input_device("outside", "guest");
  EXPECT_FALSE(has_record());
}

// The record stays for other devices, in case the packet was forged.
TEST_F(RecordLifetimeTest, packet_on_denied_devices_deletes_a_loaded_record) {
  for (const auto& [kind, rules] :
       {std::pair(kTcpFin, "iifname inside accept"), {kData, "iifname guest drop\naccept"}}) {
    ++flow_.zone;
    tracker_.device_path_id = 0;
    load_record(kEstablished, 300);
    load_stateful_policy(rules);
    select_input_device("guest");
    ASSERT_EQ(send_from_client(kind), "drop unknown");
    load_stateful_policy("accept");
    const bool is_found = has_record();
    EXPECT_KNOWN_ISSUE(EXPECT_FALSE(is_found));
  }
}

TEST_F(RecordLifetimeTest, fin_of_a_client_without_devices_ends_a_denied_loaded_connection) {
  load_record(kEstablished, 300);
  load_stateful_policy("iifname inside accept");
  ASSERT_EQ(send_from_client(kTcpFin), "drop unknown");
  load_stateful_policy("accept");
  EXPECT_FALSE(has_record());
}

TEST_F(RecordLifetimeTest, next_policy_revives_no_loaded_connection_of_a_denied_device) {
  load_record(kEstablished, 300);
  load_stateful_policy("iifname guest drop\naccept");
  select_input_device("guest", "outside");
  ASSERT_NE(send_from_client(), "accept established");
  tracker_.fail_over();
  load_stateful_policy("accept");
  EXPECT_EQ(send_from_client(), "drop unknown");
  select_input_device("outside", "guest");
  EXPECT_FALSE(has_record());
  EXPECT_EQ(send_from_server(), "drop unknown");
  select_input_device("guest", "outside");
  EXPECT_TRUE(send_from_client(kTcpSyn).starts_with("accept"));
  EXPECT_EQ(send_from_server(kTcpSynAck), "accept established");
  EXPECT_EQ(send_from_client(), "accept established");
}

TEST_F(RecordLifetimeTest, repeated_load_revives_a_connection_of_a_denied_device) {
  load_record(kEstablished, 300);
  load_stateful_policy("iifname guest drop\naccept");
  select_input_device("guest");
  send_from_client();
  load_stateful_policy("accept");
  tracker_.device_path_id = 0;
  load_record(kEstablished, 200);
  select_input_device("guest");
  EXPECT_EQ(send_from_client(), "accept established");
}

TEST_F(RecordLifetimeTest, next_policy_revives_no_silent_loaded_connection_of_a_denied_device) {
  load_record(kEstablished, 300);
  select_input_device("guest");
  load_stateful_policy("iifname guest drop\naccept");
  load_stateful_policy("accept");
  EXPECT_KNOWN_ISSUE(EXPECT_EQ(send_from_client(), "drop unknown"));
}

TEST_F(RecordLifetimeTest, policy_ends_a_loaded_connection_that_it_denies_on_all_devices) {
  load_record(kEstablished, 300);
  load_stateful_policy("iifname guest drop\ntcp dport 443 drop\niifname inside accept");
  EXPECT_FALSE(has_record());
}

TEST_F(RecordLifetimeTest, device_rule_ends_the_connection_of_a_client_without_devices) {
  load_record(kEstablished, 300);
  send_from_client();
  load_stateful_policy("iifname inside accept");
  EXPECT_FALSE(has_record());
}

TEST_F(RecordLifetimeTest, stray_init_leaves_the_devices_of_a_closing_association) {
  flow_.protocol = ip_protocol::kSctp;
  select_input_device("lan1");
  ASSERT_EQ(load_record(make_record_state(SctpState::kShutdownSent), 3), "accept new");
  select_input_device("lan2");
  send_from_client(kSctpInit);
  load_stateful_policy("iifname lan1 accept");
  EXPECT_TRUE(has_record());
}

TEST_F(RecordLifetimeTest, successor_of_a_closing_association_has_its_own_direction_and_devices) {
  flow_.protocol = ip_protocol::kSctp;
  for (const bool is_from_client : {true, false}) {
    ++flow_.zone;
    load_stateful_policy("accept");
    select_input_device("lan1");
    load_record(make_record_state(SctpState::kShutdownSent), 3);
    select_input_device("lan2");
    send_packet(make_packet(is_from_client, kSctpInit, 11));
    send_packet(make_packet(!is_from_client, kSctpInitAck, 22));
    EXPECT_EQ(send_packet(make_packet(is_from_client, kSctpCookieEcho, 22)), "accept established");
    tracker_.fail_over();
    load_stateful_policy(std::string(is_from_client ? "th dport" : "th sport") +
                         " 443 iifname lan2 accept");
    EXPECT_TRUE(has_record());
    load_stateful_policy("iifname lan1 accept");
    EXPECT_FALSE(has_record());
  }
}

TEST_F(RecordLifetimeTest, heartbeats_replace_the_only_tag_that_a_loaded_record_has_learned) {
  flow_.protocol = ip_protocol::kSctp;
  for (const bool knows_client_tag : {true, false}) {
    ++flow_.zone;
    load_record(make_record_state(SctpState::kEstablished), 100);
    send_packet(make_packet(knows_client_tag, kSctpPayload, 99));
    EXPECT_EQ(send_from_client(kSctpHeartbeatRequest, 11), "accept established");
    EXPECT_EQ(send_from_server(kSctpHeartbeatAck, 22), "accept established");
    EXPECT_EQ(send_from_client(kSctpPayload, 11), "accept established");
    EXPECT_EQ(send_from_server(kSctpPayload, 22), "accept established");
    EXPECT_EQ(send_packet(make_packet(knows_client_tag, kSctpPayload, 99)), "drop invalid");
  }
}

TEST_F(RecordLifetimeTest, repeated_load_adds_devices) {
  load_record(kEstablished, 300);
  select_input_device("inside");
  EXPECT_EQ(load_record(kEstablished, 300), "accept established");
  load_stateful_policy("iifname inside accept");
  EXPECT_TRUE(has_record());
}

TEST_F(RecordLifetimeTest, resent_creation_claims_only_the_record_that_it_describes) {
  const PacketKind resent_load = mark_resent(kLoadRecord);
  EXPECT_EQ(load_record(kTimeWait, 60, kLoadRecord, RecordEvent::kNew), "accept new");
  tracker_.fail_over();
  EXPECT_EQ(load_record(kEstablished, 60, resent_load, RecordEvent::kNew), "accept established");
  EXPECT_EQ(load_record(kTimeWait, 30, resent_load, RecordEvent::kNew), "accept established");
  EXPECT_EQ(load_record(kTimeWait, 60, resent_load, RecordEvent::kNew), "accept new");
  EXPECT_EQ(load_record(kTimeWait, 60, kLoadRecord, RecordEvent::kNew), "accept established");
  EXPECT_EQ(load_record(kTimeWait, 60, resent_load, RecordEvent::kNew), "accept established");
}

TEST_F(RecordLifetimeTest, fins_close_a_connection_that_survived_a_wrong_reset) {
  send_wrong_reset();
  send_from_client(kTcpFin);
  EXPECT_EQ(send_from_client(kTcpSyn), "accept established");
  expect_expiry_after(240);
  send_wrong_reset();
  send_from_client(kTcpFin);
  send_from_server(kTcpFin);
  send_from_client();
  expect_expiry_after(10);
}

TEST_F(RecordLifetimeTest, client_reset_ends_an_unreplied_pickup) {
  tracker_.is_pickup_enabled = true;
  send_from_client();
  EXPECT_EQ(send_from_client(kTcpRst), "accept new");
  EXPECT_EQ(send_from_client(mark_resent(kTcpRst)), "accept new");
  EXPECT_EQ(send_from_server(), "drop policy");
  EXPECT_EQ(send_from_client(), "accept new");
  EXPECT_EQ(send_from_server(), "accept established");
}

TEST_F(RecordLifetimeTest, client_fin_counts_before_the_first_reply_of_a_pickup) {
  tracker_.is_pickup_enabled = true;
  send_from_client();
  EXPECT_EQ(send_from_client(kTcpFin), "accept new");
  tracker_.fail_over();
  EXPECT_EQ(send_from_server(kTcpFin), "accept established");
  send_from_client();
  EXPECT_EQ(get_record().state, kTimeWait);
  expect_expiry_after(10);
}

}  // namespace
}  // namespace flowring

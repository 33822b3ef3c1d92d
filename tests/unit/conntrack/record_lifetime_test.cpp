// Loaded, picked-up and reset records last as long as their connections, and no longer.

#include "conntrack/loaded_record.h"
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

// No sequence completes a handshake, which would open another connection.
TEST_F(RecordLifetimeTest, no_packet_gives_a_loaded_record_more_than_the_timeout_of_its_state) {
  struct TestCase {
    std::uint8_t protocol;
    RecordState state;
    std::uint32_t timeout_s;
    std::vector<PacketKind> kinds;
  };
  const std::vector tcp_kinds = {kData, kTcpFin, kTcpRst, kTcpRstAck, kTcpRstAtSegmentEnd};
  const std::vector sctp_kinds = {kSctpPayload, kSctpShutdown, kSctpAbort};
  const TestCase cases[] = {
      {ip_protocol::kTcp, kSynSent, 10, {kData, kTcpSyn, kTcpFin, kTcpRst}},
      {ip_protocol::kTcp, kSynSent2, 10, {kData, kTcpSyn, kTcpFin, kTcpRst}},
      {ip_protocol::kTcp, kSynReceived, 10, {kTcpSyn, kTcpSynAck, kTcpRst}},
      {ip_protocol::kTcp, kFinWait, 240, tcp_kinds},
      {ip_protocol::kTcp, kCloseWait, 240, tcp_kinds},
      {ip_protocol::kTcp, kLastAck, 10, tcp_kinds},
      {ip_protocol::kTcp, kTimeWait, 10, tcp_kinds},
      {ip_protocol::kTcp, kClosed, 10, tcp_kinds},
      {ip_protocol::kTcp, kLastAck, 10, {kData, kTcpSyn, kTcpFin, kTcpRst}},
      {ip_protocol::kTcp, kTimeWait, 10, {kData, kTcpSyn, kTcpFin, kTcpRst}},
      {ip_protocol::kSctp, make_record_state(SctpState::kClosed), 10, sctp_kinds},
      {ip_protocol::kSctp, make_record_state(SctpState::kCookieWait), 10, sctp_kinds},
      {ip_protocol::kSctp, make_record_state(SctpState::kShutdownSent), 10, sctp_kinds},
      {ip_protocol::kSctp, make_record_state(SctpState::kShutdownAckSent), 10, sctp_kinds},
      {ip_protocol::kSctp, make_record_state(SctpState::kEstablished), 210, sctp_kinds},
      {ip_protocol::kUdp, kReplied, 120, {kData}},
      {ip_protocol::kGre, kReplied, 600, {kData}},
  };
  load_stateful_policy("accept");
  for (const auto& [protocol, state, timeout_s, kinds] : cases) {
    flow_.protocol = protocol;
    const auto key = tracker_.hasher.make_request(flow_).key;
    const std::size_t step_count = 2 * kinds.size() + 1;
    for (std::size_t sequence = 0; sequence < step_count * step_count * step_count; ++sequence) {
      tracker_.records.clear();
      ASSERT_EQ(load_record(state, 400'000), "accept new");
      for (std::size_t steps = sequence, index = 0; !tracker_.records.empty();
           steps /= step_count) {
        ASSERT_LE(get_timeout_ms(key, get_record(), tracker_.timeouts), timeout_s * 1000)
            << "state=" << static_cast<int>(state) << " sequence=" << sequence;
        if (++index > 3) {
          break;
        }
        if (const std::size_t step = steps % step_count; step == step_count - 1) {
          tracker_.fail_over();
        } else {
          send_packet(make_packet(step % 2 == 0, kinds[step / 2], 999'999));
        }
      }
    }
  }
}

TEST_F(RecordLifetimeTest, closed_connection_of_linux_is_cut_to_the_closed_timeout) {
  for (const RecordState state : {kLastAck, kTimeWait}) {
    load_record(state, 118);
    expect_expiry_after(10);
    load_record(state, 118);
    EXPECT_EQ(send_from_client(), "accept established");
    expect_expiry_after(10);
  }
}

// Such a record is in kLastAck or kTimeWait, as in Linux.
TEST_F(RecordLifetimeTest, connection_with_a_retransmitted_fin_stays_half_closed_after_a_load) {
  for (const bool is_acknowledged : {false, true}) {
    complete_handshake();
    send_from_client(kTcpFin);
    send_from_client(kTcpFin);
    if (is_acknowledged) {
      send_from_server();
    }
    reload_record(239);
    expect_expiry_after(239);
  }
}

TEST_F(RecordLifetimeTest, retransmitted_fin_closes_no_half_closed_connection) {
  for (const RecordState state : {kFinWait, kCloseWait, kSynSent2}) {
    load_record(state, 100);
    if (state == kSynSent2) {
      send_from_server(kTcpSynAck);
      send_from_client();
      send_from_client(kTcpFin);
    }
    send_from_client(kTcpFin);
    send_from_server();
    expect_expiry_after(240);
  }
}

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

TEST_F(RecordLifetimeTest, retransmissions_after_both_fins_pass_at_any_interval) {
  for (const PacketKind kind : {kData, kTcpFin}) {
    complete_handshake();
    send_from_client(kTcpFin);
    send_from_server(kTcpFin);
    for (std::uint32_t interval_ms = 200; interval_ms < 120'000; interval_ms *= 2) {
      tracker_.now_ms += interval_ms;
      ASSERT_EQ(send_from_server(kind), "accept established") << interval_ms;
      tracker_.fail_over();
    }
    expect_expiry_after(240);
  }
}

TEST_F(RecordLifetimeTest, close_without_a_late_segment_has_the_closed_timeout) {
  complete_handshake();
  send_from_client(kTcpFin);
  send_from_server(kTcpFin);
  advance_time(3);
  send_from_server(kTcpFin);
  // The tuple's next connection continues in the same record.
  send_from_client(kTcpSyn);
  send_from_server(kTcpSynAck);
  send_from_client();
  send_from_client(kTcpFin);
  advance_time(60);
  send_from_server(kTcpFin);
  advance_time(2);
  send_from_client();
  expect_expiry_after(10);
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

TEST_F(RecordLifetimeTest, device_rule_keeps_a_silent_loaded_connection_of_a_permitted_device) {
  select_input_device("inside", "outside");
  load_record(kEstablished, 300);
  tracker_.fail_over();
  load_stateful_policy("iifname inside accept");
  select_input_device("outside", "inside");
  EXPECT_EQ(send_from_server(), "accept established");
  EXPECT_NE(get_record().local_flags & RecordValue::kSteadyFlag, 0);
}

// The empty name is path 0.
TEST_F(RecordLifetimeTest, next_policy_revives_no_silent_loaded_connection_of_a_denied_device) {
  for (const std::string_view name : {"guest", ""}) {
    select_input_device(name);
    ASSERT_EQ(load_record(kEstablished, 300), "accept new");
    load_stateful_policy("iifname inside accept");
    EXPECT_FALSE(has_record()) << name;  // Revalidates the record, as the sweep does.
    load_stateful_policy("accept");
    EXPECT_EQ(send_from_client(), "drop unknown") << name;
  }
}

TEST_F(RecordLifetimeTest, packet_on_denied_devices_deletes_a_loaded_record) {
  for (const std::string_view name : {"guest", ""}) {
    for (const PacketKind kind : {kTcpFin, kData}) {
      select_input_device(name);
      ASSERT_EQ(load_record(kEstablished, 300), "accept new");
      load_stateful_policy("iifname inside accept");
      select_input_device("guest");
      EXPECT_EQ(send_from_client(kind), "drop unknown");
      EXPECT_TRUE(tracker_.records.empty()) << name;
      load_stateful_policy("accept");
    }
  }
}

TEST_F(RecordLifetimeTest, silent_denied_loaded_flow_does_not_block_the_opposite_flow) {
  for (const auto& [protocol, state, kind] :
       {std::tuple(ip_protocol::kUdp, kReplied, kData),
        {ip_protocol::kSctp, make_record_state(SctpState::kEstablished), kSctpInit}}) {
    flow_.protocol = protocol;
    load_stateful_policy("accept");
    select_input_device("outside", "inside");
    ASSERT_EQ(load_record(state, 100), "accept new");
    load_stateful_policy("iifname outside drop\naccept");
    select_input_device("inside", "outside");
    EXPECT_EQ(send_from_server(kind, 11), "accept new");
  }
}

TEST_F(RecordLifetimeTest, forged_packet_on_other_devices_leaves_a_loaded_connection) {
  for (const PacketKind kind : {kData, kTcpSyn, kTcpSynAck, kTcpRst}) {
    for (const bool is_from_client : {true, false}) {
      ++flow_.zone;
      select_input_device("inside", "outside");
      ASSERT_EQ(load_record(kEstablished, 300), "accept new");
      load_stateful_policy("iifname { inside, guest } accept");
      select_input_device("guest", "outside");
      send_packet(make_packet(is_from_client, kind));
      load_stateful_policy("iifname inside accept");
      select_input_device("outside", "inside");
      EXPECT_EQ(send_from_server(), "accept established");
    }
  }
}

TEST_F(RecordLifetimeTest, repeated_load_replaces_the_devices_of_a_load_if_it_has_any) {
  load_record(kEstablished, 300);
  for (const std::string_view name : {"guest", "inside", ""}) {
    select_input_device(name);
    EXPECT_EQ(load_record(kEstablished, 300), "accept established");
  }
  tracker_.fail_over();
  load_stateful_policy("iifname inside accept");
  EXPECT_TRUE(has_record());
}

TEST_F(RecordLifetimeTest, load_leaves_the_devices_of_packets) {
  select_input_device("inside");
  complete_handshake();
  select_input_device("guest");
  EXPECT_EQ(load_record(kEstablished, 300), "accept established");
  load_stateful_policy("iifname inside accept");
  EXPECT_TRUE(has_record());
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

TEST_F(RecordLifetimeTest, load_of_a_line_from_the_grace_period_prolongs_no_record) {
  tracker_.timeouts.grace_ms = 3000;
  ASSERT_EQ(load_record(kEstablished, 5), "accept new");
  tracker_.now_ms += 7999;
  EXPECT_EQ(load_record(kEstablished, 0), "accept established");
  tracker_.now_ms += 1;
  EXPECT_EQ(send_from_client(), "drop unknown");
}

}  // namespace
}  // namespace flowring

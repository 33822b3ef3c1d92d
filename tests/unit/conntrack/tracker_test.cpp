#include "conntrack/packet_decider.h"
#include "policy/policy_source.h"
#include "unit/conntrack/tracker_fixture.h"

namespace flowring {
namespace {

using enum PacketKind;

class TrackerTest : public TrackerFixture<Ipv6Address> {
 protected:
  TrackerTest() { flow_.protocol = ip_protocol::kUdp; }

  Entry<Ipv6Address> make_entry() {
    return {tracker_.hasher.make_request(flow_).key, get_record()};
  }

  std::uint32_t get_record_timeout_s() {
    return get_timeout_ms(tracker_.hasher.make_request(flow_).key, get_record(),
                          tracker_.timeouts) /
           1000;
  }
  bool is_steady() { return (get_record().local_flags & RecordValue::kSteadyFlag) != 0; }
};

TEST_F(TrackerTest, decide_without_record_equals_decide_packet) {
  const auto to_fields = [](const Decision& decision) {
    const bool has_value = decision.change == RecordChange::kCreate;
    return std::tuple(
        decision.verdict, decision.change, decision.rule_index,
        std::bit_cast<std::array<std::uint32_t, 4>>(has_value ? decision.value : RecordValue{}),
        has_value ? decision.device_path_id : 0);
  };
  const std::vector<DevicePath> paths(2);
  Ipv6Request request = tracker_.hasher.make_request(flow_);
  for (const char* policy : {"accept", "drop", "udp dport 53 drop; ct state new accept"}) {
    load_stateful_policy(policy);
    TrackerRules rules = tracker_.get_rules();
    rules.device_paths = &paths;
    for (unsigned bits = 0; bits < 1U << 17U; ++bits) {
      request.key.flags = static_cast<std::uint8_t>(bits);
      request.key.protocol = static_cast<std::uint8_t>(bits >> 8U);
      rules.is_pickup_enabled = bits >> 16U != 0;
      ASSERT_EQ(to_fields(decide_without_record(request, rules, 7, 1)),
                to_fields(decide_packet(request, nullptr, rules, 7, {1, 0})))
          << "bits=" << bits;
    }
  }
}

TEST_F(TrackerTest, two_queries_on_one_tuple_share_a_record) {
  EXPECT_EQ(send_from_client(), "accept new");
  EXPECT_EQ(send_from_client(), "accept new");
  EXPECT_EQ(get_record_timeout_s(), 30);
  EXPECT_EQ(send_from_server(), "accept established");
  EXPECT_EQ(send_from_server(), "accept established");
  EXPECT_EQ(get_record_timeout_s(), 120);
  EXPECT_EQ(tracker_.replicated_change_count, 2);
}

TEST_F(TrackerTest, one_way_stream_replicates_only_its_first_two_packets) {
  send_from_client();
  EXPECT_TRUE(get_record().has_exact_age());
  for (int iteration = 0; iteration < 60; ++iteration) {
    advance_time(1);
    EXPECT_EQ(send_from_client(), "accept new");
    EXPECT_FALSE(get_record().has_exact_age());
  }
  EXPECT_EQ(tracker_.replicated_change_count, 2);
}

TEST_F(TrackerTest, activity_restarts_the_idle_timer) {
  send_from_client();
  for (int iteration = 0; iteration < 60; ++iteration) {
    EXPECT_EQ(send_from_server(), "accept established");
    advance_time(119);
  }
  advance_time(1);
  EXPECT_EQ(send_from_server(), "drop policy");
  EXPECT_TRUE(tracker_.records.empty());
}

TEST_F(TrackerTest, port_timeouts_follow_the_original_destination) {
  load_stateful_policy("accept");
  flow_.destination_port = 53;
  send_from_client();
  send_from_server();
  EXPECT_EQ(get_record_timeout_s(), 10);
  tracker_.timeouts.port_overrides = {{17, 40000, 3000}, {6, 53, 4000}, {17, 53, 5000}};
  EXPECT_EQ(get_record_timeout_s(), 5);
  EXPECT_EQ(get_min_steady_timeout_ms(tracker_.timeouts, 17), 3000);
  EXPECT_EQ(get_min_steady_timeout_ms(tracker_.timeouts, 6), 4000);
}

TEST_F(TrackerTest, zones_separate_equal_tuples) {
  send_from_client();
  flow_.zone = 1;
  EXPECT_EQ(send_from_server(), "drop policy");
}

TEST_F(TrackerTest, policy_change_ends_only_the_denied_flow) {
  for (const std::uint16_t port : {1, 2}) {
    flow_.source_port = port;
    send_from_client();
    send_from_server();
  }
  load_stateful_policy("udp sport 1 drop\nudp dport 443 accept");
  EXPECT_EQ(send_from_server(), "accept established");
  EXPECT_EQ(send_from_client(), "accept established");
  flow_.source_port = 1;
  EXPECT_EQ(send_from_server(), "drop policy");
  EXPECT_EQ(send_from_client(), "drop policy");
  EXPECT_EQ(tracker_.records.size(), 1);
}

TEST_F(TrackerTest, policy_without_a_state_rule_decides_each_direction) {
  send_from_client();
  send_from_server();
  EXPECT_TRUE(is_steady());
  tracker_.load_policy(make_chain_text("th dport 443 accept"));
  EXPECT_EQ(send_from_client(), "accept established");
  EXPECT_FALSE(is_steady());
  EXPECT_EQ(send_from_server(), "drop policy");
  flow_.protocol = ip_protocol::kTcp;
  EXPECT_EQ(send_from_client(), "accept unknown");
}

TEST_F(TrackerTest, rule_before_the_established_rule_prevents_the_steady_path) {
  send_from_client();
  send_from_server();
  tracker_.load_policy(make_chain_text("udp sport 443 drop\naccept"));
  Entry<Ipv6Address> entry = make_entry();
  EXPECT_TRUE(revalidate_policy(entry, tracker_.get_rules()));
  EXPECT_EQ(entry.value.local_flags & RecordValue::kSteadyFlag, 0);
  EXPECT_EQ(send_from_client(), "accept established");
  EXPECT_FALSE(is_steady());
  tracker_.load_policy(make_chain_text("udp sport 444 drop\naccept"));
  send_from_client();
  EXPECT_TRUE(is_steady());
}

TEST_F(TrackerTest, record_stays_steady_under_an_earlier_rule_that_does_not_match_it) {
  send_from_client();
  send_from_server();
  tracker_.load_policy(make_chain_text("udp sport 444 drop\naccept"));
  Entry<Ipv6Address> entry = make_entry();
  EXPECT_TRUE(revalidate_policy(entry, tracker_.get_rules()));
  EXPECT_NE(entry.value.local_flags & RecordValue::kSteadyFlag, 0);
}

TEST_F(TrackerTest, record_that_becomes_steady_is_evaluated_again_if_the_staged_policy_filters) {
  send_from_client();
  send_from_server();
  TrackerRules rules = tracker_.get_rules();
  RecordValue value = get_record();
  rules.staged_policy_generation = ++value.policy_generation;
  const auto decide_generation = [&] {
    return decide_packet(tracker_.hasher.make_request(flow_), &value, rules, tracker_.now_ms)
        .value.policy_generation;
  };
  EXPECT_EQ(decide_generation(), rules.staged_policy_generation);
  rules.staged_policy_filters_established = true;
  EXPECT_EQ(decide_generation(), rules.policy_generation);
}

TEST_F(TrackerTest, retention_filter_applies_only_to_the_previous_policy_generation) {
  send_from_client();
  Entry<Ipv6Address> entry = make_entry();
  tracker_.load_policy(make_chain_text("drop"));
  const auto filter = compile_policy(make_chain_text("accept"));
  TrackerRules rules = tracker_.get_rules();
  rules.retention_filter = filter.get();
  rules.previous_policy_generation = rules.policy_generation++;
  EXPECT_FALSE(revalidate_policy(entry, rules));
  rules.previous_policy_generation = entry.value.policy_generation;
  EXPECT_TRUE(revalidate_policy(entry, rules));
}

TEST_F(TrackerTest, element_change_ends_the_steady_state_of_only_its_addresses) {
  const std::string text =
      make_chain_text("ip6 daddr @s drop; accept") + "set inet firewall s { type ipv6_addr; }";
  const PolicySource base = change_set_elements({text}, "s", ElementOperation::kAdd, "");
  const PolicyChange previous = compile_policy_change({}, base.text, base.sets);
  send_from_client();
  for (const auto& [address, stays_steady] : {std::pair{"2001::9", false}, {"2001::a", true}}) {
    const PolicySource next = change_set_elements(base, "s", ElementOperation::kAdd, address);
    const PolicyChange change = compile_policy_change(previous, next.text, next.sets);
    Entry<Ipv6Address> entry = make_entry();
    entry.value.local_flags |= RecordValue::kSteadyFlag;
    TrackerRules rules = tracker_.get_rules();
    rules.policy = change.policy.get();
    rules.retention_filter = change.retention_filter.get();
    rules.retains_matches = change.retains_matches;
    rules.previous_policy_generation = rules.policy_generation++;
    EXPECT_TRUE(revalidate_policy(entry, rules));
    EXPECT_EQ((entry.value.local_flags & RecordValue::kSteadyFlag) != 0, stays_steady);
  }
}

TEST_F(TrackerTest, icmp_error_neither_creates_nor_refreshes_a_record) {
  send_from_client();
  advance_time(29);
  EXPECT_EQ(send_from_client(kRelatedLookup), "accept established");
  advance_time(1);
  EXPECT_EQ(send_from_client(kRelatedLookup), "drop unknown");
  flow_.protocol = ip_protocol::kIcmpv6;
  EXPECT_EQ(send_from_server(kRelated), "accept related");
  EXPECT_EQ(send_from_server(kUnrelated), "drop unknown");
  EXPECT_TRUE(tracker_.records.empty());
}

TEST_F(TrackerTest, opposite_echo_request_with_the_same_key_needs_the_policy) {
  flow_.protocol = ip_protocol::kIcmpv6;
  flow_.source_port = flow_.destination_port = make_icmp_port(128, 0);
  load_stateful_policy("ip6 saddr 2001::9 icmpv6 type echo-request accept");
  EXPECT_EQ(send_from_server(kIcmpReply), "drop unknown");
  EXPECT_EQ(send_from_client(kIcmpRequest), "accept new");
  EXPECT_EQ(send_from_server(kIcmpReply), "accept established");
  EXPECT_EQ(send_from_server(kIcmpRequest), "drop policy");
  EXPECT_EQ(send_from_client(kIcmpReply), "drop unknown");
  load_stateful_policy("accept");
  EXPECT_EQ(send_from_server(kIcmpRequest), "accept new");
  EXPECT_EQ(send_from_client(kIcmpReply), "accept established");
}

TEST_F(TrackerTest, policy_sees_the_type_of_an_echo_reply) {
  flow_.protocol = ip_protocol::kIcmpv6;
  flow_.destination_port = make_icmp_port(128, 0);
  tracker_.load_policy(make_chain_text("icmpv6 type echo-reply accept"));
  EXPECT_EQ(send_from_client(kIcmpRequest), "drop policy");
  EXPECT_EQ(send_from_server(kIcmpReply), "accept unknown");
}

TEST_F(TrackerTest, malformed_descriptors_are_invalid_and_create_nothing) {
  for (const PacketKind kind :
       {kTcpSyn, kIcmpRequest, kSctpInit, kTruncated, PacketKind{31}, PacketKind{63}}) {
    EXPECT_EQ(send_from_client(kind), "drop invalid");
  }
  EXPECT_TRUE(tracker_.records.empty());
}

}  // namespace
}  // namespace flowring

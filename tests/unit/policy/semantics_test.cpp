#include <arpa/inet.h>
#include <gmock/gmock.h>

#include "policy/policy.h"
#include "unit/policy/synthetic_policy.h"

namespace flowring::policy {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

/// For ICMP, the ports are the type and the code.
struct Packet {
  std::string source = "10.0.0.1";
  std::string destination = "192.0.2.1";
  std::uint8_t protocol = IPPROTO_TCP;
  std::uint16_t source_port = 40'000;
  std::uint16_t destination_port = 443;
  TrackingState state = TrackingState::kNew;
  bool has_transport_header = true;
  DevicePath device_path{};
};

template <typename Address>
PolicyQuery<Address> make_query(int family, const Packet& packet) {
  PolicyQuery<Address> query{.source_port = packet.source_port,
                             .destination_port = packet.destination_port,
                             .zone = 7,
                             .protocol = packet.protocol,
                             .icmp_type = static_cast<std::uint8_t>(packet.source_port),
                             .icmp_code = static_cast<std::uint8_t>(packet.destination_port),
                             .has_transport_header = packet.has_transport_header,
                             .state = packet.state,
                             .device_path = &packet.device_path};
  EXPECT_EQ(inet_pton(family, packet.source.c_str(), query.source_address.data()), 1);
  EXPECT_EQ(inet_pton(family, packet.destination.c_str(), query.destination_address.data()), 1);
  return query;
}

PolicyMatch evaluate_text(std::string_view text, const Packet& packet) {
  const auto policy = compile_policy(text);
  return packet.source.find(':') == std::string::npos
             ? policy->evaluate(make_query<Ipv4Address>(AF_INET, packet))
             : policy->evaluate(make_query<Ipv6Address>(AF_INET6, packet));
}

void expect_matches(const Packet& packet, bool is_match_expected,
                    std::initializer_list<std::string> conditions) {
  for (const std::string& condition : conditions) {
    EXPECT_EQ(evaluate_text(make_policy_text(condition + " accept"), packet).is_accepted,
              is_match_expected)
        << condition;
  }
}

const Packet kIpv6Packet{"2001:db8::1", "fd00::53"};

TEST(SemanticsTest, ipv4_addresses) {
  expect_matches(
      {}, true,
      {"ip saddr 10.0.0.1", "ip saddr 10.9.9.9/8", "ip daddr 0.0.0.0/0",
       "ip saddr 10.0.0.1-10.0.0.1", "ip saddr != 10.0.0.2",
       "ip daddr { 1.1.1.1, 192.0.2.0 / 31, }", "ip saddr > 10.0.0.0", "meta nfproto ipv4"});
  expect_matches({}, false,
                 {"ip daddr 10.0.0.1", "ip saddr 10.0.0.2/31", "ip saddr != 0.0.0.0/0",
                  "ip saddr 10.0.0.0/8 ip saddr != 10.0.0.1", "meta nfproto != ipv4"});
}

TEST(SemanticsTest, ipv6_addresses) {
  expect_matches(kIpv6Packet, true,
                 {"ip6 saddr 2001:DB8::/32", "ip6 saddr ::/0", "ip6 daddr fd00::1-fd00::53",
                  "ip6 daddr [fd00::53]", "ip6 saddr != ::ffff:10.0.0.1"});
  expect_matches(kIpv6Packet, false, {"ip6 saddr 2001:db8::2/127", "ip6 saddr != ::/0"});
}

TEST(SemanticsTest, ports_protocols_and_zones) {
  expect_matches({}, true,
                 {"tcp dport https", "tcp dport \"https\"", "tcp dport 0x1bb", "tcp dport 0673",
                  "tcp dport http - 443", "tcp dport <= 443", "tcp dport ge 443",
                  "tcp sport != { 1-39999, 40001 }", "th dport == 443", "ip protocol tcp",
                  "meta l4proto { udp, 6 }", "ct zone 7", "counter tcp dport 443 counter"});
  expect_matches({}, false,
                 {"tcp sport 443", "tcp dport < 443", "tcp dport > 443", "tcp dport < 0",
                  "tcp dport > 65535", "sctp dport 443", "ct zone != 1-7"});
}

TEST(SemanticsTest, negation_keeps_implicit_dependencies) {
  expect_matches({}, false, {"udp dport != 53", "ip6 saddr != ::1", "icmp type != echo-request"});
  expect_matches(kIpv6Packet, false,
                 {"ip saddr != 10.0.0.9", "ip protocol tcp", "ip protocol != udp"});
  expect_matches({.has_transport_header = false}, false,
                 {"tcp dport 443", "tcp dport != 80", "th sport 0-65535",
                  "ip daddr . tcp dport != { 192.0.2.1 . 80 }"});
  expect_matches({.has_transport_header = false}, true, {"meta l4proto tcp"});
}

TEST(SemanticsTest, icmp_types_and_codes) {
  const Packet error{.protocol = IPPROTO_ICMP, .source_port = 3, .destination_port = 4};
  expect_matches(
      error, true,
      {"icmp type destination-unreachable", "icmp code frag-needed", "icmp type 3 icmp code 1-4"});
  expect_matches(error, false, {"icmp type 4", "icmp code 3", "icmpv6 type 3", "th dport 4"});
  expect_matches({"::1", "::2", IPPROTO_ICMPV6, 128, 0}, true, {"icmpv6 type echo-request"});
  const Packet icmp_in_ipv6{"::1", "::2", IPPROTO_ICMP, 8, 0};
  expect_matches(icmp_in_ipv6, false, {"icmp type 8"});
  expect_matches(icmp_in_ipv6, true, {"meta l4proto icmp icmp type 8"});
}

TEST(SemanticsTest, tracking_states) {
  const Packet related{.state = TrackingState::kRelated};
  expect_matches(related, true,
                 {"ct state established, related", "ct state new | related", "ct state { related }",
                  "ct state != new", "ct state ! new,invalid"});
  expect_matches(related, false,
                 {"ct state new,untracked", "ct state != { established, related }"});
}

TEST(SemanticsTest, device_names_and_groups) {
  const Packet packet{.device_path = {make_device("br-lan.10", 0), make_device("wan*", 7)}};
  expect_matches(packet, true,
                 {"iifname br-lan.10", "meta iifname \"br-*\"", "iifname br-lan.10*",
                  "iif { lo, br-lan.10 }", "iifname != br-lan", R"(oifname "wan\*")",
                  "iifgroup default", "meta oifgroup 1-7", "oifgroup != 0"});
  expect_matches(packet, false,
                 {"oifname br-lan.10", "iifname br-lan", "iifname br-lan.100*", "iifgroup 7",
                  "iifname != { eth0, br* }", R"(iifname "br\*")"});
}

TEST(SemanticsTest, unnamed_device_equals_no_name_or_group) {
  expect_matches({}, false, {"iifname e*", "oif lo", "iifgroup 0", "oifgroup >= 0"});
  expect_matches({}, true, {"iifname != e*", "oifgroup != 0-2147483647"});
}

TEST(SemanticsTest, device_rule_in_a_large_policy_applies_only_to_its_device) {
  std::string rules;
  for (int port = 1; port <= 1'000; ++port) {
    rules += fmt::format("oifname eth{} tcp dport {} accept\n", port % 2, port);
  }
  const auto evaluate_device = [&](std::string_view name) {
    return evaluate_text(make_policy_text(rules), {.device_path = {{}, make_device(name, 0)}});
  };
  EXPECT_EQ(evaluate_device("eth1"), (PolicyMatch{true, 442}));
  EXPECT_FALSE(evaluate_device("eth0").is_accepted);
}

TEST(SemanticsTest, established_rule_is_reached_only_if_no_device_path_avoids_it) {
  const auto policy = compile_policy(
      make_policy_text("iifname wan tcp dport 22 drop\nct state established accept"));
  EXPECT_TRUE(policy->filters_established());
  EXPECT_TRUE(policy->reaches_established_rule(make_query<Ipv4Address>(AF_INET, {})));
  EXPECT_FALSE(
      policy->reaches_established_rule(make_query<Ipv4Address>(AF_INET, {.destination_port = 22})));
  EXPECT_EQ(compile_policy(make_policy_text("iifname lan accept"))->get_established_rule_index(),
            std::nullopt);
}

TEST(SemanticsTest, first_rule_with_a_verdict_decides) {
  const std::string text =
      make_policy_text("counter\nudp dport 53 accept\ntcp dport 443 drop; tcp dport 443 accept");
  EXPECT_EQ(evaluate_text(text, {}), (PolicyMatch{false, 2}));
  EXPECT_EQ(evaluate_text(text, {.destination_port = 1}), (PolicyMatch{false, 4}));
  EXPECT_THAT(compile_policy(text)->get_warnings(),
              ElementsAre(FieldsAre("", 2, HasSubstr("'counter'"))));
}

TEST(SemanticsTest, each_family_has_its_own_chain) {
  const std::string ipv4_text = make_policy_text("udp dport 53 accept", "");
  EXPECT_FALSE(evaluate_text(ipv4_text, {}).is_accepted);
  EXPECT_TRUE(evaluate_text(ipv4_text, kIpv6Packet).is_accepted);
  EXPECT_THAT(compile_policy(ipv4_text)->get_warnings(),
              ElementsAre(FieldsAre("", 0, HasSubstr("every IPv6 packet"))));
  const std::string text = ipv4_text + make_policy_text("tcp dport 443 accept", "ip6");
  EXPECT_EQ(evaluate_text(text, {}), (PolicyMatch{false, 2}));
  EXPECT_EQ(evaluate_text(text, kIpv6Packet), (PolicyMatch{true, 1}));
}

TEST(SemanticsTest, colon_of_a_verdict_map_needs_no_spaces) {
  for (const char* rule : {"tcp dport vmap {443:accept}", "tcp dport vmap { 443: accept }",
                           "ip6 daddr vmap { fd00::53:accept }"}) {
    EXPECT_TRUE(evaluate_text(make_policy_text(rule), kIpv6Packet).is_accepted) << rule;
  }
}

TEST(SemanticsTest, jump_continues_in_the_caller_and_goto_does_not) {
  const auto get_deciding_rule = [](const std::string& verb, std::uint16_t port) {
    const std::string text = make_policy_text(verb + " web\nct zone 7 accept") +
                             "chain inet t web { tcp dport 80 return; tcp dport 80-81 drop; }";
    const std::uint32_t index = evaluate_text(text, {.destination_port = port}).rule_index;
    return index == 4 ? "policy" : std::string(compile_policy(text)->get_rule_text(index));
  };
  EXPECT_EQ(get_deciding_rule("jump", 80), "ct zone 7 accept");
  EXPECT_EQ(get_deciding_rule("jump", 81), "tcp dport 80-81 drop");
  EXPECT_EQ(get_deciding_rule("goto", 80), "policy");
  EXPECT_EQ(get_deciding_rule("goto", 82), "policy");
}

TEST(SemanticsTest, established_rule_is_found_through_jumps_maps_and_earlier_chains) {
  const auto policy = compile_policy(
      make_policy_text("jump common") +
      "chain inet t common { ct state vmap { established : accept, invalid : drop }; }\n"
      "chain inet t a { type filter hook forward priority 9; ct state established accept; drop; }");
  EXPECT_FALSE(policy->filters_established());
  EXPECT_THAT(policy->get_rule_text(policy->get_established_rule_index().value_or(0)),
              HasSubstr("vmap"));
}

TEST(SemanticsTest, commands_apply_in_order) {
  for (const char* command : {"flush ruleset\n", "flush table inet t\n", "flush chain inet t c\n",
                              "delete table inet t\n"}) {
    const std::string text = make_policy_text("drop") + command + make_policy_text("") +
                             "add set inet t ports { type inet_service; }\n"
                             "add rule inet t c tcp dport @ports accept\n";
    EXPECT_EQ(evaluate_text(text, {}), (PolicyMatch{false, 1}));
    EXPECT_EQ(evaluate_text(text + "add element inet t ports { 443 }", {}), (PolicyMatch{true, 0}));
    EXPECT_EQ(evaluate_text(text + "add element inet t ports { 443 }; flush set inet t ports", {}),
              (PolicyMatch{false, 1}));
    EXPECT_EQ(evaluate_text(text + "insert rule inet t c accept", {}), (PolicyMatch{true, 0}));
  }
}

TEST(SemanticsTest, variables_nest_and_shadow) {
  const std::string text =
      "define port = 80\ndefine outer = { $port }\n" +
      make_policy_text(
          "define port = 443\ntcp dport $outer drop\ntcp dport { $outer, $port } accept");
  EXPECT_EQ(evaluate_text(text, {}), (PolicyMatch{true, 1}));
}

TEST(SemanticsTest, established_rule_is_the_first_unconditional_one) {
  const auto analyze_text = [](const std::string& text) {
    const auto policy = compile_policy(text);
    return std::pair(policy->get_established_rule_index(), policy->can_drop_established());
  };
  using testing::Pair;
  EXPECT_THAT(analyze_text(make_policy_text("ct state invalid drop\nct state established accept")),
              Pair(1, false));
  EXPECT_THAT(analyze_text(make_policy_text("ip6 saddr ::1 drop\naccept")), Pair(1, true));
  EXPECT_THAT(analyze_text(make_policy_text("ct zone 1 ct state established accept")),
              Pair(std::nullopt, true));
  EXPECT_THAT(analyze_text(make_policy_text("ct state established drop\naccept")),
              Pair(std::nullopt, true));
  EXPECT_THAT(analyze_text(make_policy_text("accept", "ip")), Pair(0, false));
  EXPECT_THAT(analyze_text(make_policy_text("accept", "ip") +
                           make_policy_text("ct zone 1 drop\naccept", "ip6")),
              Pair(2, true));
}

TEST(SemanticsTest, example_policy_admits_subscribers_and_public_servers) {
  const std::pair<Packet, bool> cases[] = {
      {{"100.127.255.255"}, true},
      {{"100.128.0.0"}, false},
      {{"2001:db8:1fff::1", "fd00::1", IPPROTO_UDP, 1, 445}, true},
      {{"2001:db8:1fff::1", "fd00::1", IPPROTO_TCP, 1, 445}, false},
      {{"100.64.0.1", "192.0.2.1", IPPROTO_TCP, 1, 23}, false},
      {{"192.0.2.1", "198.51.100.15"}, true},
      {{"192.0.2.1", "198.51.100.16"}, false},
      {{"fd00::1", "2001:db8:f000::f"}, true},
      {{"fd00::1", "2001:db8:f000::f", IPPROTO_UDP}, false},
  };
  for (const auto& [packet, is_accepted] : cases) {
    EXPECT_EQ(evaluate_text(get_example_policy_text(), packet).is_accepted, is_accepted)
        << packet.source << " " << packet.destination;
  }
}

}  // namespace
}  // namespace flowring::policy

#pragma once

#include <arpa/inet.h>
#include <fmt/core.h>

#include <random>
#include <string>
#include <vector>

#include "policy/ruleset.h"

namespace flowring::policy {

/// Wraps `rules` in a drop-policy forward chain. The first rule is on line 2.
inline std::string make_policy_text(std::string_view rules, std::string_view family = "inet") {
  return fmt::format(
      "table {} t {{ chain c {{ type filter hook forward priority 0; policy drop;\n{}\n}}\n}}\n",
      family, rules);
}

enum class RuleShape {
  /// Interleaved server, customer, host pair, block list and service rules.
  kRealistic,
  /// Nested prefixes and port ranges of every width.
  kOverlapping,
  /// Each field matches 1/32 of the rules, so no block is excluded, yet few packets match a rule.
  kWorstCase,
};

/// Generates policies and queries of one address family from a seed.
template <typename Address>
class SyntheticPolicy {
 public:
  explicit SyntheticPolicy(std::uint64_t seed) : random_(seed) {}

  std::string generate_text(RuleShape shape, std::size_t rule_count) {
    std::string rules = "ct state established,related accept\nct state invalid drop\n";
    for (std::size_t rule_index = 2; rule_index < rule_count; ++rule_index) {
      rules += shape == RuleShape::kRealistic ? generate_realistic_matches()
                                              : generate_overlapping_matches(shape);
      rules += draw_below(4) == 0 ? "drop\n" : "accept\n";
    }
    return make_policy_text(rules);
  }

  /// Half of the queries take all fields from one rule, the others each field from another rule.
  std::vector<PolicyQuery<Address>> generate_queries(const Ruleset& ruleset,
                                                     std::size_t query_count) {
    std::vector<PolicyQuery<Address>> queries(query_count);
    if (ruleset.rules.empty()) {
      return queries;
    }
    for (PolicyQuery<Address>& query : queries) {
      const auto draw_rule = [&] { return &ruleset.rules[draw_below(ruleset.rules.size())]; };
      const Rule* common_rule = draw_below(2) == 0 ? draw_rule() : nullptr;
      const auto draw_field = [&](Field field) {
        return draw_value((common_rule != nullptr ? common_rule : draw_rule())->fields[field]);
      };
      query.source_address = make_address(draw_field(kSourceAddress));
      query.destination_address = make_address(draw_field(kDestinationAddress));
      query.source_port = draw_field(kSourcePort);
      query.destination_port = draw_field(kDestinationPort);
      query.zone = draw_field(kZone);
      query.protocol = draw_field(kProtocol);
      query.icmp_type = query.source_port >> 8U;
      query.icmp_code = query.source_port & UINT8_MAX;
      query.has_transport_header = draw_below(64) != 0;
      query.state = static_cast<TrackingState>(draw_below(16) == 0 ? draw_below(5) : 0);
    }
    return queries;
  }

 private:
  static constexpr bool kIsIpv4 = sizeof(Address) == sizeof(Ipv4Address);

  std::uint32_t draw_below(std::uint64_t bound) { return random_() % bound; }

  /// Returns a member of `values`, or sometimes a value on or next to one of its bounds.
  FieldValue draw_value(const IntervalSet& values) {
    FieldValue random_value = random_();
    random_value = random_value << 64U | random_();
    if (values.is_empty() || values.contains(0, kMaxFieldValue)) {
      return random_value;
    }
    const auto [first, last] = values.get_intervals()[draw_below(values.get_intervals().size())];
    const std::array edge_values{first - 1, first, last, last + 1};
    return draw_below(8) == 0 ? edge_values[draw_below(edge_values.size())]
                              : first + random_value % (last - first + 1);
  }

  static Address make_address(FieldValue value) {
    Address address{};
    for (auto byte = address.rbegin(); byte != address.rend(); ++byte, value >>= 8U) {
      *byte = static_cast<std::uint8_t>(value);
    }
    return address;
  }

  /// Matches a random prefix of 2^`host_bit_count` units in a network of 2^24 units. A unit is an
  /// IPv4 address or an IPv6 /32.
  std::string generate_address_match(std::string_view selector, unsigned host_bit_count) {
    const FieldValue prefix =
        (kIsIpv4 ? 10U : 0xFDU) << 24U | draw_below(1U << 24U) >> host_bit_count << host_bit_count;
    const Address address = make_address(kIsIpv4 ? prefix : prefix << 96U);
    std::array<char, INET6_ADDRSTRLEN> text{};
    inet_ntop(kIsIpv4 ? AF_INET : AF_INET6, address.data(), text.data(), text.size());
    return fmt::format("{} {} {}/{} ", kIsIpv4 ? "ip" : "ip6", selector, text.data(),
                       32 - host_bit_count);
  }

  std::string generate_service_match() {
    constexpr std::array kCommonPorts{22U, 25U, 53U, 80U, 123U, 443U, 443U, 443U, 5060U, 8080U};
    const std::uint32_t port =
        draw_below(3) == 0 ? draw_below(65'536) : kCommonPorts[draw_below(kCommonPorts.size())];
    if (draw_below(8) == 0) {
      return fmt::format("tcp dport {{ 443, {} }} ", port);
    }
    return fmt::format("{} dport {} ", draw_below(4) == 0 ? "udp" : "tcp", port);
  }

  std::string generate_port_range_match(std::string_view selector, std::uint32_t port_count) {
    const std::uint32_t first_port = draw_below(65'536 - port_count + 1);
    return fmt::format("tcp {} {}-{} ", selector, first_port, first_port + port_count - 1);
  }

  std::string generate_realistic_matches() {
    const std::uint32_t percentile = draw_below(100);
    if (percentile < 5) {
      return generate_port_range_match("dport", 1 + draw_below(16));
    }
    if (percentile < 20) {
      return generate_address_match("saddr", draw_below(9));
    }
    std::string matches;
    if (percentile < 25) {
      matches += fmt::format("ct zone {} ", draw_below(200));
    }
    if (percentile < 70) {
      matches += generate_address_match("saddr", 4 * draw_below(percentile < 35 ? 3 : 6));
    }
    if (percentile >= 35) {
      if (server_matches_.empty() || draw_below(3) == 0) {
        server_matches_.push_back(generate_address_match("daddr", 4 * draw_below(3)));
      }
      matches += server_matches_[draw_below(server_matches_.size())];
    }
    return matches + generate_service_match();
  }

  std::string generate_overlapping_matches(RuleShape shape) {
    const bool is_worst_case = shape == RuleShape::kWorstCase;
    std::string matches;
    for (const char* selector : {"saddr", "daddr"}) {
      matches += generate_address_match(selector, is_worst_case ? 19 : draw_below(25));
    }
    for (const char* selector : {"sport", "dport"}) {
      matches += generate_port_range_match(selector, is_worst_case ? 2048 : 1U << draw_below(17));
    }
    return matches;
  }

  std::mt19937_64 random_;
  /// Reused by three rules on average, and the earliest by many more.
  std::vector<std::string> server_matches_;
};

}  // namespace flowring::policy

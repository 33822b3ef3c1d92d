#include <gmock/gmock.h>

#include "policy/policy_limits.h"
#include "policy/policy_source.h"
#include "unit/policy/synthetic_policy.h"

namespace flowring::policy {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

std::string get_error_message(std::string_view text) {
  try {
    check_policy(text);
  } catch (const PolicyError& error) {
    return error.what();
  }
  return "no error";
}

/// Concatenates `count` instances of `format`, in which {0} is the index and {1} the next index.
std::string repeat_format(std::string_view format, std::size_t count) {
  std::string text;
  for (std::size_t index = 0; index < count; ++index) {
    text += fmt::format(fmt::runtime(format), index, index + 1);
  }
  return text;
}

constexpr std::string_view kAnnotatedText = R"(#!/usr/sbin/nft -f
flush ruleset
table inet filter { # handle 1
	comment "Zürich"
	set ports {
		typeof tcp dport
		size 65535
		flags constant,interval
		counter
		auto-merge
		elements = { 22 counter packets 1 bytes 2 comment "a, b", # ssh
			     80-90 }
	}
	chain input { type filter hook input priority -150; }
	chain forward {
		type filter hook forward priority filter - 5; policy drop;
		tcp dport @ports \
			# A comment line does not end the rule.
			counter packets 0 bytes 0 accept comment "#1; }"
		drop # A comment has no continuation: \
		accept
	}
})";

TEST(ParserTest, line_endings_and_byte_order_mark_do_not_matter) {
  std::string windows_text = "\xEF\xBB\xBF";
  for (const char character : kAnnotatedText) {
    windows_text += character == '\n' ? "\r\n" : std::string(1, character);
  }
  for (const std::string_view text : {kAnnotatedText, std::string_view(windows_text)}) {
    const auto policy = compile_policy(text);
    ASSERT_EQ(policy->get_rule_count(), 3U);
    EXPECT_EQ(policy->get_rule_line(0), 17U);
    EXPECT_EQ(policy->get_rule_text(0),
              "tcp dport @ports counter packets 0 bytes 0 accept comment \"#1; }\"");
    EXPECT_EQ(policy->get_rule_line(1), 20U);
    EXPECT_EQ(policy->get_rule_text(1), "drop");
    EXPECT_TRUE(policy->get_warnings().empty());
  }
}

TEST(ParserTest, invalid_rule_names_its_line_and_construct) {
  const std::pair<const char*, const char*> cases[] = {
      {"iifname a234567890123456 accept", "a234567890123456"},
      {"iifname \"*\" accept", "*"},
      {"iif 2 accept", "2"},
      {"oif eth* accept", "eth*"},
      {"iifgroup 4294967295 accept", "4294967295"},
      {"tcp flags syn drop", "tcp flags"},
      {"ip6 nexthdr tcp accept", "ip6 nexthdr"},
      {"udp dport 1 reject with tcp reset", "tcp"},
      {"jump other", "jump other"},
      {"goto c", "goto c"},
      {"counter name total", "total"},
      {"ct state vmap { new }", "new"},
      {"ct state vmap { new : accept } drop", "drop"},
      {"tcp dport vmap { 1-5 : accept, 5 : drop }", "drop"},
      {"ct zone . tcp sport . tcp dport vmap "
       "{ 1 . 1-9 . 2 : accept, 2 . 3 . 2 : return, 1 . 9 . 2 : drop }",
       "drop"},
      {"ct zone set 1", "set"},
      {"ip saddr . tcp dport { 1.1.1.1 } accept", "1.1.1.1"},
      {"ip saddr & 0.0.0.1 == 0.0.0.1 accept", "&"},
      {"accept tcp dport 22", "tcp"},
      {"tcp dport", "end of line"},
      {"tcp dport accept", "accept"},
      {"tcp dport 65536", "65536"},
      {"tcp dport 18446744073709551617", "18446744073709551617"},
      {"tcp dport 90-80", "90-80"},
      {"tcp dport 80,443", "80,443"},
      {"tcp dport { 80 443 }", "443"},
      {"tcp dport { }", "tcp dport { }"},
      {"tcp dport > 1-2", "1-2"},
      {"tcp dport ! 1", "tcp dport ! 1"},
      {"tcp dport $absent", "$absent"},
      {"tcp dport @absent", "@absent"},
      {"tcp dport 1 udp dport 2", "udp dport 2"},
      {"ip saddr 1.1.1.1 ip6 daddr ::1", "ip6 daddr ::1"},
      {"ip saddr ::1", "::1"},
      {"ip saddr 010.0.0.1", "010.0.0.1"},
      {"ip saddr example.com", "example.com"},
      {"ip saddr 10.0.0.0/33", "10.0.0.0/33"},
      {"ct state 2", "2"},
      {"ct state != new,related", "ct state != new,related"},
      {"meta l4proto dccp th dport 1", "th dport 1"},
      {"accept\xC2\xA0", "\\xc2\\xa0"},
  };
  for (const auto& [rule, construct] : cases) {
    EXPECT_THAT(get_error_message(make_policy_text(rule)),
                StartsWith(fmt::format("line 2: '{}': ", construct)));
  }
}

TEST(ParserTest, invalid_declaration_names_its_line_and_construct) {
  const std::pair<const char*, const char*> cases[] = {
      {"include \"other.nft\"", "include"},
      {"table bridge b {}", "bridge"},
      {"table u { flags dormant; }", "flags"},
      {"table u { map m {}; }", "m"},
      {"table u { ct state invalid drop; }", "ct"},
      {"table u { counter drop; }", "counter"},
      {"table u { quota 1 mbytes drop; }", "quota"},
      {"limit rate over 1/second drop", "limit"},
      {"set inet t s { type mark; }; rule inet t c ct zone @s", "mark"},
      {"set inet t s { type ifname; flags timeout; }; rule inet t c iifname @s", "s"},
      {"table inet t { set s { type ipv4_addr; }; chain c { ip saddr @s drop; }; "
       "chain i { type filter hook input priority 0; add @s { ip saddr }; }; }",
       "s"},
      {"table inet t { set s { type ipv4_addr; }; chain c { ip saddr @s drop; }; "
       "chain i { type filter hook input priority 0; set update ip saddr @s; }; }",
       "s"},
      {"table u { set s { type ipv4_addr; elements = { 1 }; }; }", "1"},
      {"table u { set s {}; }", "s"},
      {"table inet t { chain a { jump a; }; chain c { jump a; }; }", "jump a"},
      {"table u { chain i { type filter hook input priority 0; chain f {}; }; }", "chain"},
      {"table u { chain n { type nat hook postrouting priority 0; masquerade; }; }", "masquerade"},
      {"add rule inet t c ip saddr $0 drop", "$0"},
      {"table u { chain i { type filter hook postrouting priority 0; policy drop; }; }",
       "policy drop"},
      {"table u { chain f { type filter hook postrouting priority 1; drop; }; }", "drop"},
      {"table u { chain f { type nat hook forward priority 1; }; }", "nat"},
      {"set inet t s { type ipv4_addr; }; rule inet t c tcp dport @s", "tcp dport @s"},
      {"add rule inet t absent drop", "absent"},
      {"define a = 1; define a = 2", "a"},
      {"table u {", "end of file"},
      {"}", "}"},
      {"# Z\xFCrich", "byte 0xfc"},
      {"# comment\rflush ruleset", "byte 0x0d"},
  };
  for (const auto& [declaration, construct] : cases) {
    EXPECT_THAT(get_error_message(make_policy_text("accept") + declaration),
                StartsWith(fmt::format("line 5: '{}': ", construct)));
  }
}

TEST(ParserTest, reports_every_error_in_line_order) {
  const std::string text =
      "nonsense {\n}\n" +
      make_policy_text("tcp flags { syn,\nack } drop\ntcp dport { 1, x,\ny } accept\njump absent") +
      "}\n";
  EXPECT_THAT(get_error_message(text),
              testing::MatchesRegex(
                  "line 1: 'nonsense'[^\n]*\nline 4: 'tcp flags'[^\n]*\nline 6: 'x'[^\n]*\n"
                  "line 7: 'y'[^\n]*\nline 8: 'jump absent'[^\n]*\nline 11: '\\}'[^\n]*"));
}

TEST(ParserTest, constructs_that_change_no_verdict_get_a_warning) {
  const auto policy = compile_policy(R"(table inet t {
    counter total { packets 1 bytes 2 }; ct helper f { type "ftp" protocol tcp; }; quota q { 1 mbytes }
    flowtable fast { hook ingress priority 0; devices = { eth0 }; }
    set recent { type ether_addr; flags dynamic; }
    chain input { type filter hook input priority 0; policy drop; tcp flags & (syn | ack) == syn jump local; }
    chain local { limit rate 1/second accept; }
    chain early { type filter hook prerouting priority 0; iifname eth0 accept; }
    chain forward { type filter hook forward priority 0;
      flow add @fast
      limit rate 5/minute burst 2 packets log prefix "a; }" flags tcp sequence,options level warn
      counter name "total" reject with icmpx admin-prohibited
    }
  })");
  const auto has_text = [](std::size_t line, const char* start) {
    return testing::FieldsAre("", line, StartsWith(start));
  };
  EXPECT_THAT(
      policy->get_warnings(),
      testing::ElementsAre(has_text(5, "'chain input': skipped"),
                           has_text(6, "'chain local': skipped"), has_text(9, "'flow add @fast'"),
                           has_text(10, "'limit': the rule logs no established packet")));
  EXPECT_EQ(policy->evaluate(PolicyQuery<Ipv4Address>{}), (PolicyMatch{false, 2}));
}

TEST(ParserTest, named_counter_that_misses_packets_gets_a_warning) {
  for (const char* rule :
       {"counter name n", "counter name n ct zone 1 drop", "counter name n return"}) {
    const auto policy = compile_policy(make_policy_text(rule) + "add counter inet t n");
    EXPECT_THAT(policy->get_warnings(),
                testing::ElementsAre(testing::FieldsAre("", 2, StartsWith("'n': counts only"))));
  }
}

TEST(ParserTest, every_truncation_is_an_error) {
  for (std::size_t length = 0; length < kAnnotatedText.size(); ++length) {
    EXPECT_THAT(get_error_message(kAnnotatedText.substr(0, length)), StartsWith("line ")) << length;
  }
}

TEST(ParserTest, input_beyond_a_limit_is_refused) {
  const std::pair<std::string, const char*> cases[] = {
      {make_policy_text(std::string(kMaxPolicyBytes, ' ')), "byte_count="},
      {repeat_format("x\n", 2 * kMaxErrorCount), "error_count="},
      {make_policy_text("jump c0") + repeat_format("chain inet t c{0} {{ jump c{1}; }}\n", 99),
       "nesting_depth="},
      {make_policy_text("jump c0") + "chain inet t c14\n" +
           repeat_format("chain inet t c{0} {{ jump c{1}; jump c{1}; jump c{1}; jump c{1}; }}\n",
                         14),
       "value_count="},
      {make_policy_text(repeat_format("drop\n", kMaxRuleCount + 1)), "rule_count="},
      {make_policy_text(repeat_format("ct zone 1 ", kMaxMatchCount + 1)), "match_count="},
      {"table t\n" + repeat_format("chain t c{0}\n", kMaxChainCount + 1), "chain_count="},
      {"define a = " + std::string(100'000, '{'), "nesting_depth="},
      {"define v0 = 1\n" + repeat_format("define v{1} = {{ $v{0} }}\n", 99), "nesting_depth="},
      {"define v0 = {}\n" + repeat_format("define v{1} = {{ $v{0}, $v{0}, $v{0}, $v{0} }}\n", 15),
       "value_count="},
      {make_policy_text(repeat_format("tcp dport @s drop\n", 1'000)) +
           "set inet t s { type inet_service; elements = {" + repeat_format("{1}0,", 2'000) +
           "}; }",
       "value_count="},
  };
  for (const auto& [text, limit_name] : cases) {
    EXPECT_THAT(get_error_message(text), HasSubstr(limit_name));
  }
}

}  // namespace
}  // namespace flowring::policy

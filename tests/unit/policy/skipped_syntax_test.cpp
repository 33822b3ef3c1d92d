// New text must be nftables syntax, also where no forwarded packet reaches it.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "policy/policy_source.h"

namespace flowring::policy {
namespace {

/// Both arguments start on line 2.
std::string make_table(std::string_view input_rules, std::string_view objects = {}) {
  return fmt::format(
      "define v = 1; table inet t {{ chain f {{ type filter hook forward priority 0; }}\n"
      "{}; chain c {{ }}; chain i {{ type filter hook input priority 0; {}\n}}\n}}\n",
      objects, input_rules);
}

/// A new file is refused. One that an earlier release has stored still compiles.
void expect_error_at(const std::string& text, const std::string& word) {
  EXPECT_THAT([&] { check_policy(text); },
              testing::ThrowsMessage<PolicyError>(testing::AllOf(testing::StartsWith("line 2: '"),
                                                                 testing::HasSubstr(word + "': "))))
      << text;
  EXPECT_NO_THROW(compile_policy(text)) << text;
}

// tests/fuzz/corpus/policy_fuzz/skipped.nft has the statements that an inet table can run.
TEST(SkippedSyntaxTest, statements_of_other_families_load) {
  check_policy(make_table("arp saddr ip 192.0.2.1 arp operation reply drop\nfwd to \"eth0\""));
}

TEST(SkippedSyntaxTest, output_of_other_releases_and_of_iptables_nft_loads) {
  check_policy(
      make_table("xt match \"conntrack\" counter xt target \"MASQUERADE\"\n"
                 "last used never\nudp dport 4789 vxlan ip saddr 192.0.2.1\n"
                 "fib daddr . iif check exists"));
}

TEST(SkippedSyntaxTest, mistake_in_a_rule_names_its_word) {
  const std::pair<const char*, const char*> cases[] = {{"tcp dprot 22 accept", "dprot"},
                                                       {"meta mark 1 tcp dport 22 acept", "acept"},
                                                       {"meta mark 1 tcp dport accept", "accept"},
                                                       {"meta mark { 1 2 } drop", "2"},
                                                       {"meta mark", "end of line"},
                                                       {"masqerade", "masqerade"},
                                                       {"redefine v = 2", "redefine"},
                                                       {"ct status = dnat", "="},
                                                       {"limit rate 5/minit accept", "minit"},
                                                       {"limit rate 5/minit", "minit"},
                                                       {"log flags al", "al"},
                                                       {"log level warning", "warning"},
                                                       {"flow add f", "f"}};
  for (const auto& [rule, word] : cases) {
    expect_error_at(make_table(rule), word);
  }
}

TEST(SkippedSyntaxTest, mistake_in_an_unused_set_or_object_names_its_word) {
  expect_error_at(make_table("", "set s { type mark; flags timout; }"), "timout");
  expect_error_at(make_table("", "set s { type mark; element-count 1; }"), "element-count");
  expect_error_at(make_table("", "flowtable o { hook ingress priorty 0; }"), "priorty");
  expect_error_at(make_table("", "quota o { over 5 gigabytes }"), "gigabytes");
}

TEST(SkippedSyntaxTest, objects_load_as_commands) {
  check_policy(make_table("") +
               "add quota inet t q over 25 mbytes\nadd limit inet t l { rate 1/day; }\n"
               "add ct helper inet t h { type \"ftp\" protocol tcp; }\n");
}

TEST(SkippedSyntaxTest, unsupported_element_is_an_error_only_in_a_used_set) {
  const std::string text = make_table("", "set s { type ipv4_addr; }") +
                           "add element inet t s { 192.0.2.1 timeout 1h }\n";
  check_policy(text);
  EXPECT_THROW(check_policy(text + "add rule inet t f ip saddr @s drop\n"), PolicyError);
  EXPECT_THROW(check_policy(text + "add element inet t s { 192.0.2.1 timout 1h }\n"), PolicyError);
  EXPECT_THROW(check_policy(text + "add element inet t s { $undefined }\n"), PolicyError);
}

TEST(SkippedSyntaxTest, rare_spellings_load) {
  check_policy(make_table("icmpv6 parameter-problem 1 log level \"warn\"") +
               "insert rule inet t i index 0 accept\nadd rule inet t i position 3 accept\n"
               "add flowtable inet t o { hook ingress priority - 100; }\n");
}

TEST(SkippedSyntaxTest, error_within_the_deepest_nesting_is_found) {
  for (const std::string level :
       {"dnat to { 1 : jump { ", "jhash ( mark set ( ", "mark { mark . { "}) {
    std::string rule;
    std::string suffix;
    for (int depth = 0; depth < 8; ++depth) {
      rule += level;
      suffix += level.find('(') == std::string::npos ? " } }" : " ) )";
    }
    EXPECT_THROW(check_policy(make_table(rule + "=" + suffix)), PolicyError);
  }
}

TEST(SkippedSyntaxTest, keyword_in_place_of_a_value_is_an_error) {
  expect_error_at(make_table("meta mark 1 tcp dport iiftype accept"), "iiftype");
  expect_error_at(make_table("tcp dport iiftype accept"), "iiftype");
  expect_error_at(make_table("iifname { eth0, bridge } accept"), "bridge");
  expect_error_at(make_table("meta mark set netdev"), "netdev");
  check_policy(make_table("iifname { vlan*, bridge*, bridge0, \"bridge\" } ct status dnat accept"));
}

TEST(SkippedSyntaxTest, keyword_of_the_same_statement_is_no_value) {
  const std::pair<const char*, const char*> cases[] = {{"ct zone set protocol", "protocol"},
                                                       {"ct helper status", "status"},
                                                       {"meta iifname length", "length"},
                                                       {"log prefix level", "level"},
                                                       {"counter name bytes", "bytes"},
                                                       {"dnat to port", "port"},
                                                       {"ip saddr @nh", "nh"},
                                                       {"ip option rr ttl", "ttl"},
                                                       {"reject with icmp code", "code"}};
  for (const auto& [rule, word] : cases) {
    expect_error_at(make_table(rule), word);
  }
  expect_error_at(make_table("", "quota used { over 1 bytes }"), "used");
  check_policy(make_table("iifname length tcp dport echo ct direction reply ct helper \"status\""));
}

TEST(SkippedSyntaxTest, closing_brace_is_no_separator) {
  const std::string chain = "\ntable inet f { chain c { type filter hook forward priority 0; ";
  check_policy(chain + "accept; }; }");
  expect_error_at(chain + "accept; } }\n", "}");
  expect_error_at(chain + "accept }; }\n", "}");
  expect_error_at(make_table("jump { accept }"), "}");
  expect_error_at(make_table("", "set s { type mark }"), "}");
  check_policy(make_table("", "set s { type mark; elements = { 1 } }; quota q { over 1 bytes }"));
}

TEST(SkippedSyntaxTest, wrong_separator_in_an_unused_object_is_an_error) {
  expect_error_at(make_table("", "ct helper h { type \"ftp\"; protocol tcp; }"), ";");
  expect_error_at(make_table("", "ct expectation e { protocol udp dport 1; }"), "dport");
  expect_error_at(make_table("", "flowtable o { hook ingress priority 0 counter; }"), "counter");
  expect_error_at(make_table("", "synproxy y { mss 1 wscale 2; timestamp; }"), "timestamp");
  expect_error_at(make_table("", "counter n { packets 1; bytes 2; }"), ";");
  expect_error_at(make_table("", "limit l { over 1 bytes; }"), "over");
}

TEST(SkippedSyntaxTest, decided_text_must_be_nftables_syntax_too) {
  const auto make_command = [](std::string_view command) {
    return fmt::format(
        "table inet t {{ chain f {{ type filter hook forward priority 0; }}; }}\n{}\n", command);
  };
  const std::pair<const char*, const char*> cases[] = {
      {"add rule inet t f iifname bridge drop", "bridge"},
      {"add set inet t s { type inet_service; elements = { } }", "}"},
      {"add rule inet t f tcp dport vmap { 1 : drop counter }", "counter"},
      {"add chain inet t \"quoted\"", "\"quoted\""},
      {"define list = 1", "list"}};
  for (const auto& [command, word] : cases) {
    expect_error_at(make_command(command), word);
  }
  check_policy(make_command("add rule inet t f tcp dport { 1,, 2,\n# A comment.\n3,\n} drop"));
  EXPECT_THROW(check_policy(make_command("define v = { 1,\n\n\n2 }")), PolicyError);
}

TEST(SkippedSyntaxTest, every_statement_reports_its_first_error) {
  EXPECT_THAT([] { check_policy(make_table("masqerade\nmark { 1 2 } 3\naccept\nmark set")); },
              testing::ThrowsMessage<PolicyError>(
                  testing::MatchesRegex("line 2: 'masqerade'[^\n]*\nline 3: '2'[^\n]*\n"
                                        "line 5: 'end of line'[^\n]*")));
}

TEST(SkippedSyntaxTest, nesting_without_brackets_is_bounded) {
  std::string rule;
  for (int depth = 0; depth < 150'000; ++depth) {
    rule += "jhash ";
  }
  EXPECT_THROW(check_policy(make_table(rule)), PolicyError);
}

TEST(SkippedSyntaxTest, literal_of_the_wrong_kind_is_an_error) {
  for (const char* rule :
       {"meta mark set { 1 }", "dnat to", "masquerade to 80", "queue num x", "ip saddr 192.0.2.0/x",
        "limit rate $v/second", "add @s { ip saddr timeout 10 }", "meta mark ip saddr"}) {
    EXPECT_THROW(check_policy(make_table(rule)), PolicyError) << rule;
  }
}

}  // namespace
}  // namespace flowring::policy

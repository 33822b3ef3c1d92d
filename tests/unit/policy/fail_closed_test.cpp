// Files that would load and then admit what their author denies.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "policy/policy_source.h"
#include "unit/policy/synthetic_policy.h"

namespace flowring::policy {
namespace {

/// A new file is refused. One that an earlier release has stored still compiles.
void expect_load_error(const std::string& text, const std::string& message) {
  EXPECT_THAT([&] { check_policy(text); },
              testing::ThrowsMessage<PolicyError>(testing::HasSubstr(message)))
      << text;
  EXPECT_NO_THROW(compile_policy(text)) << text;
}

std::string make_commands(const std::string& commands) {
  return "add table inet t\n"
         "add chain inet t i { type filter hook input priority 0; }\n"
         "add chain inet t f { type filter hook forward priority 0; }\n" +
         commands;
}

TEST(FailClosedTest, skipped_statement_must_close_its_brackets_and_strings) {
  expect_load_error(make_commands("add rule inet t i tcp dport { 22 accept\n"), "line 4: '{'");
  expect_load_error(make_commands("add ct helper inet t h { type \"ftp\";\n"), "line 4: '{'");
  expect_load_error(make_commands("add rule inet t i tcp flags & (syn drop\n"), "line 4: '('");
  expect_load_error(make_commands("add rule inet t i log prefix \"a drop\n"), "line 4: '\"a drop'");
}

TEST(FailClosedTest, skipped_statement_hides_no_other_command) {
  for (const char* separator : {" ", " \\\n", " tcp dport { 22\n"}) {
    expect_load_error(make_commands(std::string("add rule inet t i meta mark 1") + separator +
                                    "add rule inet t f drop\n"),
                      "'rule'");
  }
  expect_load_error(make_commands("add rule inet t i meta mark 1 flush ruleset\n"), "'flush'");
  EXPECT_NO_THROW(check_policy(make_commands(
      "add rule inet t i meta mark 1 ip saddr @tables log prefix \"rule (\" # chain {\n")));
}

TEST(FailClosedTest, forward_chain_with_a_wrong_type_line_is_not_skipped) {
  for (const std::string line : {"tpye filter hook forward priority 0", "hook forward"}) {
    expect_load_error(make_commands("chain inet t g { " + line + "; drop; }\n"), "line 4: 'hook'");
  }
  expect_load_error(make_commands("chain inet t g { policy drop; }\n"), "line 4: 'g'");
}

TEST(FailClosedTest, misspelled_word_in_a_skipped_rule_is_an_error) {
  expect_load_error(make_commands("add rule inet t i tcp dprot 22 accept\n"), "dprot'");
}

TEST(FailClosedTest, flow_add_takes_no_verdict) {
  for (const char* rule : {"flow add @f accept", "flow add @f ct state vmap { new : accept }"}) {
    expect_load_error(make_policy_text(rule),
                      "'flow add @f': unsupported in a rule with a verdict");
    EXPECT_EQ(compile_policy(make_policy_text(rule + std::string("\ndrop")))
                  ->evaluate(PolicyQuery<Ipv4Address>{.state = TrackingState::kNew}),
              (PolicyMatch{false, 1}));
  }
}

TEST(FailClosedTest, zone_matches_only_tracked_packets) {
  using enum TrackingState;
  for (const std::string match :
       {"ct zone 0", "ct zone != 1", "ct zone . meta l4proto != { 1 . tcp }"}) {
    const auto policy = compile_policy(make_policy_text(match + " accept\ndrop"));
    for (const TrackingState state : {kNew, kEstablished, kRelated, kInvalid, kUntracked}) {
      EXPECT_EQ(policy->evaluate(PolicyQuery<Ipv4Address>{.state = state}).is_accepted,
                state != kInvalid && state != kUntracked);
    }
  }
}

TEST(FailClosedTest, listed_forms_of_supported_rules_load) {
  const auto policy =
      compile_policy(make_policy_text("ip protocol { skip, ax.25 } drop\nmeta l4proto { tcp, udp } "
                                      "@th,0,32 0x350043 drop\naccept"));
  const auto is_accepted = [&](std::uint8_t protocol, std::uint16_t source,
                               std::uint16_t destination) {
    return policy
        ->evaluate(PolicyQuery<Ipv4Address>{
            .source_port = source, .destination_port = destination, .protocol = protocol})
        .is_accepted;
  };
  EXPECT_FALSE(is_accepted(57, 0, 0) || is_accepted(93, 0, 0) || is_accepted(17, 53, 67));
  EXPECT_TRUE(is_accepted(17, 67, 53) && is_accepted(17, 53, 68) && is_accepted(17, 54, 67));
}

TEST(FailClosedTest, construct_that_nftables_decides_differently_is_an_error) {
  expect_load_error(
      make_commands("set inet t s { type inet_service; elements = { 1 }; elements = { 2 }; }"),
      "only the last");
  for (const char* rule : {"ct state { $ok, related } drop", "ct state vmap { $ok : drop }"}) {
    expect_load_error("define ok = new,established\n" + make_policy_text(rule), "in braces");
  }
  for (const char* rule : {"meta l4proto { udp, tcp } th dport 53 reject with tcp reset",
                           "meta nfproto { ipv6, ipv4 } ip saddr != 10.0.0.0/8 drop"}) {
    expect_load_error(make_policy_text(rule), "every protocol of the earlier set");
  }
}

TEST(FailClosedTest, expansion_of_variables_has_a_total_limit) {
  std::string text = "define v0 = { 10.0.0.1, 10.0.0.2, 10.0.0.3 }\n";
  for (int index = 0; index < 6; ++index) {
    text += fmt::format("define v{} = {{ {} }}\n", index + 1,
                        fmt::join(std::vector(10, fmt::format("$v{}", index)), ", "));
  }
  text += make_commands("set inet t s { type ipv4_addr; }\n");
  for (int count = 0; count < 3; ++count) {
    text += "add element inet t s $v6\n";
  }
  EXPECT_THAT([&] { check_policy(text); },
              testing::ThrowsMessage<PolicyError>(testing::HasSubstr("exceeds the limit")));
}

}  // namespace
}  // namespace flowring::policy

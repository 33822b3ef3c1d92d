#include <gmock/gmock.h>

#include "policy/policy_source.h"
#include "policy/retention_filter.h"
#include "unit/policy/linear_evaluation.h"
#include "unit/policy/random_script.h"
#include "unit/policy/synthetic_policy.h"

namespace flowring::policy {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::StartsWith;

/// The first of `rules` is on line 3.
std::string make_limit_text(std::string_view rules) {
  return make_policy_text(fmt::format("ct state established accept\n{}", rules)) +
         "add set inet t s { type ipv4_addr; flags dynamic; size 9; }\n"
         "add set inet t s6 { type ipv6_addr; flags dynamic, timeout; timeout 1m; }\n";
}

std::string get_compilation_error(std::string_view text) {
  try {
    compile_policy(text);
  } catch (const PolicyError& error) {
    return error.what();
  }
  return "no error";
}

TEST(StatementTest, descriptors_have_the_written_parameters) {
  const auto policy = compile_policy(
      "define name = gi\n" +
      make_limit_text(
          "add @s { ip daddr & 255.255.255.0 ct count over 2000 } reject\n"
          "update @s6 { ip6 saddr and ffff:ffff:ffff:ffff:: limit rate 7/minute burst 3 packets }\n"
          "limit rate over 9/second log prefix \"$name: \" group 0x10 level warn"));
  using enum Limit::Kind;
  using enum Limit::KeyField;
  using testing::_;
  EXPECT_THAT(policy->get_limits(), ElementsAre(FieldsAre(_, kConnectionCount, kDestinationAddress,
                                                          false, 0xFFFFFF00, 2000, _, _, "s", 1),
                                                FieldsAre(_, kRate, kSourceAddress, true,
                                                          ~make_low_mask(64), 7, 60s, 3, "s6", 2),
                                                FieldsAre(_, kRate, kNone, _, 0, 9, 1s, 5, "", 3)));
  EXPECT_THAT(policy->get_logs(), ElementsAre(FieldsAre(_, "gi: ", 16, 3)));
}

TEST(StatementTest, ids_survive_other_rules_and_new_numbers_of_a_keyed_limit) {
  const auto first =
      compile_policy(make_limit_text("add @s { ip saddr ct count over 5 } drop\nlimit rate "
                                     "1/second log\nlimit rate 1/second log"));
  const auto second =
      compile_policy(make_limit_text("limit rate 2/second log\nlimit rate 1/second log\nadd @s { "
                                     "ip saddr ct count over 6 } reject"));
  EXPECT_EQ(first->get_limits()[0].id, second->get_limits()[2].id);
  EXPECT_EQ(first->get_limits()[1].id, second->get_limits()[1].id);
  EXPECT_EQ(first->get_logs()[0].id, second->get_logs()[1].id);
  EXPECT_NE(first->get_limits()[1].id, first->get_limits()[2].id);
  EXPECT_NE(first->get_limits()[1].id, second->get_limits()[0].id);
}

TEST(StatementTest, statements_run_in_the_order_of_the_text) {
  const auto policy = compile_policy(
      make_limit_text("log tcp dport 1 log limit rate 1/second log ip saddr 0.0.0.9 jump next\n"
                      "log reject with tcp reset") +
      "add chain inet t next; add rule inet t next add @s { ip saddr ct count over 1 } log drop\n");
  const auto list_calls = [&](std::uint8_t protocol, std::uint16_t port, std::uint64_t mask) {
    RecordingHandler handler(mask);
    policy->evaluate(
        PolicyQuery<Ipv4Address>{
            .source_address = {0, 0, 0, 9}, .destination_port = port, .protocol = protocol},
        &handler);
    return fmt::to_string(fmt::join(handler.calls, ", "));
  };
  EXPECT_EQ(list_calls(IPPROTO_UDP, 1, 0), "log 0");
  EXPECT_EQ(list_calls(IPPROTO_TCP, 2, 0), "log 0, log 3");
  EXPECT_EQ(list_calls(IPPROTO_TCP, 1, 1), "log 0, log 1, limit 0 0, log 3");
  EXPECT_EQ(list_calls(IPPROTO_TCP, 1, 0), "log 0, log 1, limit 0 0, log 2, limit 1 9, log 3");
  EXPECT_EQ(list_calls(IPPROTO_TCP, 1, 2), "log 0, log 1, limit 0 0, log 2, limit 1 9, log 4");
}

TEST(StatementTest, overlapping_elements_run_a_statement_once) {
  for (const char* statement : {"log", "jump next"}) {
    const auto policy = compile_policy(
        make_limit_text(fmt::format("ct zone . tcp dport {{ 0-1 . 0-1, 0 . 0-2 }} {}", statement)) +
        "add chain inet t next; add rule inet t next log\n");
    RecordingHandler handler(0);
    policy->evaluate(PolicyQuery<Ipv4Address>{.protocol = IPPROTO_TCP}, &handler);
    EXPECT_THAT(handler.calls, ElementsAre("log 0"));
  }
}

TEST(StatementTest, without_a_handler_accepts_if_any_outcome_of_the_limits_does) {
  int rescued_count = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    RandomScript generator(seed, true);
    const std::string text = generator.generate_text(seed % 50 == 0 ? 200 : 0);
    const Ruleset ruleset = parse_ruleset(text);
    const Policy policy(ruleset);
    for (int index = 0; index < 50; ++index) {
      const auto query = generator.generate_query<Ipv4Address>();
      std::set<bool> verdicts;
      unsigned max_limit_count = 0;
      for (std::uint64_t mask = 0; mask < std::min(1U << std::min(max_limit_count, 9U), 256U);
           ++mask) {
        RecordingHandler handler(mask);
        RecordingHandler reference(mask);
        const PolicyMatch match = policy.evaluate(query, &handler);
        ASSERT_EQ(match, evaluate_linearly(ruleset, query, &reference)) << "seed=" << seed;
        ASSERT_EQ(handler.calls, reference.calls) << "seed=" << seed;
        ASSERT_TRUE(query.state != TrackingState::kEstablished || handler.limit_count == 0);
        ASSERT_TRUE(query.state != TrackingState::kInvalid ||
                    ((policy.can_accept_invalid() || !match.is_accepted) &&
                     (!policy.get_invalid_match() || handler.calls.empty())));
        ASSERT_TRUE(query.state != TrackingState::kEstablished ||
                    ((policy.can_drop_established() || match.is_accepted) &&
                     (!policy.reaches_established_rule(query) || handler.calls.empty())));
        verdicts.insert(match.is_accepted);
        max_limit_count = std::max(max_limit_count, handler.limit_count);
      }
      if (max_limit_count <= 8 || verdicts.contains(true)) {
        ASSERT_EQ(policy.evaluate(query).is_accepted, verdicts.contains(true)) << "seed=" << seed;
      }
      rescued_count += verdicts.size() == 2 ? 1 : 0;
    }
  }
  EXPECT_GT(rescued_count, 300);
}

TEST(StatementTest, retention_filter_drops_what_a_removed_limit_had_let_pass) {
  const std::string previous_text = make_limit_text("limit rate over 1/second drop\naccept");
  const std::string next_text = make_limit_text("drop\naccept");
  const Policy filter(
      make_retention_filter(parse_ruleset(previous_text), parse_ruleset(next_text)));
  EXPECT_FALSE(filter.evaluate(PolicyQuery<Ipv4Address>{}).is_accepted);
}

TEST(StatementTest, unsupported_limit_names_its_line_and_construct) {
  const std::pair<const char*, const char*> cases[] = {
      {"limit rate 1 mbytes/second accept", "mbytes"},
      {"limit rate 0/second accept", "0"},
      {"ct count over 5 drop", "ct count"},
      {"add @s { ip saddr } drop", "}"},
      {"add @s { tcp dport ct count 1 } drop", "tcp dport"},
      {"add @s { ip saddr . ip daddr ct count 1 } drop", "."},
      {"add @s { ip saddr & 1.2.3 ct count 1 } drop", "1.2.3"},
      {"add @absent { ip saddr ct count 1 } drop", "absent"},
      {"add @s6 { ip saddr limit rate 1/second } drop", "s6"},
      {"add @s6 { ip6 saddr ct count 1 } drop", "s6"},
      {"add @s { ip saddr ct count 1 } add @s { ip saddr ct count 2 }", "s"},
      {"ct zone vmap { 1 : continue } limit rate 1/second", "limit"},
  };
  for (const auto& [rule, construct] : cases) {
    EXPECT_THAT(get_compilation_error(make_limit_text(rule)),
                StartsWith(fmt::format("line 3: '{}': ", construct)));
  }
}

std::string make_listed_limit_text(std::string_view elements, std::string_view rule) {
  return make_limit_text(rule) +
         fmt::format("add set inet t s {{ type ipv4_addr; elements = {{ {} }}\n}}\n", elements);
}

TEST(StatementTest, listed_elements_with_the_limit_of_their_rule_load) {
  for (const std::string limit : {"ct count over 20", "limit rate over 9/second burst 3 packets"}) {
    const auto policy = compile_policy(make_listed_limit_text(
        fmt::format("10.0.0.1 {0} , 10.0.0.2 {0} timeout 1m expires 59s996ms,\n\t10.0.0.3 {0}",
                    limit),
        fmt::format("add @s {{ ip saddr {} }} drop", limit)));
    EXPECT_EQ(policy->get_limits().size(), 1) << limit;
  }
}

// In Linux, each of these elements would be decided differently from the other addresses.
TEST(StatementTest, element_with_a_limit_of_its_own_is_an_error) {
  constexpr std::string_view kRule = "add @s { ip saddr ct count over 20 } drop";
  EXPECT_THAT(get_compilation_error(make_listed_limit_text(
                  "10.0.0.1 ct count over 20, 10.0.0.2 ct count over 200", kRule)),
              testing::HasSubstr("an element's limit differs"));
  EXPECT_THAT(
      get_compilation_error(make_listed_limit_text("10.0.0.1 ct count over 20, 10.0.0.2", kRule)),
      testing::HasSubstr("unsupported in a set"));
  EXPECT_THAT(get_compilation_error(
                  make_listed_limit_text("10.0.0.1 ct count over 20", "ip saddr @s drop")),
              testing::HasSubstr("unsupported lookup"));
}

TEST(StatementTest, limit_that_established_packets_reach_is_an_error) {
  const auto get_error = [](std::string_view first_rule, std::string_view called_rule) {
    return get_compilation_error(
        make_policy_text(fmt::format("{}\nlimit rate 1/second accept", first_rule)) +
        fmt::format("add chain inet t next; add rule inet t next {}\n", called_rule));
  };
  for (const char* rule :
       {"ct state related accept", "ip saddr 1.1.1.1 ct state established accept",
        "meta nfproto ipv4 ct state established accept", "jump next"}) {
    EXPECT_THAT(
        get_error(rule, "return"),
        testing::MatchesRegex("line 3: 'limit': unsupported for established packets[^\n]*"));
  }
  for (const char* rule :
       {"ct state vmap { established : accept }", "jump next", "ct state established goto next"}) {
    EXPECT_EQ(get_error(rule, "ct state established accept"), "no error");
  }
}

TEST(StatementTest, prerouting_chain_reports_what_is_unknown_there) {
  const std::pair<const char*, const char*> cases[] = {
      {"filter hook prerouting priority 0; oifname eth0 drop", "oifname eth0"},
      {"filter hook prerouting priority raw; ct state invalid drop", "ct state invalid"},
      {"filter hook prerouting priority mangle - 50; drop", "drop"},
      {"filter hook prerouting priority -400; policy drop", "policy drop"},
      {"nat hook prerouting priority 0; drop", "drop"},
  };
  for (const auto& [chain, construct] : cases) {
    EXPECT_THAT(get_compilation_error(make_policy_text("accept") +
                                      fmt::format("table u {{ chain p {{ type {}; }}; }}", chain)),
                StartsWith(fmt::format("line 5: '{}': ", construct)));
  }
}

}  // namespace
}  // namespace flowring::policy

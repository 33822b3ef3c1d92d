#include "policy/retention_filter.h"

#include <gtest/gtest.h>

#include <random>

#include "unit/policy/linear_evaluation.h"
#include "unit/policy/random_script.h"
#include "unit/policy/synthetic_policy.h"

namespace flowring::policy {
namespace {

void edit_ruleset(Ruleset& ruleset, const Ruleset& other, std::mt19937& random) {
  const auto choose_rule = [&](auto& rules) {
    return rules.begin() + static_cast<std::ptrdiff_t>(random() % rules.size());
  };
  const auto rule = choose_rule(ruleset.rules);
  switch (random() % 5) {
    case 0:
      ruleset.rules.erase(rule);
      break;
    case 1:
      ruleset.rules.insert(rule, *choose_rule(other.rules));
      break;
    case 2:
      std::iter_swap(rule, choose_rule(ruleset.rules));
      break;
    case 3:
      rule->fields = choose_rule(other.rules)->fields;
      break;
    default:
      ruleset.is_accepted_by_default.fill(random() % 2 == 0);
  }
}

struct FilterTally {
  /// Returns false if `filter` retains a query that the change denies.
  bool check_query(const Ruleset& previous, const Ruleset& next, const Policy& filter,
                   const PolicyQuery<Ipv4Address>& query) {
    if (!evaluate_linearly(previous, query).is_accepted) {
      return true;
    }
    const bool is_denied = !evaluate_linearly(next, query).is_accepted;
    const bool is_retained = filter.evaluate(query).is_accepted;
    denied_count += is_denied ? 1 : 0;
    retained_count += is_retained ? 1 : 0;
    return !(is_denied && is_retained);
  }

  void expect_both_outcomes() const {
    EXPECT_GT(denied_count, 1000);
    EXPECT_GT(retained_count, 3 * denied_count);
  }

  int denied_count = 0;
  int retained_count = 0;
};

TEST(RetentionFilterTest, drops_every_query_that_the_change_denies) {
  FilterTally tally;
  for (std::uint32_t seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    SyntheticPolicy<Ipv4Address> generator(seed);
    const std::string text = generator.generate_text(RuleShape::kWorstCase, 12);
    const std::string other_text = generator.generate_text(RuleShape::kWorstCase, 12);
    const Ruleset other = parse_ruleset(other_text);
    Ruleset previous = parse_ruleset(text);
    previous.is_accepted_by_default.fill(seed % 2 == 0);
    Ruleset next = previous;
    for (std::uint32_t count = 0; count <= seed % 3; ++count) {
      edit_ruleset(next, other, random);
    }
    const Policy filter(make_retention_filter(previous, next));
    for (const auto& query : generator.generate_queries(previous, 100)) {
      ASSERT_TRUE(tally.check_query(previous, next, filter, query)) << "seed=" << seed;
    }
  }
  tally.expect_both_outcomes();
}

TEST(RetentionFilterTest, drops_every_query_that_a_change_of_several_chains_denies) {
  FilterTally tally;
  for (std::uint32_t seed = 0; seed < 1500; ++seed) {
    RandomScript generator(seed);
    std::array<std::string, 2> texts;
    texts.fill(generator.generate_text());
    const std::size_t start = texts[0].find('\t', generator.draw_below(texts[0].rfind('\t')));
    texts[seed % 2].erase(start, texts[0].find('\n', start) - start);
    const Ruleset previous = parse_ruleset(texts[0]);
    const Ruleset next = parse_ruleset(texts[1]);
    const Policy filter(make_retention_filter(previous, next));
    for (int index = 0; index < 200; ++index) {
      const auto query = generator.generate_query<Ipv4Address>();
      ASSERT_TRUE(tally.check_query(previous, next, filter, query)) << "seed=" << seed;
    }
  }
  tally.expect_both_outcomes();
}

TEST(RetentionFilterTest, drops_the_queries_of_a_return_that_no_longer_skips_a_rule) {
  const std::string previous =
      make_policy_text("jump a; accept") + "chain inet t a { ct zone 0 return; drop; }";
  const std::string next =
      make_policy_text("jump a; drop; accept") + "chain inet t a { ct zone 0 return; }";
  const Policy filter(make_retention_filter(parse_ruleset(previous), parse_ruleset(next)));
  EXPECT_FALSE(filter.evaluate(PolicyQuery<Ipv4Address>{}).is_accepted);
}

TEST(RetentionFilterTest, has_only_the_changed_rules_and_is_omitted_for_a_large_change) {
  const std::string rules = "counter\nct zone 1 accept\nct zone 2 drop\nct zone 3 accept\n";
  const PolicyChange first = compile_policy_change({}, make_policy_text(rules));
  EXPECT_EQ(first.retention_filter, nullptr);
  const auto get_filter = [&](const std::string& next_rules) {
    return compile_policy_change(first, make_policy_text(next_rules)).retention_filter;
  };
  EXPECT_EQ(get_filter("ct zone 4 accept\n" + rules)->get_rule_count(), 0);
  EXPECT_EQ(get_filter("ct zone 4 drop\n" + rules)->get_rule_count(), 1);
  EXPECT_EQ(get_filter("ct zone 4 accept"), nullptr);
}

}  // namespace
}  // namespace flowring::policy

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "policy/field_index.h"
#include "policy/policy_limits.h"
#include "unit/policy/linear_evaluation.h"
#include "unit/policy/random_script.h"
#include "unit/policy/synthetic_policy.h"

namespace flowring::policy {
namespace {

constexpr std::array kShapes{RuleShape::kRealistic, RuleShape::kOverlapping, RuleShape::kWorstCase};

template <typename Address>
class ClassifierTest : public testing::Test {
 protected:
  static std::ptrdiff_t count_differences(const Policy& policy, const Ruleset& ruleset,
                                          std::uint64_t seed) {
    const auto queries = SyntheticPolicy<Address>(seed).generate_queries(ruleset, 500);
    return std::count_if(queries.begin(), queries.end(), [&](const auto& query) {
      return policy.evaluate(query) != evaluate_linearly(ruleset, query);
    });
  }

  static std::ptrdiff_t count_differences(RuleShape shape, std::size_t rule_count,
                                          std::uint64_t seed) {
    const std::string text = SyntheticPolicy<Address>(seed).generate_text(shape, rule_count);
    const Ruleset ruleset = parse_ruleset(text);
    return count_differences(Policy(ruleset), ruleset, seed);
  }
};
using AddressTypes = testing::Types<Ipv4Address, Ipv6Address>;
TYPED_TEST_SUITE(ClassifierTest, AddressTypes);

TYPED_TEST(ClassifierTest, equals_linear_evaluation) {
  EXPECT_TRUE(rc::check([](std::uint64_t seed) {
    const auto rule_count = *rc::gen::inRange<std::size_t>(2, 4 * kRulesPerBlock);
    const RuleShape shape = *rc::gen::elementOf(kShapes);
    RC_ASSERT(TestFixture::count_differences(shape, rule_count, seed) == 0);
  }));
}

TYPED_TEST(ClassifierTest, equals_linear_evaluation_at_block_boundaries_and_10000_rules) {
  for (const RuleShape shape : kShapes) {
    for (const std::size_t rule_count :
         {std::size_t{10}, kRulesPerWord, kRulesPerWord + 1, kRulesPerBlock - 1, kRulesPerBlock,
          kRulesPerBlock + 1, std::size_t{10'000}}) {
      EXPECT_EQ(TestFixture::count_differences(shape, rule_count, rule_count), 0) << rule_count;
    }
  }
}

TYPED_TEST(ClassifierTest, established_rule_decides_on_every_path_if_it_is_reached) {
  int reached_count = 0;
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    RandomScript generator(seed);
    const std::string text = generator.generate_text(seed % 50 == 0 ? 200 : 0);
    const Ruleset ruleset = parse_ruleset(text);
    const Policy policy(ruleset);
    for (int index = 0; index < 100; ++index) {
      auto query = generator.generate_query<TypeParam>();
      ASSERT_EQ(policy.evaluate(query), evaluate_linearly(ruleset, query)) << "seed=" << seed;
      if (policy.reaches_established_rule(query)) {
        ++reached_count;
        query.state = TrackingState::kEstablished;
        for (const DevicePath& path : generator.get_paths()) {
          query.device_path = &path;
          const PolicyMatch match = policy.evaluate(query);
          ASSERT_TRUE(match.is_accepted && match.rule_index == policy.get_established_rule_index())
              << "seed=" << seed;
        }
      }
    }
  }
  EXPECT_GT(reached_count, 1000);
}

TYPED_TEST(ClassifierTest, established_rule_decides_on_every_path_of_a_side_if_it_is_reached) {
  int one_side_count = 0;
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    RandomScript generator(seed, /*has_statements=*/true);
    const auto policy = compile_policy(generator.generate_text(seed % 50 == 0 ? 200 : 0));
    for (int index = 0; policy->has_sides() && index < 100; ++index) {
      auto query = generator.generate_query<TypeParam>();
      query.state = TrackingState::kEstablished;
      if (policy->reaches_established_rule(query, policy->get_side(*query.device_path))) {
        one_side_count += policy->reaches_established_rule(query) ? 0 : 1;
        RecordingHandler handler(0);
        ASSERT_EQ(policy->evaluate(query, &handler),
                  (PolicyMatch{true, *policy->get_established_rule_index()}))
            << "seed=" << seed;
        ASSERT_TRUE(handler.calls.empty()) << "seed=" << seed;
      }
    }
  }
  EXPECT_GT(one_side_count, 100);
}

TYPED_TEST(ClassifierTest, invalid_match_decides_every_invalid_packet) {
  int policy_count = 0;
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    RandomScript generator(seed);
    const std::string text = generator.generate_text(0);
    const Ruleset ruleset = parse_ruleset(text);
    const std::optional<PolicyMatch> match = Policy(ruleset).get_invalid_match();
    policy_count += match ? 1 : 0;
    for (int index = 0; match && index < 100; ++index) {
      auto query = generator.generate_query<TypeParam>();
      query.state = TrackingState::kInvalid;
      ASSERT_EQ(*match, evaluate_linearly(ruleset, query)) << "seed=" << seed;
    }
  }
  EXPECT_GT(policy_count, 10);
  EXPECT_EQ(compile_policy(get_example_policy_text())->get_invalid_match(),
            (PolicyMatch{false, 1}));
}

TYPED_TEST(ClassifierTest, comparison_detects_reordered_rules) {
  const std::string text = SyntheticPolicy<TypeParam>(1).generate_text(RuleShape::kRealistic, 20);
  Ruleset ruleset = parse_ruleset(text);
  const Policy policy(ruleset);
  std::swap(ruleset.rules[5].fields, ruleset.rules[6].fields);
  EXPECT_GT(TestFixture::count_differences(policy, ruleset, 1), 0);
}

TYPED_TEST(ClassifierTest, stores_10000_realistic_rules_in_3_mib) {
  const std::string text =
      SyntheticPolicy<TypeParam>(1).generate_text(RuleShape::kRealistic, 10'000);
  EXPECT_LT(compile_policy(text)->get_classifier_bytes(), 3U << 20U);
}

TYPED_TEST(ClassifierTest, finds_every_rule_of_the_largest_policy) {
  std::string rules;
  for (std::size_t zone = 0; zone < kMaxRuleCount; ++zone) {
    rules += fmt::format("ct zone {} accept\n", zone);
  }
  const auto policy = compile_policy(make_policy_text(rules));
  for (std::uint16_t zone = 0; zone <= kMaxRuleCount; ++zone) {
    ASSERT_EQ(policy->evaluate(PolicyQuery<TypeParam>{.zone = zone}),
              (PolicyMatch{zone < kMaxRuleCount, zone}));
  }
}

TEST(BoundaryTreeTest, equals_binary_search_when_high_words_are_equal) {
  std::vector<FieldValue> last_keys;
  for (const std::uint64_t high_word :
       {std::uint64_t{0}, UINT64_MAX / 2, UINT64_MAX / 2 + 1, UINT64_MAX}) {
    for (std::uint64_t step = 0; step <= 255; ++step) {
      last_keys.push_back(FieldValue{high_word} << 64U | UINT64_MAX / 255 * step);
    }
  }
  const BoundaryTree<FieldValue> tree(last_keys);
  for (const FieldValue last_key : last_keys) {
    for (const FieldValue key : {last_key - 1, last_key, last_key + 1}) {
      const std::size_t expected =
          std::lower_bound(last_keys.begin(), last_keys.end(), key) - last_keys.begin();
      ASSERT_EQ(tree.find_interval(key), expected);
    }
  }
}

TEST(IntervalSetTest, operations_equal_those_on_individual_values) {
  using Bounds = std::vector<std::pair<std::uint8_t, std::uint8_t>>;
  const auto make_set = [](const Bounds& bounds, std::array<bool, 256>& members) {
    Intervals intervals;
    for (const auto& [first, length] : bounds) {
      const unsigned last = std::min(255, first + length % 8);
      intervals.push_back({first, last});
      std::fill(members.begin() + first, members.begin() + last + 1, true);
    }
    return IntervalSet(intervals);
  };
  EXPECT_TRUE(rc::check([&](const Bounds& left, const Bounds& right) {
    std::array<bool, 256> left_members{};
    std::array<bool, 256> right_members{};
    IntervalSet difference = make_set(left, left_members);
    difference.intersect_with(make_set(right, right_members).compute_complement(255));
    for (unsigned value = 0; value <= 255; ++value) {
      RC_ASSERT(difference.contains(value) == (left_members[value] && !right_members[value]));
    }
  }));
}

}  // namespace
}  // namespace flowring::policy

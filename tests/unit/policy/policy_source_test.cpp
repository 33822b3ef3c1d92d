#include "policy/policy_source.h"

#include <gmock/gmock.h>

#include <bitset>

#include "policy/set_index.h"
#include "unit/policy/synthetic_policy.h"

namespace flowring::policy {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using enum ElementOperation;

/// Concatenates `format` for the prefixes 10.0.0.0/31, 10.0.0.4/31 and so on.
std::string format_prefixes(std::string_view format, std::size_t count) {
  std::string text;
  for (std::size_t host = 0; host < 4 * count; host += 4) {
    text += fmt::format(fmt::runtime(format),
                        fmt::format("10.{}.{}.{}/31", host >> 16U, host >> 8U & 255U, host & 255U));
  }
  return text;
}

std::string make_block_list_text(std::size_t prefix_count) {
  return "table inet t { set blocked { type ipv4_addr; elements = {\n" +
         format_prefixes("{},\n", prefix_count) + "}\n}; }\n" +
         make_policy_text("ip saddr @blocked drop\naccept");
}

bool accepts_source(const Policy& policy, Ipv4Address address) {
  return policy.evaluate(PolicyQuery<Ipv4Address>{.source_address = address}).is_accepted;
}

bool accepts_source(const PolicySource& source, Ipv4Address address) {
  return accepts_source(*compile_policy(source.text, source.sets), address);
}

TEST(PolicySourceTest, large_set_in_any_notation_is_stored_and_rules_keep_their_lines) {
  const std::string list = "{\n" + format_prefixes("{}, # feed\r\n", 100'000) + "}";
  const std::string declaration = "table inet t { set blocked { type ipv4_addr; }; }\n";
  const std::string rules = make_policy_text("ip saddr @blocked drop\naccept");
  for (const std::string& text : {
           make_block_list_text(100'000),
           declaration + format_prefixes("add element inet t blocked {{ {} }} # feed\n", 100'000) +
               rules,
           fmt::format("define feed = {}\n{}add element inet t blocked $feed\n{}", list,
                       declaration, rules),
           fmt::format("define feed = {}\n", list) +
               make_policy_text("ip saddr { 1.1.1.1, $feed } drop\naccept"),
           make_policy_text(fmt::format("ip saddr {} drop\naccept", list)),
       }) {
    const auto [source, policy] = check_policy(text);
    EXPECT_LT(source.text.size(), 400) << source.text.substr(0, 400);
    EXPECT_EQ(policy->get_rule_line(1), std::ranges::count(text, '\n') - 2);
    for (const auto& checked_policy : {policy, check_policy(format_policy(source)).policy}) {
      EXPECT_FALSE(accepts_source(*checked_policy, {10, 0, 0, 0}));
      EXPECT_FALSE(accepts_source(*checked_policy, {10, 6, 26, 125}));
      EXPECT_TRUE(accepts_source(*checked_policy, {10, 3, 0, 2}));
      EXPECT_TRUE(accepts_source(*checked_policy, {10, 6, 26, 128}));
      EXPECT_EQ(accepts_source(*checked_policy, {1, 1, 1, 1}),
                text.find("1.1.1.1") == std::string::npos);
    }
  }
}

TEST(PolicySourceTest, text_without_a_large_set_is_unchanged) {
  EXPECT_EQ(format_policy(check_policy(make_block_list_text(4000)).source),
            make_block_list_text(4000));
}

TEST(PolicySourceTest, errors_inside_and_after_a_large_set_are_each_reported_once) {
  std::string text = make_block_list_text(10'000) + "nonsense\nadd rule inet t c jump absent";
  text.replace(text.find("10.0.0.8/31"), 2, "999");
  EXPECT_THAT([&] { check_policy(text); },
              ThrowsMessage<PolicyError>(
                  testing::MatchesRegex("line 4: '999.0.0.8'[^\n]*\nline 10009: "
                                        "'nonsense'[^\n]*\nline 10010: 'jump absent'[^\n]*")));
}

TEST(PolicySourceTest, elements_are_added_and_deleted_in_a_set_of_any_size) {
  for (const std::size_t prefix_count : {2, 100'000}) {
    PolicySource source = check_policy(make_block_list_text(prefix_count)).source;
    source = change_set_elements(source, "blocked", kAdd,
                                 "\xEF\xBB\xBF# feed\r\n9.0.0.0/8\r\n\r\n8.0.0.1, 8.0.0.2");
    source = change_set_elements(source, "inet t blocked", kDelete, "10.0.0.1 9.1.0.0/16 7.0.0.0");
    EXPECT_THAT(
        format_policy(source).substr(0, 500),
        HasSubstr("{\n\t8.0.0.1-8.0.0.2,\n\t9.0.0.0/16,\n\t9.2.0.0-10.0.0.0,\n\t10.0.0.4/31,\n"));
    EXPECT_FALSE(accepts_source(source, {9, 0, 0, 1}));
    EXPECT_TRUE(accepts_source(source, {10, 0, 0, 1}));
    EXPECT_EQ(compile_policy(source.text, source.sets)->get_rule_line(0), prefix_count + 5);
    source = change_set_elements(source, "t blocked", kDelete, "0.0.0.0/0");
    EXPECT_TRUE(accepts_source(check_policy(format_policy(source)).source, {10, 0, 0, 4}));
  }
}

TEST(PolicySourceTest, elements_are_added_to_a_text_that_ends_with_a_continuation) {
  for (const std::size_t prefix_count : {2, 100'000}) {
    const PolicySource source =
        check_policy(make_block_list_text(prefix_count) + "\ndefine port = 22 \\\n").source;
    EXPECT_FALSE(
        accepts_source(change_set_elements(source, "blocked", kAdd, "9.0.0.1"), {9, 0, 0, 1}));
  }
}

TEST(PolicySourceTest, invalid_element_or_set_name_is_refused) {
  const PolicySource source{
      make_block_list_text(1) +
      "table ip u { set blocked { type ipv4_addr; }; set names { type ifname; }; }"};
  const std::tuple<const char*, const char*, const char*> cases[] = {
      {"absent", "1.1.1.1", "no set 'absent'"},
      {"blocked", "1.1.1.1", "write 'inet t blocked' or 'ip u blocked'"},
      {"names", "eth0", "only by a policy load"},
      {"u blocked", "1.1.1.1\n::1", "line 2: '::1'"},
      {"u blocked", "1.1.1.1 }; flush ruleset", "line 1: '}'"},
      {"u blocked", "$0", "undefined variable"},
  };
  for (const auto& item : cases) {
    EXPECT_THAT([&] { change_set_elements(source, std::get<0>(item), kAdd, std::get<1>(item)); },
                ThrowsMessage<std::exception>(HasSubstr(std::get<2>(item))));
  }
}

TEST(PolicySourceTest, one_element_changes_one_chunk_and_revalidates_only_its_address) {
  const PolicySource first = check_policy(make_block_list_text(100'000)).source;
  const PolicySource second = change_set_elements(first, "blocked", kAdd, "10.3.0.2");
  EXPECT_EQ(second.text, first.text);
  EXPECT_EQ(std::ranges::count_if(second.sets[0].chunks,
                                  [&](const SetChunk& chunk) {
                                    return std::ranges::count(first.sets[0].chunks, chunk) == 0;
                                  }),
            1);
  const PolicyChange change = compile_policy_change(
      compile_policy_change({}, first.text, first.sets), second.text, second.sets);
  ASSERT_TRUE(change.retains_matches && change.retention_filter->is_small());
  EXPECT_FALSE(accepts_source(*change.retention_filter, {10, 3, 0, 2}));
  EXPECT_TRUE(accepts_source(*change.retention_filter, {10, 3, 0, 6}));
}

template <typename Key>
void compare_updates_with_bit_set(StoredSet::Type type) {
  constexpr std::size_t kValueCount = 100'000;
  std::mt19937 random(1);
  for (const Key base : {Key{0}, static_cast<Key>(Key{0} - kValueCount)}) {
    StoredSet set{type};
    std::bitset<kValueCount> members;
    for (int step = 0; step < 60; ++step) {
      const auto previous_members = members;
      const bool are_members = step % 3 != 2;
      const std::size_t max_length = step % 5 == 4 ? 40'000 : 1;
      Intervals intervals;
      for (int count = step % 5 < 2 ? 30'000 : 2; count != 0; --count) {
        const std::size_t first = random() % kValueCount;
        const std::size_t last = std::min(first + random() % max_length, kValueCount - 1);
        intervals.push_back({base + first, base + last});
        for (std::size_t value = first; value <= last; ++value) {
          members[value] = are_members;
        }
      }
      const StoredSet previous =
          std::exchange(set, update_stored_set(set, IntervalSet(intervals), are_members));
      Intervals differences;
      ASSERT_TRUE(append_differences(previous, set, 2 * kValueCount, differences));
      const IntervalSet changed_values(differences);
      const SetIndex index(set);
      for (std::size_t value = 0; value < kValueCount; ++value) {
        ASSERT_EQ(index.contains(static_cast<Key>(base + value)), members[value]) << step;
        ASSERT_TRUE(members[value] == previous_members[value] ||
                    changed_values.contains(base + value));
      }
    }
  }
}

TEST(StoredSetTest, updates_lookups_and_differences_equal_those_of_a_bit_set) {
  compare_updates_with_bit_set<std::uint32_t>(StoredSet::Type::kIpv4Address);
  compare_updates_with_bit_set<FieldValue>(StoredSet::Type::kIpv6Address);
}

}  // namespace
}  // namespace flowring::policy

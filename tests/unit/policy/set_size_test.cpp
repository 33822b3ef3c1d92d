// Whether a policy loads does not depend on which of its sets are stored or inlined.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <netinet/in.h>

#include "policy/policy_source.h"
#include "policy/set_codec.h"
#include "unit/policy/synthetic_policy.h"

namespace flowring::policy {
namespace {

/// The first `adjacent_count` addresses merge into one range.
std::string make_set(int set_index, int address_count, int adjacent_count = 0) {
  std::string text = fmt::format("set inet t s{} {{ type ipv4_addr; elements = {{", set_index);
  for (int index = 0; index < address_count; ++index) {
    const int offset = index < adjacent_count ? index : 2 * index;
    text += fmt::format("100.100.{}.{}, ", offset / 256, offset % 256);
  }
  return text + "}; }\n";
}

std::string make_rules(std::string_view prefix, int rule_count) {
  std::string text;
  for (int port = 1; port <= rule_count; ++port) {
    text += fmt::format("{} tcp dport {} drop\n", prefix, port);
  }
  return text;
}

bool accepts_source(const Policy& policy, std::uint8_t last_byte) {
  return policy
      .evaluate(PolicyQuery<Ipv4Address>{.source_address = {100, 100, 1, last_byte},
                                         .destination_port = 1,
                                         .protocol = IPPROTO_TCP})
      .is_accepted;
}

TEST(SetSizeTest, set_before_a_jump_loads_at_every_size) {
  for (const int address_count : {3000, 9000, 12000, 20000}) {
    const auto policy = check_policy(make_policy_text("ip saddr != @s0 jump services\naccept") +
                                     make_set(0, address_count) + "chain inet t services {\n" +
                                     make_rules("", 400) + "}\n")
                            .policy;
    EXPECT_TRUE(accepts_source(*policy, 200));
    EXPECT_FALSE(accepts_source(*policy, 201));
  }
}

TEST(SetSizeTest, shown_policy_loads_although_its_merged_sets_are_smaller) {
  std::string many_sets = make_policy_text(make_rules("ip saddr @s0", 1) + "accept");
  for (int index = 0; index < 400; ++index) {
    many_sets += make_set(index, 260, 10);
  }
  for (const std::string& text :
       {make_policy_text(make_rules("ip saddr @s0", 260) + "accept") + make_set(0, 4200, 200),
        many_sets}) {
    const auto policy = check_policy(format_policy(check_policy(text).source)).policy;
    EXPECT_FALSE(accepts_source(*policy, 200));
    EXPECT_TRUE(accepts_source(*policy, 201));
  }
}

TEST(SetSizeTest, addition_is_refused_if_the_shown_policy_would_not_load) {
  const auto add_ranges = [](const PolicySource& source, std::uint32_t first_byte) {
    std::string text;
    for (std::uint32_t index = 0; index < 1'010'000; ++index) {
      text += fmt::format("{0}.{1}.{2}.1-{0}.{1}.{2}.2\n", first_byte + index / 65536,
                          index / 256 % 256, index % 256);
    }
    return change_set_elements(source, "s0", ElementOperation::kAdd, text);
  };
  const PolicySource source =
      add_ranges(check_policy(make_policy_text("accept") + make_set(0, 1)).source, 1);
  const std::string text = format_policy(source);
  EXPECT_EQ(count_intervals(check_policy(text).source.sets.at(0)),
            count_intervals(source.sets.at(0)));
  EXPECT_THAT([&] { add_ranges(source, 32); },
              testing::ThrowsMessage<PolicyError>(testing::HasSubstr("value_count")));
}

TEST(SetSizeTest, addition_is_refused_if_the_shown_policy_would_be_too_long) {
  PolicySource source = change_set_elements(
      check_policy(make_policy_text("accept") + "set inet t s { type ipv6_addr; }").source, "s",
      ElementOperation::kAdd, "::1");
  Intervals intervals;
  for (std::uint64_t index = 1'700'000; index > 0; --index) {
    const FieldValue first = ~FieldValue{} - FieldValue{4} * index;
    intervals.push_back({first, first + 1});
  }
  source.sets[0] = update_stored_set(source.sets[0], IntervalSet(std::move(intervals)), true);
  EXPECT_THAT([&] { change_set_elements(source, "s", ElementOperation::kAdd, "::3"); },
              testing::ThrowsMessage<PolicyError>(testing::HasSubstr("byte_count")));
}

}  // namespace
}  // namespace flowring::policy

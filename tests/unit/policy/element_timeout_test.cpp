#include <gmock/gmock.h>

#include <random>

#include "policy/element_deadlines.h"
#include "policy/policy_source.h"
#include "unit/policy/synthetic_policy.h"

namespace flowring::policy {
namespace {

using namespace std::chrono_literals;
using enum ElementOperation;
using testing::HasSubstr;

constexpr WallTime kStart(1'800'000'000s);

std::string make_text(std::string_view set_options) {
  return make_policy_text("ip saddr @s drop\naccept") +
         fmt::format("add set inet t s {{ type ipv4_addr; {} }}\n", set_options);
}

bool is_blocked(const Policy& policy, std::uint8_t host) {
  return !policy.evaluate(PolicyQuery<Ipv4Address>{.source_address = {10, 0, 0, host}}).is_accepted;
}

TEST(ElementTimeoutTest, each_address_expires_at_the_latest_of_its_deadlines) {
  std::mt19937 random(1);
  PolicySource source = check_policy(make_text("flags interval, timeout;"), kStart).source;
  std::array<WallTime, 64> deadlines{};
  for (WallTime now = kStart; now < kStart + 500s; now += 1s) {
    const unsigned first = random() % deadlines.size();
    const unsigned last = std::min<unsigned>(first + random() % 16, deadlines.size() - 1);
    const ElementOperation operation = random() % 4 == 0 ? kDelete : kAdd;
    const auto timeout =
        random() % 20 == 0 ? std::nullopt : std::optional(std::chrono::seconds(1 + random() % 12));
    source = change_set_elements(source, "s", operation,
                                 fmt::format("10.0.0.{}-10.0.0.{}", first, last), timeout, now);
    for (WallTime& deadline : std::span(deadlines).subspan(first, last - first + 1)) {
      deadline = operation == kDelete
                     ? WallTime()
                     : std::max(deadline, timeout ? now + *timeout : WallTime::max());
    }
    source = delete_expired_elements(source, now);
    if (random() % 10 == 0) {
      source = check_policy(format_policy(source, now), now).source;
    }
    const auto policy = compile_policy(source.text, source.sets);
    WallTime next_deadline = WallTime::max();
    for (std::size_t host = 0; host < deadlines.size(); ++host) {
      ASSERT_EQ(is_blocked(*policy, host), deadlines[host] > now) << "host=" << host;
      next_deadline =
          deadlines[host] > now ? std::min(next_deadline, deadlines[host]) : next_deadline;
    }
    const std::optional<Deadline> deadline = find_next_deadline(source.sets);
    ASSERT_EQ(deadline ? WallTime(*deadline) : WallTime::max(), next_deadline);
  }
}

TEST(ElementTimeoutTest, elements_get_their_own_timeout_or_the_sets) {
  PolicySource source =
      check_policy(make_text("timeout 1d2h; elements = { 10.0.0.1, 10.0.0.3 timeout 1m, 10.0.0.5 "
                             "timeout 1h expires 20s500ms }"),
                   kStart)
          .source;
  source = change_set_elements(source, "s", kAdd, "10.0.0.7", std::nullopt, kStart + 5s);
  EXPECT_THAT(format_policy(source, kStart + 10s),
              HasSubstr("\t10.0.0.1 timeout 1d7190s,\n\t10.0.0.3 timeout 50s,\n\t10.0.0.5 timeout "
                        "11s,\n\t10.0.0.7 timeout 1d7195s,\n"));
}

TEST(ElementTimeoutTest, timeout_needs_a_set_with_that_flag) {
  EXPECT_THAT([] { change_set_elements({make_text("")}, "s", kAdd, "10.0.0.1", 5s); },
              testing::ThrowsMessage<std::invalid_argument>(HasSubstr("needs 'flags timeout'")));
  EXPECT_THAT([] { check_policy(make_text("elements = { 10.0.0.1 timeout 1s }")); },
              testing::ThrowsMessage<PolicyError>(HasSubstr("line 6: '10.0.0.1 timeout 1s'")));
}

TEST(ElementTimeoutTest, change_of_a_large_set_keeps_most_chunks_and_the_records_matches) {
  std::string elements;
  for (unsigned index = 0; index < 100'000; ++index) {
    elements += fmt::format("11.{}.{}.{}\n", index >> 15U, index >> 7U & 255U, index % 128 * 2);
  }
  const PolicySource first = change_set_elements({make_text("timeout 1h;")}, "s", kAdd, elements);
  const PolicySource second = change_set_elements(first, "s", kAdd, "10.0.0.1", 5s);
  const std::vector<SetChunk>& chunks = first.sets.at(1).chunks;
  EXPECT_GT(chunks.size(), 30U);
  EXPECT_LE(std::ranges::count_if(
                second.sets.at(1).chunks,
                [&](const SetChunk& chunk) { return std::ranges::count(chunks, chunk) == 0; }),
            5);
  EXPECT_TRUE(compile_policy_change(compile_policy_change({}, first.text, first.sets), second.text,
                                    second.sets)
                  .retains_matches);
}

}  // namespace
}  // namespace flowring::policy

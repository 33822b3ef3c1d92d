#include <gtest/gtest.h>

#include "traffic/bridge/reply_sender.h"

namespace flowring::bridge {
namespace {

using namespace std::chrono_literals;

int count_replies(std::uint64_t rate, Duration duration) {
  ReplyBudget budget(rate);
  int reply_count = 0;
  for (TimePoint now(1h); now <= TimePoint(1h) + duration; now += 1ms) {
    for (; budget.has_token(now); ++reply_count) {
      budget.take_token(now);
    }
  }
  return reply_count;
}

TEST(ReplyBudgetTest, permits_its_rate_after_a_burst_of_a_tenth) {
  EXPECT_EQ(count_replies(10'000, 0s), 1000);
  EXPECT_EQ(count_replies(10'000, 2s), 21'000);
  EXPECT_EQ(count_replies(1, 2s), 3);
  EXPECT_EQ(count_replies(0, 2s), 0);
}

}  // namespace
}  // namespace flowring::bridge

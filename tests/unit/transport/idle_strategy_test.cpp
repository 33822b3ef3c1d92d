#include "transport/idle_strategy.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

using namespace std::chrono_literals;
using Action = IdleStrategy::Action;

/// Records 10 inputs at `interval` and returns the time of the last.
TimePoint record_inputs(IdleStrategy& strategy, TimePoint now, Duration interval) {
  for (int count = 0; count < 10; ++count) {
    now += interval;
    strategy.record_data_input(now);
  }
  return now;
}

TEST(IdleStrategyTest, polling_time_follows_the_traffic) {
  IdleStrategy strategy({.has_dedicated_core = true, .max_polling_time = 2ms});
  TimePoint now(1h);
  EXPECT_EQ(strategy.get_idle_action(now), Action::kSleep);
  now = record_inputs(strategy, now, 1ms);
  EXPECT_FALSE(strategy.should_yield_after_work(now));
  EXPECT_EQ(strategy.get_idle_action(now + 1900us), Action::kSpin);
  EXPECT_EQ(strategy.get_idle_action(now + 2ms), Action::kSleep);
  now = record_inputs(strategy, now, 100ms);
  EXPECT_EQ(strategy.get_idle_action(now + 100us), Action::kSleep);
}

TEST(IdleStrategyTest, repeated_slow_yields_switch_to_sleeping) {
  IdleStrategy strategy({});
  TimePoint now(1h);
  for (const Action expected : {Action::kYield, Action::kYield, Action::kSleep}) {
    for (int count = 0; count < 8; ++count) {
      strategy.record_yield(now, now + 3ms);
      now = record_inputs(strategy, now + 3ms, 10us);
    }
    EXPECT_EQ(strategy.get_idle_action(now), expected);
    EXPECT_EQ(strategy.should_yield_after_work(now), expected == Action::kYield);
  }
  EXPECT_TRUE(strategy.should_yield_after_work(now + 1ms));
  now = record_inputs(strategy, now + 1s, 10us);
  EXPECT_EQ(strategy.get_idle_action(now), Action::kYield);
}

TEST(IdleStrategyTest, long_round_of_a_crowded_cpu_causes_no_sleep) {
  for (const std::uint32_t factor : {1, 16}) {
    IdleStrategy strategy({.polling_interval_factor = factor});
    TimePoint now(1h);
    for (int count = 0; count < 100; ++count, now += 3ms) {
      strategy.record_data_input(now);
      strategy.record_yield(now, now + 3ms);
    }
    EXPECT_EQ(strategy.get_idle_action(now), factor == 1 ? Action::kSleep : Action::kYield);
  }
}

TEST(IdleStrategyTest, backlog_after_a_slow_yield_keeps_the_core_for_a_third_of_that_time) {
  for (const bool has_backlog : {false, true}) {
    IdleStrategy strategy({});
    const TimePoint now = record_inputs(strategy, TimePoint(1h), 10us);
    strategy.set_backlog(has_backlog);
    strategy.record_yield(now - 1ms, now);
    EXPECT_TRUE(strategy.should_yield_after_work(now));
    strategy.record_yield(now - 3ms, now);
    EXPECT_EQ(strategy.should_yield_after_work(now + 900us), !has_backlog);
    EXPECT_TRUE(strategy.should_yield_after_work(now + 1ms));
  }
}

}  // namespace
}  // namespace flowring

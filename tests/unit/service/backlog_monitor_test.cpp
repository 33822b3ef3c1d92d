#include "service/backlog_monitor.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

using namespace std::chrono_literals;

class BacklogMonitorTest : public testing::Test {
 protected:
  /// Runs one cycle a millisecond, and returns the highest level.
  OverloadLevel run_cycles(Duration duration, std::uint32_t queue_length, Duration delay = {},
                           Duration delay_change_per_ms = {}) {
    OverloadLevel max_level = OverloadLevel::kNone;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 1ms) {
      monitor_.record_cycle(queue_length, now_ + settings_.max_hold - delay, now_);
      monitor_.advance_time(now_);
      max_level = std::max(max_level, monitor_.get_level());
      delay += delay_change_per_ms;
    }
    return max_level;
  }

  Settings settings_;
  BacklogMonitor monitor_{settings_};
  TimePoint now_{1h};
};

TEST_F(BacklogMonitorTest, repeated_bursts_are_not_overload) {
  for (int burst = 0; burst < 20; ++burst) {
    now_ += 100ms;
    EXPECT_EQ(run_cycles(150ms, 8000, 100ms, -500us), OverloadLevel::kNone);
    EXPECT_EQ(run_cycles(50ms, 20), OverloadLevel::kNone);
  }
}

TEST_F(BacklogMonitorTest, network_delay_without_a_queue_is_not_overload) {
  EXPECT_EQ(run_cycles(5s, 20, 300ms), OverloadLevel::kNone);
}

TEST_F(BacklogMonitorTest, closed_loop_refuses_only_heavy_addresses) {
  EXPECT_EQ(run_cycles(60s, 8000, 20ms), OverloadLevel::kRefuseHeavy);
}

TEST_F(BacklogMonitorTest, draining_a_long_stall_refuses_only_heavy_addresses) {
  run_cycles(1s, 20);
  now_ += 600ms;
  EXPECT_EQ(run_cycles(2s, 8000, 600ms, -300us), OverloadLevel::kRefuseHeavy);
}

TEST_F(BacklogMonitorTest, growing_delay_refuses_all_until_it_falls) {
  EXPECT_EQ(run_cycles(1s, 8000, 0ms, 300us), OverloadLevel::kRefuseAll);
  run_cycles(40ms, 8000, 50ms);
  EXPECT_EQ(monitor_.get_level(), OverloadLevel::kRefuseHeavy);
}

TEST_F(BacklogMonitorTest, overloaded_replica_refuses_heavy_addresses_but_is_not_passed_on) {
  monitor_.record_overloaded_replica(now_);
  EXPECT_EQ(run_cycles(100ms, 20), OverloadLevel::kRefuseHeavy);
  EXPECT_FALSE(monitor_.has_recent_backlog(now_));
  run_cycles(1s, 20);
  EXPECT_EQ(monitor_.get_level(), OverloadLevel::kNone);
}

TEST_F(BacklogMonitorTest, refusal_ends_with_the_queue_and_restarts_quickly) {
  run_cycles(1s, 8000);
  run_cycles(6s, 20);
  EXPECT_EQ(monitor_.get_level(), OverloadLevel::kNone);
  EXPECT_EQ(run_cycles(21ms, 8000), OverloadLevel::kRefuseHeavy);
  run_cycles(11s, 20);
  EXPECT_EQ(run_cycles(100ms, 8000), OverloadLevel::kNone);
}

}  // namespace
}  // namespace flowring

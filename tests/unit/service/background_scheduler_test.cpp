#include "service/scheduling/background_scheduler.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

using namespace std::chrono_literals;

struct FakeMeter final : CpuMeter {
  Duration measure_cycle_time(TimePoint /*now*/) const override {
    ++reading_count;
    return cycle_time;
  }
  void record_visited_entries(std::uint32_t entry_count) override {
    cycle_time += entry_count * get_entry_cost();
  }

  Duration cycle_time{};
  mutable int reading_count = 0;
};

struct EndlessTask final : BackgroundTask {
  explicit EndlessTask(const CpuShare& share) : share(share) {}

  TaskDemand get_demand(TimePoint /*now*/) const override { return {due_time, &share}; }
  StepWork run_step(std::uint32_t entry_limit, TimePoint /*now*/) override {
    used_seconds += to_seconds(entry_limit * CpuMeter().get_entry_cost());
    return {entry_limit};
  }

  CpuShare share;
  TimePoint due_time = TimePoint::min();
  double used_seconds = 0;
};

class BackgroundSchedulerTest : public testing::Test {
 protected:
  /// Each cycle follows `waiting_time` without the core, and spends `message_time` on packets.
  /// Returns the longest background time of a cycle.
  template <typename... Tasks>
  Duration run_for_one_second(Duration waiting_time, Duration message_time, Tasks&... tasks) {
    Duration max_time{};
    EndlessTask idle_task({});
    idle_task.due_time = TimePoint::max();
    scheduler_.run_tasks(now_, idle_task);
    for (const TimePoint end = now_ + 1s; now_ < end; now_ += meter_.cycle_time + waiting_time) {
      if (message_time != 0us) {
        queue_delay_.record_batch(1, now_ + settings_.max_hold, now_);
      }
      if (has_queue_) {
        queue_delay_.record_standing_queue(now_);
      }
      meter_.cycle_time = message_time;
      scheduler_.run_tasks(now_, tasks...);
      max_time = std::max(max_time, meter_.cycle_time - message_time);
    }
    return max_time;
  }

  Settings settings_;
  QueueDelayMonitor queue_delay_{settings_};
  FakeMeter meter_;
  BackgroundScheduler scheduler_{meter_, queue_delay_};
  EndlessTask task_{{5, 30, 60}};
  bool has_queue_ = false;
  TimePoint now_{1h};
};

TEST_F(BackgroundSchedulerTest, cycle_without_a_due_task_reads_no_clock) {
  task_.due_time = now_ + 2s;
  run_for_one_second(0us, 2us, task_);
  EXPECT_EQ(meter_.reading_count, 0);
  EXPECT_EQ(scheduler_.run_tasks(now_, task_), task_.due_time);
}

TEST_F(BackgroundSchedulerTest, dedicated_core_reaches_the_limit_in_steps_of_20_us) {
  EXPECT_LE(run_for_one_second(0us, 2us, task_), 21us);
  EXPECT_NEAR(task_.used_seconds, 0.3, 0.01);
}

TEST_F(BackgroundSchedulerTest, card_without_packets_has_the_idle_limit) {
  run_for_one_second(2us, 0us, task_);
  EXPECT_NEAR(task_.used_seconds, 0.6, 0.01);
}

TEST_F(BackgroundSchedulerTest, budget_grows_with_the_wait_for_a_shared_core) {
  EXPECT_LE(run_for_one_second(1ms, 25us, task_), 221us);
  EXPECT_GT(task_.used_seconds, 0.15);
}

TEST_F(BackgroundSchedulerTest, queueing_packets_leave_only_the_guaranteed_share) {
  has_queue_ = true;
  run_for_one_second(0us, 200us, task_);
  EXPECT_NEAR(task_.used_seconds, 0.05 / 1.05, 0.002);
}

TEST_F(BackgroundSchedulerTest, starved_card_keeps_a_guarantee_in_elapsed_time) {
  has_queue_ = true;
  run_for_one_second(1ms, 1us, task_);
  EXPECT_NEAR(task_.used_seconds, 0.05 / 4, 0.001);
}

// At 12 M new records a second, each of 48 cards deletes 250,000. Three cards share a core.
TEST_F(BackgroundSchedulerTest, expiry_keeps_pace_beside_a_repair_on_an_overloaded_card) {
  constexpr Duration kMaxDeletionCost = 500ns;
  has_queue_ = true;
  EndlessTask copy(cpu_shares::kCopy);
  EndlessTask expiry(cpu_shares::kExpiry);
  run_for_one_second(600us, 200us, copy, expiry);
  EXPECT_GT(expiry.used_seconds, to_seconds(250'000 * kMaxDeletionCost));
  EXPECT_GT(copy.used_seconds, 0.01);
}

}  // namespace
}  // namespace flowring

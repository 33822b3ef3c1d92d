#include "traffic/generator/shared_schedule.h"

#include <gtest/gtest.h>

#include <array>
#include <vector>

namespace flowring::generator {
namespace {

using namespace std::chrono_literals;

/// Runs two workers for 50 ms, each with 100 due packets per step. Returns the worst lag.
Duration run_workers(std::array<std::uint64_t, 2> packets_per_step, OverduePackets* shared) {
  const TimePoint start(1h);
  const PacketSchedule schedule(1e7, start, 0);
  std::array workers{SharedSchedule(schedule, shared), SharedSchedule(schedule, shared)};
  std::vector<int> send_counts(500'001);
  std::uint64_t packet_count = 0;
  Duration max_lag{};
  for (TimePoint now = start; now < start + 50ms; now += 10us) {
    for (std::size_t index = 0; index < workers.size(); ++index) {
      for (std::uint64_t count = 0; count < packets_per_step[index]; ++count) {
        workers[index].exchange_segments(now);
        if (workers[index].get_next_due_count(now) != 0) {
          const TimePoint due_time = workers[index].get_next_schedule().get_due_time(0, now);
          max_lag = std::max(max_lag, now - due_time);
          ++send_counts[(due_time - start + 50ns) / 100ns];
          ++packet_count;
          workers[index].record_sent_packets(1);
        }
      }
    }
  }
  for (SharedSchedule& worker : workers) {
    packet_count += worker.take_unsent_count(start + 50ms - 50ns);
  }
  EXPECT_EQ(packet_count, 1'000'000);
  EXPECT_EQ(std::count(send_counts.begin(), send_counts.begin() + 200'000, 2), 200'000);
  return max_lag;
}

TEST(SharedScheduleTest, fast_worker_sends_the_overdue_packets_of_a_slow_one) {
  OverduePackets shared;
  EXPECT_LT(run_workers({70, 150}, &shared), 2ms);
  EXPECT_GT(run_workers({70, 150}, nullptr), 14ms);
}

TEST(SharedScheduleTest, lag_of_all_workers_remains_visible) {
  OverduePackets shared;
  const Duration lag = run_workers({70, 70}, &shared);
  EXPECT_GT(lag, 14ms);
  EXPECT_LT(lag, 17ms);
}

}  // namespace
}  // namespace flowring::generator

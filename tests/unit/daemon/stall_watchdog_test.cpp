#include "daemon/stall_watchdog.h"

#include <gtest/gtest.h>

#include "daemon/process_resources.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// Polls on `stalled_cpu` beside a thread that periodically takes it. Returns the CPU of the move.
std::optional<int> poll_until_moved(int stalled_cpu, int target_cpu) {
  set_thread_cpus({stalled_cpu});
  const std::jthread competitor([](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      std::this_thread::sleep_for(300ms);
      for (const TimePoint end_time = Clock::now() + 300ms; Clock::now() < end_time;) {
      }
    }
  });
  StallWatchdog watchdog(20ms);
  watchdog.set_target_cpus({target_cpu});
  const sched_param parameters{};
  EXPECT_EQ(::pthread_setschedparam(::pthread_self(), SCHED_IDLE, &parameters), 0);
  // A synthetic clock makes the thread count as busy, however loaded the machine is.
  TimePoint now(1h);
  std::optional<int> cpu;
  for (const TimePoint hang_time = Clock::now() + 60s; !cpu && Clock::now() < hang_time;) {
    cpu = watchdog.record_progress(now += 1ms);
  }
  return cpu;
}

TEST(StallWatchdogTest, thread_that_waits_for_its_cpu_is_pinned_to_a_target_cpu) {
  const std::vector<int> cpus = get_thread_cpus();
  if (cpus.size() < 2) GTEST_SKIP() << "requires two CPUs";
  const std::jthread polling_thread([&] {
    EXPECT_EQ(poll_until_moved(cpus[0], cpus[1]), cpus[1]);
    EXPECT_EQ(get_thread_cpus(), std::vector{cpus[1]});
  });
}

}  // namespace
}  // namespace flowring

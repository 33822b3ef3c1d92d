#include "daemon/cpu_wait_meter.h"

#include <gtest/gtest.h>

#include <thread>

#include "daemon/process_resources.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

class CpuWaitMeterTest : public testing::Test {
 protected:
  void SetUp() override {
    if (::access("/proc/thread-self/schedstat", R_OK) != 0) {
      GTEST_SKIP() << "the kernel has no scheduler statistics";
    }
    set_thread_cpus({original_cpus_.front()});
  }
  void TearDown() override { set_thread_cpus(original_cpus_); }

  /// Stays runnable until another thread has used 20 ms of this thread's CPU.
  static void share_cpu() {
    std::atomic<bool> has_started = false;
    std::atomic<bool> has_ended = false;
    const std::jthread competitor([&] {
      while (!has_started) std::this_thread::yield();
      const Duration end_time = read_thread_cpu_time() + 20ms;
      while (read_thread_cpu_time() < end_time) {
      }
      has_ended = true;
    });
    has_started = true;
    while (!has_ended) {
    }
  }

  CpuWaitMeter meter_;

 private:
  static Duration read_thread_cpu_time() {
    timespec time{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }

  std::vector<int> original_cpus_ = get_thread_cpus();
};

TEST_F(CpuWaitMeterTest, counts_the_time_of_a_competing_thread) {
  share_cpu();
  EXPECT_GE(meter_.measure_wait_time({}), 15ms);
}

TEST_F(CpuWaitMeterTest, fast_yields_do_not_count_and_hide_no_slow_yield) {
  share_cpu();
  EXPECT_EQ(meter_.measure_wait_time({.fast = 1h}), 0ms);
  share_cpu();
  EXPECT_EQ(meter_.measure_wait_time({.fast = 2h, .slow = 10ms}), 10ms);
}

TEST_F(CpuWaitMeterTest, pause_during_a_yield_does_not_count) {
  EXPECT_LT(meter_.measure_wait_time({.slow = 1h}), 30min);
}

}  // namespace
}  // namespace flowring

#include "base/clock.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>

#include <fstream>

namespace flowring {
namespace {

using namespace std::chrono_literals;

enum ExitCode : std::uint8_t { kPassed, kNoTimeNamespace, kClockStopped, kWrongMonotonicTime };

/// Advances CLOCK_BOOTTIME of this process by an hour, and not CLOCK_MONOTONIC, as a suspend does.
bool simulate_suspend() {
  return ::unshare(CLONE_NEWUSER | CLONE_NEWTIME) == 0 &&
         (std::ofstream("/proc/self/timens_offsets") << "boottime 3600 0\n"
                                                     << std::flush) &&
         ::setns(::open("/proc/self/ns/time_for_children", O_RDONLY | O_CLOEXEC), 0) == 0;
}

ExitCode check_clock_across_suspend() {
  const TimePoint start_time = Clock::now();
  if (!simulate_suspend()) return kNoTimeNamespace;
  if (Clock::now() - start_time < 1h) return kClockStopped;
  const Duration error =
      Duration(to_monotonic_ns(Clock::now())) - std::chrono::steady_clock::now().time_since_epoch();
  return std::chrono::abs(error) < 1min ? kPassed : kWrongMonotonicTime;
}

TEST(ClockTest, runs_during_a_suspend) {
  const pid_t pid = ::fork();
  if (pid == 0) ::_exit(check_clock_across_suspend());
  int status = 0;
  ASSERT_EQ(::waitpid(pid, &status, 0), pid);
  ASSERT_TRUE(WIFEXITED(status));
  if (WEXITSTATUS(status) == kNoTimeNamespace) GTEST_SKIP() << "requires a time namespace";
  EXPECT_EQ(WEXITSTATUS(status), kPassed);
}

}  // namespace
}  // namespace flowring

#include <gtest/gtest.h>

#include "cli/supervisor/hang_detector.h"
#include "cli/supervisor/restart_backoff.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// Returns how long a thread can be silent, up to a minute.
Duration measure_tolerated_silence(HangDetector& detector, char state,
                                   Duration cpu_time_per_probe) {
  Duration silence = 500ms;
  while (silence < 1min && !detector.record_silence(500ms, cpu_time_per_probe, state))
    silence += 500ms;
  return silence;
}

TEST(HangDetectorTest, stopped_blocked_and_spinning_threads_are_hung_after_two_seconds) {
  HangDetector detector;
  EXPECT_EQ(measure_tolerated_silence(detector, 'T', 0s), 2s);
  EXPECT_EQ(measure_tolerated_silence(detector, 'S', 0s), 2s);
  EXPECT_EQ(measure_tolerated_silence(detector, 'R', 500ms), 2s);
}

TEST(HangDetectorTest, waiting_for_a_disk_or_a_cpu_is_no_hang) {
  HangDetector detector;
  EXPECT_EQ(measure_tolerated_silence(detector, 'D', 0s), 1min);
  EXPECT_EQ(measure_tolerated_silence(detector, 'R', 1ms), 1min);
}

TEST(HangDetectorTest, repeated_computation_gets_more_time) {
  HangDetector detector;
  for (const Duration expected : {2s, 4s, 8s}) {
    EXPECT_EQ(measure_tolerated_silence(detector, 'R', 500ms), expected);
  }
  EXPECT_EQ(measure_tolerated_silence(detector, 'T', 0s), 2s);
}

TEST(RestartBackoffTest, delay_doubles_to_a_limit_and_ends_after_a_stable_run) {
  RestartBackoff backoff(true);
  for (const int expected_ms :
       {0, 100, 200, 400, 800, 1600, 3200, 6400, 12800, 25600, 30000, 30000}) {
    EXPECT_EQ(backoff.take_delay(1s), expected_ms * 1ms);
  }
  EXPECT_EQ(backoff.take_delay(10s), 0s);
}

TEST(RestartBackoffTest, controller_that_hangs_repeatedly_is_replaced_at_once) {
  RestartBackoff backoff(false);
  for (int count = 0; count < 3; ++count) EXPECT_EQ(backoff.take_delay(HangDetector::kTimeout), 0s);
}

}  // namespace
}  // namespace flowring

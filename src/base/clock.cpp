#include "base/clock.h"

#include <algorithm>
#include <ctime>

namespace flowring {
namespace {

/// A preemption between the two readings inflates a sample, so the result is the smallest one.
Duration measure_suspended_duration() {
  constexpr int kSampleCount = 16;
  Duration duration = Duration::max();
  for (int index = 0; index < kSampleCount; ++index) {
    const Duration monotonic_time = std::chrono::steady_clock::now().time_since_epoch();
    duration = std::min(duration, Clock::now().time_since_epoch() - monotonic_time);
  }
  return duration;
}

}  // namespace

TimePoint Clock::now() noexcept {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

std::int64_t to_monotonic_ns(TimePoint time) {
  static const Duration suspended_duration = measure_suspended_duration();
  return (time.time_since_epoch() - suspended_duration).count();
}

}  // namespace flowring

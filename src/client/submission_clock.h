#pragma once

#include <ctime>

#include "base/clock.h"

namespace flowring {

/// Dates single packets. It reads Clock, which costs more than parsing a frame, only after a poll
/// or a tick of the kernel. A time is thus early by at most one tick (1 to 10 ms), and never
/// precedes the first submission since the last poll. Cards take it as a lower bound.
class SubmissionClock {
 public:
  TimePoint get_time() {
    timespec tick_time;
    ::clock_gettime(CLOCK_MONOTONIC_COARSE, &tick_time);
    const std::int64_t tick = tick_time.tv_sec << 30U | tick_time.tv_nsec;
    if (tick != tick_) [[unlikely]] {
      tick_ = tick;
      time_ = Clock::now();
    }
    return time_;
  }

  /// Call whenever the client gets a time from elsewhere, so that its time never decreases.
  void discard_time() { tick_ = kNoTick; }

 private:
  static constexpr std::int64_t kNoTick = -1;

  std::int64_t tick_ = kNoTick;
  TimePoint time_;
};

}  // namespace flowring

#pragma once

#include <algorithm>

#include "base/clock.h"

namespace flowring {

/// Decides whether a thread that answers no probe is hung. Time in which it waits for a disk or a
/// CPU does not count, because a new process would wait too.
class HangDetector {
 public:
  static constexpr Duration kTimeout = std::chrono::seconds(2);

  void record_response() { sleep_time_ = cpu_time_ = {}; }

  /// The thread was silent for `duration`, in which it used `cpu_time`, and now has `state`, as in
  /// proc_pid_stat(5). Returns true if its process must be replaced.
  bool record_silence(Duration duration, Duration cpu_time, char state) {
    if (state == 'R') {
      cpu_time_ += std::min(cpu_time, duration);
    } else if (state != 'D') {
      sleep_time_ += duration;
    }
    if (sleep_time_ < kTimeout && cpu_time_ < cpu_time_limit_) return false;
    // The next process may have to repeat a long computation, and must finish it eventually.
    if (cpu_time_ >= cpu_time_limit_) cpu_time_limit_ *= 2;
    record_response();
    return true;
  }

 private:
  Duration sleep_time_{};
  Duration cpu_time_{};
  Duration cpu_time_limit_ = kTimeout;
};

}  // namespace flowring

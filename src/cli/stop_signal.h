#pragma once

#include <atomic>
#include <csignal>
#include <cstdlib>

#include "base/clock.h"

namespace flowring {

/// Returns a flag that SIGINT and SIGTERM set. A signal more than 1 s after the first ends the
/// process; an earlier one does not, because timeout(1) sends each signal twice.
inline const std::atomic<bool>& install_stop_signal_handler() {
  static std::atomic<bool> is_stopped = false;
  static std::atomic<TimePoint> force_time = TimePoint::max();
  struct sigaction action {};
  action.sa_handler = [](int signal_number) {
    if (!is_stopped.exchange(true)) {
      force_time = Clock::now() + std::chrono::seconds(1);
    } else if (Clock::now() > force_time.load()) {
      std::_Exit(128 + signal_number);
    }
  };
  action.sa_flags = SA_RESTART;
  ::sigaction(SIGINT, &action, nullptr);
  ::sigaction(SIGTERM, &action, nullptr);
  return is_stopped;
}

}  // namespace flowring

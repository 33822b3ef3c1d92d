#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"

namespace flowring {

/// The delays before the restarts of one process: none at first, and doubling while it keeps
/// failing.
class RestartBackoff {
 public:
  /// `uptime` is how long the process ran before this failure.
  Duration take_delay(Duration uptime) {
    if (uptime >= kStableUptime) delay_ = {};
    return std::exchange(delay_, std::clamp(2 * delay_, kMinDelay, kMaxDelay));
  }

 private:
  static constexpr Duration kStableUptime = std::chrono::seconds(10);
  static constexpr Duration kMinDelay = std::chrono::milliseconds(100);
  static constexpr Duration kMaxDelay = std::chrono::seconds(30);

  Duration delay_{};
};

}  // namespace flowring

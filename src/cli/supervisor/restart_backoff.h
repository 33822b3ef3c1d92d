#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"

namespace flowring {

/// The delays before the restarts of one process: none at first, and doubling while it keeps
/// failing.
class RestartBackoff {
 public:
  /// A card disturbs the others each time that it joins. The cluster needs any other process
  /// urgently.
  explicit RestartBackoff(bool is_card)
      : stable_uptime_(std::chrono::seconds(is_card ? 10 : 2)),
        max_delay_(std::chrono::seconds(is_card ? 30 : 5)) {}

  /// `uptime` is how long the process ran before this failure.
  Duration take_delay(Duration uptime) {
    if (uptime >= stable_uptime_) reset_delay();
    return std::exchange(delay_, std::clamp(2 * delay_, kMinDelay, max_delay_));
  }

  void reset_delay() { delay_ = {}; }

 private:
  static constexpr Duration kMinDelay = std::chrono::milliseconds(100);

  Duration stable_uptime_;
  Duration max_delay_;
  Duration delay_{};
};

}  // namespace flowring

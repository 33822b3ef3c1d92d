#pragma once

#include <algorithm>
#include <utility>

#include "wire/silence_timer.h"

namespace flowring {

/// Decides for how many SilenceTimer ticks a client's gap between two of them counts. One long gap
/// is a stall, which its peers may have shared. A second one is the application's polling interval.
class PollingInterval {
 public:
  /// Returns at least 1, and at most the ticks of half of `suspicion_timeout`.
  std::int64_t count_ticks(Duration gap, Duration suspicion_timeout) {
    constexpr std::int64_t kTickCount = SilenceTimer::kTicksPerTimeout;
    const Duration interval = std::min({gap, std::exchange(last_gap_, gap), suspicion_timeout / 2});
    return std::max<std::int64_t>(kTickCount * interval / suspicion_timeout, 1);
  }

 private:
  Duration last_gap_{};
};

}  // namespace flowring

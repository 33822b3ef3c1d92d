#pragma once

#include <algorithm>

#include "transport/udp/delay_window.h"

namespace flowring {

/// The round trip of a path without a queue, which a change of route can lengthen.
class BaseRoundTrip {
 public:
  Duration get_value() const { return base_.delay; }

  /// `is_window_exhausted` is DelayWindow::is_exhausted().
  void record_sample(Duration sample, bool is_window_exhausted, TimePoint now) {
    // A rise of 1 ms per second follows a change that is too small to reduce the window.
    base_ = {std::min(sample, base_.delay + (now - base_.time) / 1000), now};
    minimum_.delay = std::min(minimum_.delay, sample);
    if (is_window_exhausted && now - minimum_.time < kMaxDrainTime) {
      return;
    }
    if (is_window_exhausted) {
      base_.delay = minimum_.delay;
    }
    minimum_ = {sample, now};
  }

 private:
  /// A delay that outlasts this time at the smallest window is no queue that the link can drain.
  static constexpr Duration kMaxDrainTime = std::chrono::seconds(1);

  DelaySample base_{std::chrono::hours(1)};
  /// The lowest sample since the window became exhausted, and the time at which it did.
  DelaySample minimum_;
};

}  // namespace flowring

#pragma once

#include <algorithm>

#include "base/clock.h"

namespace flowring {

/// The age up to which a large batch may keep its verdicts until it is complete. It follows the
/// usual reply time, so it is zero while replies are fast, and one slow card does not raise it.
/// See journal/verdict-groups.md.
class CoalescingLimit {
 public:
  static constexpr Duration kMaxAge = std::chrono::microseconds(250);

  /// Moves the estimate by a small step towards the upper quartile of all `reply_time` values.
  void record_reply_time(Duration reply_time) {
    const Duration step = quartile_ / 1024 + Duration(1);
    quartile_ += std::min(reply_time, kMaxAge) > quartile_ ? 3 * step : -step;
  }

  Duration get_max_age() const {
    return std::clamp(3 * (quartile_ - kFastReplyTime), Duration::zero(), kMaxAge);
  }

 private:
  static constexpr Duration kFastReplyTime = std::chrono::microseconds(20);

  Duration quartile_{};
};

}  // namespace flowring

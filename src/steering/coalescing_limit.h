#pragma once

#include <algorithm>

#include "base/clock.h"

namespace flowring {

/// The age up to which a large batch may keep its verdicts until it is complete. It follows the
/// usual reply time, so it is zero while replies are fast, and one slow card does not raise it.
/// It is kMaxAge while nearly all batches are full, because the clients are then behind.
/// See journal/decisions/verdict-groups.md.
class CoalescingLimit {
 public:
  static constexpr Duration kMaxAge = std::chrono::microseconds(250);

  /// Moves the estimate by a small step towards the upper quartile of all `reply_time` values.
  void record_reply_time(Duration reply_time) {
    const Duration step = quartile_ / 1024 + Duration(1);
    quartile_ += std::min(reply_time, kMaxAge) > quartile_ ? 3 * step : -step;
  }

  void record_batch(bool is_full) {
    full_batch_score_ = std::clamp(full_batch_score_ + (is_full ? 1 : -3), 0, 2 * kBacklogScore);
  }

  Duration get_max_age() const {
    if (full_batch_score_ >= kBacklogScore) {
      return kMaxAge;
    }
    return std::clamp(3 * (quartile_ - kFastReplyTime), Duration::zero(), kMaxAge);
  }

 private:
  static constexpr Duration kFastReplyTime = std::chrono::microseconds(20);
  /// About 2 ms of a busy card's batches. The burst after an interrupt stays below it.
  static constexpr int kBacklogScore = 256;

  Duration quartile_{};
  int full_batch_score_ = 0;
};

}  // namespace flowring

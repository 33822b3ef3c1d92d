#pragma once

#include <span>

#include "service/limits/leaky_bucket.h"
#include "service/limits/limit_messages.h"

namespace flowring {

/// A subscriber is limited for at most this long after it has exceeded its limit.
inline constexpr Duration kMaxLimitedDuration = std::chrono::milliseconds(250);

/// The outcome of a round, from which each card's LimitDirective follows.
struct LimitDecision {
  TimePoint limited_until = TimePoint::min();
  double admission_probability = 0;
  double headroom = 0;
  double used_tokens = 0;
  /// The next round does not wait for an alert.
  bool needs_poll = false;
};

/// The aggregator's state of one subscriber's rate.
///
/// It keeps two buckets. One is a lower bound on a single bucket that sees every packet, and says
/// whether the subscriber may be limited. The other counts what the cards have really admitted, and
/// says how strictly, so that a subscriber which stays over its limit repays an excess.
class RateController {
 public:
  static constexpr Duration kPollInterval = std::chrono::milliseconds(50);

  /// The ages of `reports` count from `now`. Reorders them.
  LimitDecision apply_reports(const ActiveLimit& limit, std::span<LimitReport> reports,
                              TimePoint now);

 private:
  /// The packets since `time`, which is when the bucket was last full, or later.
  LeakyBucket offered_;
  LeakyBucket admitted_;
  double offered_per_second_ = 0;
  TimePoint limited_until_ = TimePoint::min();
  bool has_state_ = false;
};

}  // namespace flowring

#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

#include "base/clock.h"

namespace flowring {

constexpr std::int64_t to_clock_ns(TimePoint time) {
  return time.time_since_epoch() / std::chrono::nanoseconds(1);
}

/// A lower bound on a peer's monotonic clock, for deadlines that the peer can check.
/// A deadline can therefore expire early, which costs a retry, but never late.
class PeerClock {
 public:
  /// The deadline without a recent reading. The peer's rejection carries one.
  static constexpr std::int64_t kExpiredDeadline = std::numeric_limits<std::int64_t>::min();

  /// Records `reading_ns` from a message of the peer, unless an earlier one gives a higher bound.
  /// The message may have been unread for `polling_gap`, the time since the previous poll.
  void record_reading(std::int64_t reading_ns, TimePoint now, Duration polling_gap = {}) {
    reading_ns =
        std::max(std::clamp(reading_ns, -kMaxReadingNs, kMaxReadingNs), compute_deadline(now, now));
    Duration max_lag = polling_gap - kPromptPollingGap;
    if (max_lag > Duration::zero() && has_reading(now)) [[unlikely]] {
      // The previous upper bound still holds, except for the drift.
      const std::int64_t upper_bound_ns = estimate_time_ns(now + max_lag_ + get_drift_margin(now));
      max_lag = upper_bound_ns > reading_ns + max_lag.count()
                    ? max_lag
                    : Duration(std::max(upper_bound_ns, reading_ns) - reading_ns);
    }
    max_lag_ = std::max(max_lag, Duration::zero());
    reading_ns_ = reading_ns;
    reading_time_ = now;
  }

  /// Returns by how much estimate_time_ns() may be too low because messages were read late.
  Duration get_max_lag() const { return max_lag_; }

  bool has_reading(TimePoint now) const { return now <= reading_time_ + kMaxReadingAge; }

  /// Converts `local_time` to the peer's clock, with no margin. Requires has_reading().
  std::int64_t estimate_time_ns(TimePoint local_time) const {
    return reading_ns_ + (local_time - reading_time_) / std::chrono::nanoseconds(1);
  }

  /// Returns what compute_deadline() subtracts to allow for the drift of the clocks.
  Duration get_drift_margin(TimePoint now) const {
    return has_reading(now) ? (now - reading_time_) / 100 : Duration();
  }

  /// Converts `local_deadline` to the peer's clock.
  std::int64_t compute_deadline(TimePoint local_deadline, TimePoint now) const {
    if (!has_reading(now)) {
      return kExpiredDeadline;
    }
    return estimate_time_ns(local_deadline - get_drift_margin(now));
  }

 private:
  static constexpr Duration kMaxReadingAge = std::chrono::seconds(10);
  /// A process that sleeps for so long has been woken by the message.
  static constexpr Duration kPromptPollingGap = std::chrono::milliseconds(4);
  /// Keeps the arithmetic on a malformed reading from overflowing.
  static constexpr std::int64_t kMaxReadingNs = std::int64_t{1} << 62U;

  std::int64_t reading_ns_ = 0;
  TimePoint reading_time_ = TimePoint::min();
  Duration max_lag_{};
};

}  // namespace flowring

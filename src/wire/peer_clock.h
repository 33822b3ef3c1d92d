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
  void record_reading(std::int64_t reading_ns, TimePoint now) {
    reading_ns_ =
        std::max(std::clamp(reading_ns, -kMaxReadingNs, kMaxReadingNs), compute_deadline(now, now));
    reading_time_ = now;
  }

  bool has_reading(TimePoint now) const { return now <= reading_time_ + kMaxReadingAge; }

  /// Converts `local_deadline` to the peer's clock.
  std::int64_t compute_deadline(TimePoint local_deadline, TimePoint now) const {
    if (!has_reading(now)) {
      return kExpiredDeadline;
    }
    const Duration drift_margin = (now - reading_time_) / 100;
    return reading_ns_ +
           (local_deadline - drift_margin - reading_time_) / std::chrono::nanoseconds(1);
  }

 private:
  static constexpr Duration kMaxReadingAge = std::chrono::seconds(10);
  /// Keeps the arithmetic on a malformed reading from overflowing.
  static constexpr std::int64_t kMaxReadingNs = std::int64_t{1} << 62U;

  std::int64_t reading_ns_ = 0;
  TimePoint reading_time_ = TimePoint::min();
};

}  // namespace flowring

#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace flowring {

/// Limits the entries per second that a card sends, or requests, for copies. Not thread-safe.
class CopyPacer {
 public:
  /// With `has_slow_start`, the rate rises from its minimum over 3 s after each period of disuse.
  explicit CopyPacer(bool has_slow_start = false) : has_slow_start_(has_slow_start) {}

  /// Call before the other methods. With `are_packets_delayed`, copying stops for up to 250 ms and
  /// then takes about 2% of a core; otherwise it takes up to half of one.
  void advance_time(bool are_packets_delayed, TimePoint now) {
    if (update_time_ < now - kIdleTimeout) {
      start_time_ = update_time_ = now;
      debt_ = -kMaxCredit;
      stop_budget_ = kMaxStopDuration;
    }
    const std::int64_t max_speed =
        has_slow_start_ ? std::min(1 + (now - start_time_) / kSpeedStepDuration, kFullSpeed)
                        : kFullSpeed;
    const Duration elapsed = now - update_time_;
    is_stopped_ = are_packets_delayed && stop_budget_ > Duration::zero();
    if (is_stopped_) {
      stop_budget_ -= elapsed;
    } else {
      stop_budget_ = std::min(stop_budget_ + elapsed / 4, kMaxStopDuration);
      const std::int64_t speed = are_packets_delayed ? 1 : max_speed;
      debt_ = std::max(debt_ - elapsed * speed / kFullSpeed, -kMaxCredit);
    }
    update_time_ = now;
  }

  bool may_copy() const { return !is_stopped_ && debt_ <= Duration::zero(); }
  /// Returns the earliest time at which may_copy() can be true.
  TimePoint get_next_copy_time() const { return update_time_ + std::max(debt_, kMinRetryInterval); }
  void record_copy(std::uint32_t entry_count) { debt_ += entry_count * kEntryInterval; }

 private:
  static constexpr Duration kEntryInterval = std::chrono::nanoseconds(150);
  /// A speed is a multiple of the minimum rate.
  static constexpr std::int64_t kFullSpeed = 24;
  static constexpr Duration kSpeedStepDuration = std::chrono::milliseconds(125);
  static constexpr Duration kMaxCredit = std::chrono::microseconds(200);
  static constexpr Duration kMinRetryInterval = std::chrono::microseconds(100);
  static constexpr Duration kMaxStopDuration = std::chrono::milliseconds(250);
  static constexpr Duration kIdleTimeout = std::chrono::milliseconds(250);

  bool has_slow_start_;
  bool is_stopped_ = false;
  /// Limits the stops to a fifth of the time, so that an overloaded card still finishes.
  Duration stop_budget_{};
  TimePoint start_time_;
  /// The time that the entries copied so far still take at the full rate.
  Duration debt_{};
  TimePoint update_time_ = TimePoint::min();
};

}  // namespace flowring

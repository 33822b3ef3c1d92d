#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace flowring {

/// Limits the entries per second that a card sends, or requests, for copies. Not thread-safe.
class CopyPacer {
 public:
  /// Call before the other methods. With `are_packets_delayed`, copying takes about 2% of the
  /// card's time; otherwise up to half of it.
  void advance_time(bool are_packets_delayed, TimePoint now) {
    const Duration elapsed = now - std::max(update_time_, now - kMaxElapsedTime);
    debt_ = std::max(debt_ - elapsed / (are_packets_delayed ? kSlowdownFactor : 1), -kMaxCredit);
    update_time_ = now;
  }

  bool may_copy() const { return debt_ <= Duration::zero(); }
  /// Returns the earliest time at which may_copy() can be true.
  TimePoint get_next_copy_time() const { return update_time_ + std::max(debt_, kMinRetryInterval); }
  void record_copy(std::uint32_t entry_count) { debt_ += entry_count * kEntryInterval; }

 private:
  static constexpr Duration kEntryInterval = std::chrono::nanoseconds(150);
  static constexpr int kSlowdownFactor = 24;
  static constexpr Duration kMaxCredit = std::chrono::microseconds(200);
  static constexpr Duration kMinRetryInterval = std::chrono::microseconds(100);
  static constexpr Duration kMaxElapsedTime = std::chrono::seconds(1);

  /// The time that the entries copied so far still take at the full rate.
  Duration debt_{};
  TimePoint update_time_ = TimePoint::min();
};

}  // namespace flowring

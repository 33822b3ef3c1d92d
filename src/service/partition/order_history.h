#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/clock.h"

namespace flowring {

/// Rule 18: what a copy knows of its partition's writes that satisfy is_order_dependent_write().
/// Unlike their results, it outlasts an overflow, a backfill and a merge.
struct OrderHistory {
  static constexpr std::uint32_t kNoWriteAgeMs = UINT32_MAX;

  /// Returns a lower bound on the age of the last write, or kNoWriteAgeMs.
  std::uint32_t get_age_ms(TimePoint now) const {
    if (last_write_time == TimePoint::min()) {
      return kNoWriteAgeMs;
    }
    return static_cast<std::uint32_t>(std::clamp<std::int64_t>(
        (now - last_write_time) / std::chrono::milliseconds(1), 0, kNoWriteAgeMs - 1));
  }

  bool has_write_within(std::uint32_t max_age_ms, TimePoint now) const {
    const std::uint32_t age_ms = get_age_ms(now);
    return age_ms != kNoWriteAgeMs && age_ms <= max_age_ms;
  }

  /// `age_ms` may be kNoWriteAgeMs.
  void add_write(std::uint32_t age_ms, TimePoint now) {
    if (age_ms != kNoWriteAgeMs) {
      last_write_time = std::max(last_write_time, now - std::chrono::milliseconds(age_ms));
    }
  }

  /// No known write is later.
  TimePoint last_write_time = TimePoint::min();
  /// Another copy has supplied the writes that precede this copy's creation.
  bool has_earlier_writes = false;
};

}  // namespace flowring

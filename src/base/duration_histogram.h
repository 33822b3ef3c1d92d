#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/clock.h"

namespace flowring {

/// A histogram small enough for every card to send with its statistics. Bucket k counts durations
/// up to 2^k microseconds that exceed the previous bucket; the last is unbounded. Not thread-safe.
struct DurationHistogram {
  static constexpr std::size_t kBucketCount = 22;

  /// `bucket_index` must not be the last.
  static constexpr double get_upper_bound_seconds(std::size_t bucket_index) {
    return static_cast<double>(std::uint64_t{1} << bucket_index) / 1e6;
  }

  /// Counts `duration` `weight` times. A negative duration counts as the shortest.
  void record_duration(Duration duration, std::uint32_t weight = 1) {
    const auto duration_ns = std::max<std::int64_t>(duration / std::chrono::nanoseconds(1), 1);
    const std::size_t index = std::bit_width(static_cast<std::uint64_t>(duration_ns - 1) / 1000);
    bucket_counts[std::min(index, kBucketCount - 1)] += weight;
    sum_seconds += static_cast<double>(duration_ns) * 1e-9 * weight;
  }

  std::array<std::uint64_t, kBucketCount> bucket_counts{};
  double sum_seconds = 0;
};

}  // namespace flowring

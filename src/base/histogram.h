#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

namespace flowring {

/// A log-linear histogram of unsigned values with a relative error below 1/64. The maximum is
/// exact. Trivially copyable, so it can be placed in shared memory. Not thread-safe.
class Histogram {
 public:
  void record_value(std::uint64_t value, std::uint64_t count = 1) {
    bucket_counts_[get_bucket_index(value)] += count;
    max_value_ = std::max(max_value_, value);
  }

  /// Returns the smallest value in the bucket of `value`.
  static std::uint64_t get_bucket_min(std::uint64_t value) {
    return value >> get_shift(value) << get_shift(value);
  }

  void merge_from(const Histogram& other);

  std::uint64_t get_count() const;
  std::uint64_t get_max() const { return max_value_; }

  /// Returns an upper bound of the smallest `fraction` (0 to 1) of the values, or 0 if empty.
  std::uint64_t get_quantile(double fraction) const;

 private:
  static constexpr unsigned kPrecisionBits = 6;
  static constexpr std::size_t kBucketCount = std::size_t{65 - kPrecisionBits} << kPrecisionBits;

  static std::size_t get_shift(std::uint64_t value) {
    return 63 - kPrecisionBits - std::countl_zero(value | 1U << kPrecisionBits);
  }
  static std::size_t get_bucket_index(std::uint64_t value) {
    return (get_shift(value) << kPrecisionBits) + (value >> get_shift(value));
  }
  static std::uint64_t get_bucket_max(std::size_t bucket_index);

  std::array<std::uint64_t, kBucketCount> bucket_counts_{};
  std::uint64_t max_value_ = 0;
};

}  // namespace flowring

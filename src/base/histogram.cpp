#include "base/histogram.h"

#include <cmath>
#include <numeric>

namespace flowring {

void Histogram::merge_from(const Histogram& other) {
  for (std::size_t index = 0; index < kBucketCount; ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  max_value_ = std::max(max_value_, other.max_value_);
}

std::uint64_t Histogram::get_count() const {
  return std::accumulate(bucket_counts_.begin(), bucket_counts_.end(), std::uint64_t{0});
}

std::uint64_t Histogram::get_quantile(double fraction) const {
  const auto rank = static_cast<std::uint64_t>(
      std::max(1.0, std::ceil(fraction * static_cast<double>(get_count()))));
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < kBucketCount; ++index) {
    cumulative_count += bucket_counts_[index];
    if (cumulative_count >= rank) {
      return std::min(get_bucket_max(index), max_value_);
    }
  }
  return max_value_;
}

std::uint64_t Histogram::get_bucket_max(std::size_t bucket_index) {
  const std::size_t shift = std::max<std::size_t>(bucket_index >> kPrecisionBits, 1) - 1;
  const std::uint64_t mantissa = bucket_index - (shift << kPrecisionBits);
  return ((mantissa + 1) << shift) - 1;
}

}  // namespace flowring

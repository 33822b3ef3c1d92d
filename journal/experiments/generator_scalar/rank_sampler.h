#pragma once

#include <array>
#include <cstdint>

#include "traffic/generator/random.h"

namespace flowring::generator {

/// Draws the rank of the session that carries a data packet. 60% of the draws follow a Zipf
/// distribution of exponent 0.8 over the first `hot_count` ranks, and the others are uniform over
/// all ranks. One table of quantiles holds both parts, so a draw has no branch. Immutable.
class RankSampler {
 public:
  /// Hot rank r has the weight (r + `rank_offset`)^-0.8. An offset below 1 makes the ranks a
  /// strided subset of a larger Zipf distribution. With `hot_count` 0, every draw is uniform.
  RankSampler(std::uint32_t rank_count, std::uint32_t hot_count, double rank_offset);

  /// Requires a positive `rank_count`.
  std::uint32_t draw_rank(Random& random) const {
    const std::uint64_t bits = random.draw_bits();
    const Interval& interval = intervals_[(bits & 0xFFFFFFFFU) * kIntervalCount >> 32U];
    return static_cast<std::uint32_t>((interval.begin + multiply_high(interval.width, bits)) >>
                                      32U);
  }

 private:
  static constexpr std::size_t kIntervalCount = 640;

  /// A range of ranks, in 32.32 fixed point. All intervals are equally probable.
  struct Interval {
    std::uint64_t begin;
    std::uint64_t width;
  };

  std::array<Interval, kIntervalCount> intervals_{};
};

}  // namespace flowring::generator

#pragma once

#include <array>
#include <cstdint>

#include "traffic/generator/lanes.h"

namespace flowring::generator {

/// Draws the ranks of the sessions that carry data packets. 60% of the draws follow a Zipf
/// distribution of exponent 0.8 over the first `hot_count` ranks, and the others are uniform over
/// all ranks. Not thread-safe.
///
/// Rank 0 has its exact weight. The sum over the other hot ranks is approximated by the midpoint
/// rule, and the inverse of that integral is a fifth power. Single precision resolves each of
/// about 2 million hot ranks.
class RankSampler {
 public:
  /// Hot rank r has the weight (r + `rank_offset`)^-0.8. An offset below 1 makes the ranks a
  /// strided subset of a larger Zipf distribution. With `hot_count` 0, every draw is uniform.
  RankSampler(std::uint32_t rank_count, std::uint32_t hot_count, double rank_offset,
              std::uint64_t seed);

  /// Requires a positive `rank_count`.
  Lanes draw_ranks() {
    const __m256 sample = _mm256_cvtepi32_ps(std::bit_cast<__m256i>(draw_bits() >> 1U));
    const __m256 root = sample * root_slope_ + root_intercept_;
    const __m256 square = root * root;
    auto hot_ranks =
        std::bit_cast<Lanes>(_mm256_cvttps_epi32(square * square * root + rank_shift_));
    hot_ranks = hot_ranks < max_hot_rank_ ? hot_ranks : max_hot_rank_;
    hot_ranks = sample < first_rank_limit_ ? Lanes{} : hot_ranks;
    const Lanes uniform_ranks = multiply_high(draw_bits(), rank_count_);
    return sample < hot_limit_ ? hot_ranks : uniform_ranks;
  }

 private:
  /// One xoshiro128+ generator in each lane.
  Lanes draw_bits() {
    const Lanes bits = state_[0] + state_[3];
    const Lanes shifted = state_[1] << 9U;
    state_[2] ^= state_[0];
    state_[3] ^= state_[1];
    state_[1] ^= state_[2];
    state_[0] ^= state_[3];
    state_[2] ^= shifted;
    state_[3] = state_[3] << 11U | state_[3] >> 21U;
    return bits;
  }

  std::array<Lanes, 4> state_{};
  std::uint32_t rank_count_;
  std::uint32_t max_hot_rank_ = 0;
  // A sample is uniform from 0 to 2^31.
  float first_rank_limit_ = 0;
  float hot_limit_ = 0;
  float root_slope_ = 0;
  float root_intercept_ = 0;
  float rank_shift_ = 0;
};

}  // namespace flowring::generator

#include "traffic/generator/rank_sampler.h"

#include <cmath>

#include "traffic/generator/random.h"

namespace flowring::generator {

RankSampler::RankSampler(std::uint32_t rank_count, std::uint32_t hot_count, double rank_offset,
                         std::uint64_t seed)
    : rank_count_(rank_count) {
  Random random(seed);
  for (Lanes& lanes : state_) {
    for (std::uint32_t lane = 0; lane < kLaneCount; ++lane) {
      lanes[lane] = static_cast<std::uint32_t>(random.draw_bits());
    }
  }
  if (hot_count == 0) {
    return;
  }
  constexpr double kHotLimit = 0.6 * (1U << 31U);
  const double first_weight = std::pow(rank_offset, -0.8);
  const double first_root = std::pow(rank_offset + 0.5, 0.2);
  const double last_root = std::pow(hot_count + rank_offset - 0.5, 0.2);
  const double total_weight = first_weight + 5 * (last_root - first_root);
  max_hot_rank_ = hot_count - 1;
  first_rank_limit_ = static_cast<float>(kHotLimit * first_weight / total_weight);
  hot_limit_ = static_cast<float>(kHotLimit);
  root_slope_ = static_cast<float>(total_weight / kHotLimit / 5);
  root_intercept_ = static_cast<float>(first_root - first_weight / 5);
  rank_shift_ = static_cast<float>(0.5 - rank_offset);
}

}  // namespace flowring::generator

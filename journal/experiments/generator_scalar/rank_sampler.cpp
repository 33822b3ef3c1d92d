#include "traffic/generator/rank_sampler.h"

#include <algorithm>
#include <cmath>
#include <span>

namespace flowring::generator {
namespace {

constexpr double kZipfExponent = 0.8;

/// Inverts the cumulative weight. Rank 0 has its exact weight; the sum over the other ranks is
/// approximated by the midpoint rule, whose integral has a closed inverse.
double get_zipf_quantile(double fraction, double hot_count, double rank_offset) {
  constexpr double kPower = 1 - kZipfExponent;
  const double first_weight = std::pow(rank_offset, -kZipfExponent);
  const double origin = std::pow(rank_offset + 0.5, kPower);
  const double tail_weight = (std::pow(hot_count + rank_offset - 0.5, kPower) - origin) / kPower;
  const double weight = fraction * (first_weight + tail_weight);
  if (weight <= first_weight) {
    return weight / first_weight;
  }
  return std::min(hot_count, std::pow((weight - first_weight) * kPower + origin, 1 / kPower) -
                                 rank_offset + 0.5);
}

}  // namespace

RankSampler::RankSampler(std::uint32_t rank_count, std::uint32_t hot_count, double rank_offset) {
  const auto fill_intervals = [](std::span<Interval> intervals, const auto& get_quantile) {
    std::uint64_t begin = 0;
    for (std::size_t index = 0; index < intervals.size(); ++index) {
      const double fraction =
          static_cast<double>(index + 1) / static_cast<double>(intervals.size());
      const auto end = static_cast<std::uint64_t>(std::ldexp(get_quantile(fraction), 32));
      intervals[index] = {begin, end - begin};
      begin = end;
    }
  };
  const std::size_t hot_interval_count = hot_count == 0 ? 0 : kIntervalCount * 6 / 10;
  fill_intervals(std::span(intervals_).first(hot_interval_count), [&](double fraction) {
    return get_zipf_quantile(fraction, hot_count, rank_offset);
  });
  fill_intervals(std::span(intervals_).subspan(hot_interval_count),
                 [&](double fraction) { return fraction * rank_count; });
}

}  // namespace flowring::generator

#include "base/duration_histogram.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

using namespace std::chrono_literals;

TEST(DurationHistogram, UpperBoundsAreInclusive) {
  const std::vector<std::pair<Duration, std::size_t>> cases = {{-5ns, 0},    {0ns, 0}, {1us, 0},
                                                               {1001ns, 1},  {2us, 1}, {1024us, 10},
                                                               {1025us, 11}, {1s, 20}, {1h, 21}};
  for (const auto& [duration, expected_index] : cases) {
    DurationHistogram histogram;
    histogram.record_duration(duration);
    EXPECT_EQ(histogram.bucket_counts[expected_index], 1) << duration.count();
  }
}

TEST(DurationHistogram, WeightMultipliesCountAndSum) {
  DurationHistogram histogram;
  histogram.record_duration(8us, 100);
  histogram.record_duration(1s, 0);
  EXPECT_EQ(histogram.bucket_counts[3], 100);
  EXPECT_DOUBLE_EQ(histogram.sum_seconds, 800e-6);
}

}  // namespace
}  // namespace flowring

#include "base/histogram.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace flowring {
namespace {

TEST(HistogramTest, EmptyHistogramReportsZero) {
  const Histogram histogram;
  EXPECT_EQ(histogram.get_count(), 0U);
  EXPECT_EQ(histogram.get_quantile(0.99), 0U);
}

TEST(HistogramTest, ExtremeValuesAreExact) {
  Histogram histogram;
  histogram.record_value(0);
  histogram.record_value(UINT64_MAX);
  EXPECT_EQ(histogram.get_quantile(0.5), 0U);
  EXPECT_EQ(histogram.get_quantile(1), UINT64_MAX);
}

TEST(HistogramTest, MergedQuantilesBoundTheExactOnesWithinOneBucket) {
  std::mt19937_64 random(1);
  std::vector<std::uint64_t> values(4096);
  std::array<Histogram, 2> histograms;
  for (std::uint64_t& value : values) {
    value = random() >> random() % 64;
    histograms[random() % 2].record_value(value);
  }
  histograms[0].merge_from(histograms[1]);
  std::sort(values.begin(), values.end());

  EXPECT_EQ(histograms[0].get_count(), values.size());
  EXPECT_EQ(histograms[0].get_max(), values.back());
  for (std::size_t rank = 1; rank <= values.size(); rank += 7) {
    const std::uint64_t expected = values[rank - 1];
    const std::uint64_t actual = histograms[0].get_quantile(static_cast<double>(rank) / 4096);
    ASSERT_GE(actual, expected);
    ASSERT_LE(actual - expected, expected / 64);
  }
}

}  // namespace
}  // namespace flowring

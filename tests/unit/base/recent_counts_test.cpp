#include "base/recent_counts.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

TEST(RecentCounts, increment_is_reported_for_the_recent_duration) {
  using Counts = RecentCounts<int>::Counts;
  RecentCounts<int> counts;
  EXPECT_EQ(counts.record_totals({{1, 50}}, {}), Counts());
  const Counts totals = {{1, 53}, {2, 7}};
  std::chrono::seconds elapsed(1);
  for (; elapsed <= kRecentDuration; ++elapsed) {
    EXPECT_EQ(counts.record_totals(totals, TimePoint(elapsed)), (Counts{{1, 3}, {2, 7}}));
  }
  EXPECT_EQ(counts.record_totals(totals, TimePoint(elapsed)), Counts());
}

}  // namespace
}  // namespace flowring

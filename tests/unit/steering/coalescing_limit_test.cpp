#include "steering/coalescing_limit.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

TEST(CoalescingLimitTest, only_a_long_series_of_full_batches_raises_the_limit) {
  CoalescingLimit limit;
  const auto record_batches = [&](int batch_count, bool is_full) {
    for (int index = 0; index < batch_count; ++index) {
      limit.record_batch(is_full);
    }
    return limit.get_max_age();
  };
  EXPECT_EQ(record_batches(100, true), Duration::zero());
  EXPECT_EQ(record_batches(100'000, true), CoalescingLimit::kMaxAge);
  EXPECT_EQ(record_batches(100, false), Duration::zero());
}

}  // namespace
}  // namespace flowring

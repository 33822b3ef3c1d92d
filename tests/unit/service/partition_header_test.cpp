#include <gtest/gtest.h>

#include "service/partition/partition_store.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kPromotionTime{1h};

/// Partition 0 is promoted at kPromotionTime, and partition 1 never.
class PartitionHeaderTest : public testing::Test {
 protected:
  PartitionHeaderTest() {
    store_.set_partition_count(2);
    store_.create_partition(1, 1);
    store_.record_promotion(store_.create_partition(0, 1), kPromotionTime);
  }

  bool may_precede_promotion(PartitionId id, TimePoint last_seen_time) {
    RecordValue value{};
    value.last_seen_ms = to_tick_ms(last_seen_time);
    return store_.get_header(id).may_precede_promotion(value, to_tick_ms(kPromotionTime + 1s));
  }

  PartitionStore store_{HashKey{1, 2, 3}, 1000, false};
};

TEST_F(PartitionHeaderTest, promotion_covers_the_records_up_to_its_millisecond) {
  EXPECT_TRUE(may_precede_promotion(0, kPromotionTime - 1s));
  EXPECT_TRUE(may_precede_promotion(0, kPromotionTime));
  EXPECT_FALSE(may_precede_promotion(0, kPromotionTime + 1ms));
}

TEST_F(PartitionHeaderTest, promotion_covers_no_record_of_another_partition) {
  EXPECT_FALSE(may_precede_promotion(1, kPromotionTime - 1s));
}

TEST_F(PartitionHeaderTest, clearing_the_results_keeps_the_promotion) {
  store_.find_partition(0)->clear_results();
  EXPECT_TRUE(may_precede_promotion(0, kPromotionTime - 1s));
}

}  // namespace
}  // namespace flowring

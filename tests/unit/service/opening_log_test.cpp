#include "service/replication/opening_log.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

/// All ids have one class.
FlowId make_id(std::uint32_t flow_tag) {
  FlowId id{};
  id.words[1] = flow_tag;
  return id;
}

TEST(OpeningLogTest, write_of_another_flow_of_the_class_does_not_count) {
  OpeningLog log;
  EXPECT_FALSE(log.may_have_write(make_id(1), 1));
  for (std::uint32_t index = 1; index <= 3; ++index) {
    log.add_write(make_id(index), 10 * index);
  }
  EXPECT_FALSE(log.may_have_write(make_id(1), 11));
  EXPECT_TRUE(log.may_have_write(make_id(2), 20));
  EXPECT_FALSE(log.may_have_write(make_id(4), 1));
}

TEST(OpeningLogTest, discarded_write_still_counts) {
  OpeningLog log;
  log.add_write(make_id(1), 10);
  for (std::size_t index = 0; index < OpeningLog::kCapacity; ++index) {
    log.add_write(make_id(2), 20 + index);
  }
  EXPECT_TRUE(log.may_have_write(make_id(1), 10));
  EXPECT_FALSE(log.may_have_write(make_id(1), 11));
}

}  // namespace
}  // namespace flowring

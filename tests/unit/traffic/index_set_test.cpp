#include "traffic/generator/index_set.h"

#include <random>
#include <set>

#include <gtest/gtest.h>

namespace flowring::generator {
namespace {

TEST(IndexSetTest, matches_a_set_through_collisions_and_rebuilds) {
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  SCOPED_TRACE(testing::UnitTest::GetInstance()->random_seed());
  const auto draw_index = [&] { return static_cast<std::uint32_t>(random()) & 0xC000'0FFFU; };
  IndexSet indices;
  std::set<std::uint32_t> expected;
  for (int step = 0; step < 50'000; ++step) {
    const std::uint32_t inserted = draw_index();
    ASSERT_EQ(indices.insert_index(inserted), expected.insert(inserted).second);
    const std::uint32_t erased = draw_index();
    ASSERT_EQ(indices.erase_index(erased), expected.erase(erased) == 1);
    const std::uint32_t queried = draw_index();
    ASSERT_EQ(indices.contains_index(queried), expected.contains(queried));
  }
  for (const std::uint32_t index : expected) {
    ASSERT_FALSE(indices.is_empty());
    indices.erase_index(index);
  }
  EXPECT_TRUE(indices.is_empty());
}

}  // namespace
}  // namespace flowring::generator

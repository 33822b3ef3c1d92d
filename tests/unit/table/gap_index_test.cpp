#include "table/gap_index.h"

#include <algorithm>
#include <map>
#include <random>
#include <vector>

#include <gtest/gtest.h>

namespace flowring {
namespace {

TEST(GapIndexTest, gaps_are_the_complement_of_random_allocations) {
  constexpr std::size_t kSize = std::size_t{4} << 20U;
  std::vector<std::byte> bytes(kSize);
  GapIndex index(bytes.data());
  index.add_gap({0, kSize});
  std::map<std::size_t, std::size_t> block_sizes{{kSize, 0}};
  std::mt19937_64 random(1);
  for (int round = 0; round < 4000; ++round) {
    const std::size_t size = GapIndex::kAlignment * (1 + random() % (1U << random() % 12));
    if (const auto gap = index.find_fitting_gap(size); gap && random() % 4 != 0) {
      ASSERT_GE(gap->size, size);
      index.remove_gap(*gap);
      if (gap->size != size) {
        index.add_gap({gap->offset + size, gap->size - size});
      }
      std::fill_n(&bytes[gap->offset], size, std::byte{0xFF});
      block_sizes[gap->offset] = size;
    } else if (const auto block = block_sizes.lower_bound(random() % kSize); block->second != 0) {
      ASSERT_TRUE(gap || size > index.get_largest_gap_size());
      index.add_gap({block->first, block->second});
      block_sizes.erase(block);
    }

    std::size_t end_offset = 0;
    std::size_t previous_gap_end = 0;
    std::size_t byte_count = 0;
    std::size_t largest_size = 0;
    for (const auto& [offset, block_size] : block_sizes) {
      const std::size_t gap_size = offset - std::exchange(end_offset, offset + block_size);
      ASSERT_EQ(index.find_gap_before(offset).value_or(GapIndex::Gap{}).size, gap_size);
      if (gap_size != 0 && round % 64 == 0) {
        const auto next = index.find_next_gap(std::exchange(previous_gap_end, offset));
        ASSERT_EQ(next.value_or(GapIndex::Gap{kSize, 0}).offset, offset - gap_size);
      }
      byte_count += gap_size;
      largest_size = std::max(largest_size, gap_size);
    }
    ASSERT_EQ(index.get_byte_count(), byte_count);
    ASSERT_LE(index.get_largest_gap_size(), largest_size);
    ASSERT_GE(index.get_largest_gap_size(), largest_size - largest_size / 32);
  }
}

}  // namespace
}  // namespace flowring

#include "table/arena.h"

#include <algorithm>
#include <vector>

#include <gtest/gtest.h>

namespace flowring {
namespace {

TEST(ArenaTest, allocations_beyond_the_reserved_size_succeed) {
  constexpr std::size_t kBlockSize = std::size_t{1} << 20U;
  constexpr std::size_t kArenaSize = 8 * kBlockSize;
  Arena arena(kArenaSize);
  for (int round = 0; round < 2; ++round) {
    std::vector<std::pmr::vector<char>> blocks;
    for (char value = 0; value < 32; ++value) {
      blocks.emplace_back(kBlockSize, value, &arena);
    }
    for (std::size_t index = 0; index < blocks.size(); ++index) {
      EXPECT_EQ(std::ranges::count(blocks[index], static_cast<char>(index)), kBlockSize);
    }
  }
  EXPECT_LE(arena.get_used_size(), kArenaSize);
}

}  // namespace
}  // namespace flowring

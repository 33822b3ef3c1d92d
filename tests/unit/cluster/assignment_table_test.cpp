#include "cluster/assignment_table.h"

#include <gtest/gtest.h>

#include <random>

namespace flowring {
namespace {

TEST(AssignmentTableTest, random_updates_leave_the_fewest_runs) {
  constexpr std::uint32_t kCount = 64;
  AssignmentTable table(kCount);
  std::vector<RingVersion> expected_terms(kCount);
  std::minstd_rand random(testing::UnitTest::GetInstance()->random_seed());
  std::uniform_int_distribution<PartitionId> draw_boundary(0, kCount);
  const auto advance_term = [](RingVersion& term) { term = (term + 1) % 3; };
  for (int step = 0; step < 2000; ++step) {
    const auto [begin, end] = std::minmax({draw_boundary(random), draw_boundary(random)});
    table.update_range({begin, end},
                       [&](Assignment& assignment) { advance_term(assignment.term); });
    std::for_each(expected_terms.begin() + begin, expected_terms.begin() + end, advance_term);

    std::size_t run_count = 0;
    for (PartitionId id = 0; id < kCount; ++id) {
      ASSERT_EQ(table.get_run(id).assignment.term, expected_terms[id]);
      run_count += id == 0 || expected_terms[id] != expected_terms[id - 1] ? 1 : 0;
    }
    ASSERT_EQ(table.get_runs().size(), run_count);
  }
}

}  // namespace
}  // namespace flowring

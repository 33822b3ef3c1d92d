#include <gtest/gtest.h>

#include <random>

#include "service/partition/partition.h"

namespace flowring {
namespace {

TEST(EntryCursorTest, pass_visits_each_entry_once_while_the_tables_change) {
  constexpr std::uint64_t kEntryCount = 3000;
  TableContext context(nullptr, HashKey{1, 2, 3}, 1'000'000);
  PartitionCopy copy(context, 1);
  std::mt19937_64 random(1);
  const auto insert_entry = [&](std::uint64_t index) {
    const FlowId id{random(), index};
    const KeyRemainder remainder{};
    RecordTable& table = copy.get_table(index % 3 == 0);
    table.insert_entry(table.get_view().find_slot(id), id, &remainder,
                       RecordValue{{}, 0, RecordState::kReplied, 0, 0, 0, 0});
    return id;
  };
  for (std::uint64_t index = 0; index < kEntryCount; ++index) {
    insert_entry(index);
  }

  std::vector<int> visit_counts(kEntryCount + 1);
  const auto count_visit = [&](const RecordTable& /*table*/, const Slot& slot) {
    ++visit_counts[slot.id.words[1]];
  };
  std::vector<FlowId> added_ids;
  for (EntryCursor cursor; !cursor.is_at_end();) {
    EXPECT_LE(copy.visit_next_entries(cursor, 100, count_visit), 150);
    for (int count = 0; count < 100; ++count) {
      added_ids.push_back(insert_entry(kEntryCount));
    }
    std::ranges::shuffle(added_ids, random);
    for (int count = 0; count < 30; ++count, added_ids.pop_back()) {
      RecordTable& table = copy.get_table(true);
      table.erase_entry(table.get_view().find_slot(added_ids.back()));
    }
  }
  visit_counts.pop_back();
  EXPECT_EQ(visit_counts, std::vector<int>(kEntryCount, 1));
}

}  // namespace
}  // namespace flowring

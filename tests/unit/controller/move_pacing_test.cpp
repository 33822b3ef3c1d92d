#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

class MovePacingTest : public ClusterFixture {};

TEST_F(MovePacingTest, a_joining_card_receives_a_bounded_number_of_records_at_a_time) {
  constexpr std::uint64_t kRecordsPerPartition = 8192;
  constexpr CardId kJoiningCardId = 5;
  fill_card_statistics_ = [](CardId, CardStatistics& statistics) {
    statistics.owned_record_count =
        statistics.owned_record_count / FakeCard::kRecordsPerPartition * kRecordsPerPartition;
  };
  start_cluster(4);
  network_.run_for(1s);
  start_card(kJoiningCardId);
  std::uint32_t max_transfer_count = 0;
  std::uint32_t max_backfill_count = 0;
  for (int step = 0; step < 500; ++step) {
    network_.run_for(2ms);
    std::uint32_t transfer_count = 0;
    std::uint32_t backfill_count = 0;
    for (const auto& [range, assignment] : get_state().get_assignments().get_runs()) {
      transfer_count += assignment.transfer_source == kNoNode ? 0 : range.end - range.begin;
      backfill_count += assignment.replicas.back().is_complete ? 0 : range.end - range.begin;
    }
    max_transfer_count = std::max(max_transfer_count, transfer_count);
    max_backfill_count = std::max(max_backfill_count, backfill_count);
  }
  // Heartbeats count a moving partition's records on neither card, or on both.
  EXPECT_THAT(max_transfer_count, testing::AnyOf(3, 4));
  EXPECT_NEAR(max_backfill_count, 32, 4);
  wait_until_balanced({kJoiningCardId});
}

}  // namespace
}  // namespace flowring::test

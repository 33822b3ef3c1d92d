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

TEST_F(MovePacingTest, transfers_to_other_hosts_keep_the_pace_of_the_owners_network) {
  static constexpr Duration kPartitionDuration = 30ms;
  fill_card_statistics_ = [](CardId, CardStatistics& statistics) {
    statistics.network_entry_interval = kPartitionDuration / FakeCard::kRecordsPerPartition;
  };
  host_count_ = 4;
  start_cluster(4);
  network_.run_for(1s);
  const ClusterState before = get_state();
  const Duration duration = run_command(RemoveCardsCommand{{4}, ""}).rebalance.duration;
  int promotion_count = 0;
  for (PartitionId partition = 0; partition < before.get_partition_count(); ++partition) {
    const Assignment& assignment = before.get_assignment(partition);
    if (assignment.owner.holder == before.find_card(4)->node_id &&
        assignment.replicas.front().holder == get_state().get_assignment(partition).owner.holder) {
      ++promotion_count;
    }
  }
  ASSERT_GT(promotion_count, 30);
  EXPECT_NEAR(duration / kPartitionDuration, promotion_count, promotion_count / 5.0);
}

}  // namespace
}  // namespace flowring::test

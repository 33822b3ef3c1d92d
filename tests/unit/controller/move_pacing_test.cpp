#include "controller/placement/assignment_summary.h"
#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

class MovePacingTest : public ClusterFixture {
 protected:
  /// Runs a rebalance, and returns the most partitions that any card owned or held meanwhile, as a
  /// multiple of the mean of `card_count` cards.
  double measure_max_load(std::uint32_t card_count) {
    double max_count = 0;
    for (int step = 0; step < 5 || get_status().is_rebalancing; ++step) {
      for (int sample = 0; sample < 20; ++sample) {
        network_.run_for(2ms);
        AssignmentSummary summary;
        for (const auto& [range, assignment] : get_state().get_assignments().get_runs()) {
          summary.add_usage(assignment, static_cast<std::int32_t>(range.end - range.begin));
        }
        for (const auto& [node, usage] : summary.usage_by_node) {
          max_count = std::max({max_count, 1.0 * usage.owned_count, usage.copy_count / 2.0});
        }
      }
    }
    return max_count * card_count / get_state().get_partition_count();
  }
};

TEST_F(MovePacingTest, card_that_sheds_slowly_gains_nothing_beyond_15_percent_over_the_mean) {
  host_count_ = 3;
  config_.partition_count = 1024;
  fill_card_statistics_ = [](CardId card_id, CardStatistics& statistics) {
    const Duration partition_duration = card_id % 3 == 1 ? 400ms : 0ms;
    statistics.network_entry_interval = partition_duration / FakeCard::kRecordsPerPartition;
  };
  start_cluster(6);
  network_.run_for(1s);
  start_card(7);
  EXPECT_LE(measure_max_load(6), 1.15);
  run_command(RemoveCardsCommand{{5}, ""});
  const std::vector<CardId> card_ids{3, 6};
  get_leader().submit_command(RemoveCardsCommand{card_ids, "", RemoveCardsCommand::Mode::kDrain});
  EXPECT_LE(measure_max_load(4), 1.15);
  get_leader().submit_command(ResumeCardsCommand{card_ids, ""});
  EXPECT_LE(measure_max_load(4), 1.15);
}

TEST_F(MovePacingTest, tokens_of_a_mass_join_are_committed_in_parts_before_any_move) {
  host_count_ = 8;
  has_traffic_ = false;
  config_.partition_count = 16384;
  start_cluster(16);
  const AssignmentTable old_assignments = get_state().get_assignments();
  std::size_t token_count = get_state().get_tokens().size();
  for (CardId card_id = 17; card_id <= 40; ++card_id) {
    start_card(card_id);
  }
  get_leader().submit_command(SetSettingsCommand{{{"virtual_node_count", "200"}}});
  int part_count = 0;
  for (int step = 0; step < 5000 && token_count < 7000; ++step) {
    network_.run_for(1ms);
    const std::size_t old_count = std::exchange(token_count, get_state().get_tokens().size());
    EXPECT_LE(token_count, old_count + 2048);
    part_count += token_count != old_count ? 1 : 0;
  }
  EXPECT_GE(part_count, 4);
  EXPECT_EQ(get_state().get_assignments().get_runs().size(), old_assignments.get_runs().size());
  wait_until_balanced({40});
}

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

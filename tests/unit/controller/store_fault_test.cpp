// A metadata store that can be read, but is slow or refuses writes.

#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

using testing::HasSubstr;

class StoreFaultTest : public ClusterFixture {};

TEST_F(StoreFaultTest, status_reports_failures_that_the_store_does_not_commit) {
  start_cluster(5);
  store_.append_faults.assign(100'000, FakeStore::AppendFault::kLostRequest);
  get_card(1).crash_process(true);
  get_card(2).crash_process(false);
  network_.run_for(2s);
  const ClusterStatus status = get_status();
  EXPECT_FALSE(status.is_store_available);
  EXPECT_GT(status.degraded_partition_count, 0);
  EXPECT_EQ(status.service_cards[0].state, "dead");
  EXPECT_THAT(status.service_cards[0].failure_reason, HasSubstr("not committed"));
  EXPECT_EQ(status.service_cards[1].state, "suspected");
  EXPECT_EQ(status.service_cards[2].state, "active");

  store_.append_faults.clear();
  EXPECT_LE(measure_failover({1, 2}), 2s);
  EXPECT_TRUE(get_status().is_store_available);
}

TEST_F(StoreFaultTest, slow_store_finishes_a_repair_under_one_leader) {
  start_cluster(5, 2, 3);
  network_.run_for(2s);
  const NodeId leader = get_state().get_leader();
  store_.write_delay = 1500ms;
  get_card(1).crash_process(true);
  network_.run_for(3s);
  std::size_t leaderless_sample_count = 0;
  start_card(1);
  for (int step = 0; step < 300; ++step) {
    FakeController& follower = get_controller(kControllerId + 2);
    const AdminResult result =
        wait_for_result(follower, follower.submit_command(GetStatusCommand{}));
    leaderless_sample_count += result.outcome == AdminResult::Outcome::kNotLeader ? 0 : 1;
    network_.run_for(100ms);
  }
  EXPECT_EQ(leaderless_sample_count, 0);
  wait_until_balanced({1});
  EXPECT_EQ(get_status().degraded_partition_count, 0);
  EXPECT_EQ(get_state().get_leader(), leader);
}

TEST_F(StoreFaultTest, large_entries_are_compacted_before_the_entry_count_is_reached) {
  start_cluster(3);
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    run_command(LoadPolicyCommand{std::string(1'000'000, letter)});
  }
  ASSERT_LT(get_state().get_version(), config_.snapshot_interval);
  std::size_t byte_count = 0;
  for (const std::string& entry : store_.entries) {
    byte_count += entry.size();
  }
  EXPECT_LT(byte_count, 18'000'000);
}

}  // namespace
}  // namespace flowring::test

#include "unit/controller/cluster_fixture.h"

namespace flowring::test {
namespace {

class ReadBarrierTest : public ClusterFixture {};

TEST_F(ReadBarrierTest, replaced_leader_does_not_pass_the_barrier) {
  start_cluster(4, 2, 3);
  network_.run_for(2s);
  FakeController& old_leader = get_leader();
  old_leader.set_store_reachable(false);
  isolate_node(old_leader);
  ASSERT_TRUE(network_.run_until([&] { return &get_leader() != &old_leader; }, 5s));
  const AdminCommandId id = old_leader.submit_command(ReadBarrierCommand{});
  EXPECT_FALSE(network_.run_until([&] { return old_leader.find_result(id) != nullptr; }, 5s));
  old_leader.set_store_reachable(true);
  EXPECT_EQ(wait_for_result(old_leader, id).outcome, AdminResult::Outcome::kNotLeader);
}

TEST_F(ReadBarrierTest, leader_passes_the_barrier_promptly_and_without_an_entry) {
  start_cluster(4);
  const RingVersion version = get_state().get_version();
  const TimePoint start_time = network_.get_time();
  EXPECT_EQ(run_command(ReadBarrierCommand{}).outcome, AdminResult::Outcome::kSuccess);
  EXPECT_LT(network_.get_time() - start_time, 10ms);
  EXPECT_EQ(get_state().get_version(), version);
}

}  // namespace
}  // namespace flowring::test

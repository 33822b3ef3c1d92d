// See journal/bugs/placement/losses-are-declared-slowly.md.

#include "simulation/checks/card_state.h"
#include "simulation/scenarios/loaded_scenario.h"

namespace flowring::simulation {
namespace {

using LossDeclarationTest = LoadedScenario;

TEST_F(LossDeclarationTest, partitions_without_a_copy_serve_again_within_a_second) {
  ClusterConfig config{.partition_count = kPartitionCount,
                       .host_count = 1,
                       .service_card_count = 4,
                       .settings = LoadedCluster::make_config(6).settings};
  Cluster cluster(environment_, config);
  ASSERT_TRUE(
      environment_.run_until([&] { return find_unfinished_recovery(cluster).empty(); }, 10s));
  for (const CardId card_id : {1, 2, 3}) {
    cluster.get_member(card_id).crash_process(true);
  }
  environment_.run_for(1s);
  const std::uint64_t lost_count = cluster.get_state().get_lost_partition_count();
  environment_.run_for(3s);
  EXPECT_GT(lost_count, kPartitionCount / 3);
  EXPECT_EQ(cluster.get_state().get_lost_partition_count(), lost_count);
}

}  // namespace
}  // namespace flowring::simulation

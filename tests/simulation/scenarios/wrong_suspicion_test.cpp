// Stalls and congestion that are no failures. See journal/decisions/failure-detection.md for the
// ablations.

#include "simulation/scenarios/loaded_scenario.h"

namespace flowring::simulation {
namespace {

class WrongSuspicionTest : public LoadedScenario {
 protected:
  /// Causes one suspicion. After each, every service card stalls for up to `max_stall`.
  void start_repair_storm(Duration max_stall) {
    Cluster& cluster = start_load(LoadedCluster::make_config(6), 0.1);
    const auto stall_cards = [this, &cluster, max_stall] {
      for (Process* card : cluster.list_live_members(MemberRole::kServiceCard)) {
        card->stall_process(environment_.random.draw_duration({}, max_stall));
      }
    };
    cluster.store.add_observer(
        [this, stall_cards, count = std::size_t{0}](const StateChange&) mutable {
          if (std::exchange(count, get_suspected_ids().size()) != get_suspected_ids().size()) {
            environment_.schedule_event(2ms, stall_cards);
          }
        });
    cluster.get_member(2).stall_process(250ms);
  }
};

TEST_F(WrongSuspicionTest, stalls_on_the_leaders_host_cause_no_suspicion) {
  Random& random = environment_.random;
  const Cluster& cluster = start_load(LoadedCluster::make_config(1), 0.2);
  for (int stall_index = 0; stall_index < 60; ++stall_index) {
    random.draw_element(cluster.list_live_members())->stall_process(random.draw_duration({}, 35ms));
    environment_.run_for(random.draw_duration({}, 40ms));
  }
  EXPECT_THAT(get_suspected_ids(), testing::IsEmpty());
}

TEST_F(WrongSuspicionTest, repairs_that_stall_the_cards_stop_causing_further_repairs) {
  start_repair_storm(750ms);
  environment_.run_for(3s);
  const std::size_t suspicion_count = get_suspected_ids().size();
  EXPECT_GT(suspicion_count, 0);
  environment_.run_for(2s);
  EXPECT_EQ(get_suspected_ids().size(), suspicion_count);
}

TEST_F(WrongSuspicionTest, cluster_recovers_from_repairs_that_stall_the_cards) {
  start_repair_storm(430ms);
  environment_.run_for(1s);
  loaded_->wait_until_recovered(10s);
  EXPECT_THAT(get_suspected_ids().size(), testing::AllOf(testing::Ge(1), testing::Le(12)));
}

}  // namespace
}  // namespace flowring::simulation

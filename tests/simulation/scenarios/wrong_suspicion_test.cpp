// Stalls and congestion that are no failures. See journal/failure-detection.md for the ablations.

#include "simulation/scenarios/loaded_scenario.h"

namespace flowring::simulation {
namespace {

using WrongSuspicionTest = LoadedScenario;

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
  Cluster& cluster = start_load(LoadedCluster::make_config(6), 0.1);
  const auto stall_cards = [&] {
    for (Process* card : cluster.list_live_members(MemberRole::kServiceCard)) {
      card->stall_process(environment_.random.draw_duration({}, 430ms));
    }
  };
  cluster.store.add_observer([&, count = std::size_t{0}](const StateChange&) mutable {
    if (std::exchange(count, get_suspected_ids().size()) != get_suspected_ids().size()) {
      environment_.schedule_event(2ms, stall_cards);
    }
  });
  cluster.get_member(2).stall_process(250ms);
  environment_.run_for(1s);
  loaded_->wait_until_recovered(10s);
  EXPECT_THAT(get_suspected_ids().size(), testing::AllOf(testing::Ge(1), testing::Le(12)));
}

}  // namespace
}  // namespace flowring::simulation

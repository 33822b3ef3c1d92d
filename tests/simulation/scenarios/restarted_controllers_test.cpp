// Elections in which the log lists only earlier processes of the controllers.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

// Seed 511000098. No unsuspected member answers, which looked like a cut of each controller's host.
TEST(RestartedControllersTest, one_takes_over_although_only_suspected_cards_answer) {
  Environment environment(1, 0);
  Simulation simulation(environment,
                        {.host_count = 16, .service_card_count = 2, .controller_count = 3});
  Cluster& cluster = simulation.cluster;
  MemberProcess& silent_card = cluster.get_member(kFirstServiceCardId);
  silent_card.pause_process();
  for (MemberProcess* controller : cluster.list_live_members(MemberRole::kController)) {
    controller->crash_process(false);
  }
  cluster.injector.commit_entry([&](EntryBuilder& builder) {
    for (const MemberProcess* card : cluster.list_live_members()) {
      set_suspected(builder, card->node_id, card != &silent_card);
    }
  });
  const NodeId old_leader = cluster.get_state().get_leader();
  for (CardId id = kFirstControllerId; id < kFirstControllerId + 3; ++id) {
    cluster.start_member(id);
  }
  EXPECT_TRUE(
      environment.run_until([&] { return cluster.get_state().get_leader() != old_leader; }, 3s));
}

}  // namespace
}  // namespace flowring::simulation

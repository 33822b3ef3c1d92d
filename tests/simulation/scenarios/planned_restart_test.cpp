// A fault while one of only three service cards restarts.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class PlannedRestartTest : public Scenario {
 protected:
  /// Leaves A, B and C, and drains C.
  PlannedRestartTest() {
    resume_controller();
    cluster_.run_command(
        RemoveCardsCommand{{d_.get_config().card_id, e_.get_config().card_id}, ""});
    cluster_.run_command(
        RemoveCardsCommand{{c_.get_config().card_id}, "", RemoveCardsCommand::Mode::kRestart});
  }
};

TEST_F(PlannedRestartTest, saved_connection_gets_its_verdict_if_the_drained_card_never_returns) {
  open_connection();
  c_.crash_process(false);
  cluster_.get_process(get_assignment().owner.holder).crash_process(false);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(PlannedRestartTest, new_connection_waits_for_the_restarting_card_if_its_owner_fails) {
  c_.crash_process(false);
  cluster_.get_process(get_assignment().owner.holder).crash_process(false);
  const auto syn = submit_packet(kSyn);
  environment_.run_for(90ms);
  cluster_.start_member(c_.get_config().card_id);
  EXPECT_EQ(wait_for_verdict(syn), kAcceptNew);
}

TEST_F(PlannedRestartTest, new_connection_waits_if_the_drained_card_stops_as_its_replica) {
  b_.crash_process(false);
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);
  ASSERT_TRUE(holds_live_copy(get_assignment(), c_.node_id));
  c_.crash_process(false);
  const auto syn = submit_packet(kSyn);
  environment_.run_for(80ms);
  cluster_.start_member(c_.get_config().card_id);
  EXPECT_EQ(wait_for_verdict(syn), kAcceptNew);
}

}  // namespace
}  // namespace flowring::simulation

// Moves whose log entries overtake the replies of the old owner.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class PlannedMoveTest : public Scenario {
 protected:
  /// Changes (A; B) to (C; B).
  void move_partition() {
    add_complete_replica(c_);
    commit_step(StepKind::kTransfer, c_);
    environment_.run_for(5ms);
    commit_step(StepKind::kFinishTransfer, c_);
    commit_step(StepKind::kRemoveReplica, a_);
    environment_.run_for(5ms);
  }
};

TEST_F(PlannedMoveTest, finished_move_awaits_the_replies_of_the_old_owner) {
  open_connection();
  const auto cut = cut_data(a_, interface_);
  const std::uint32_t operation = submit_packet(kData);
  move_partition();
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(operation), kAcceptEstablished);
  EXPECT_FALSE(flow_.operations[operation].is_resent);
}

TEST_F(PlannedMoveTest, failure_of_an_old_owner_without_a_copy_ends_the_wait) {
  open_connection();
  cut_data(a_, interface_);
  const std::uint32_t operation = submit_packet(kData);
  move_partition();
  a_.pause_process();
  resume_controller();
  EXPECT_EQ(wait_for_verdict(operation), kAcceptEstablished);
  a_.resume_process();
}

}  // namespace
}  // namespace flowring::simulation

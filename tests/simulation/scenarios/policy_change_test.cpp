// A policy ends the connections that it denies, whatever happens before the next one is activated.

#include <gmock/gmock.h>

#include "service/partition/partition_store.h"
#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class PolicyChangeTest : public Scenario {
 protected:
  void SetUp() override {
    simulation_.monitor.get_policy_timeline(flow_.port);  // Makes the monitor track the port.
    open_connection();
  }

  void stage_policy(std::uint16_t denied_port) {
    commit_entry(
        [&](EntryBuilder& builder) { builder.stage_policy(make_policy_text(denied_port)); });
  }

  void deny_flow() {
    commit_entry([&](EntryBuilder& builder) {
      builder.stage_policy(make_policy_text(flow_.port));
      builder.activate_policy();
    });
  }

  /// Gives the controller time for an activation, but not for a suspicion.
  void start_reversal() {
    resume_controller();
    simulation_.monitor.load_policy(0);
    environment_.run_for(18ms);
  }

  void wait_for_reversal() {
    ASSERT_TRUE(environment_.run_until(
        [&] { return *cluster_.get_state().get_active_policy().text == make_policy_text(0); },
        800ms));
  }

  std::uint8_t get_record_generation() const {
    std::uint8_t generation = 0;
    const Partition& partition = *a_.get_card().get_store().find_partition(flow_.partition);
    partition.get_copy().visit_entries([&](const auto& /*table*/, const auto& slot) {
      generation = slot.value.policy_generation;
    });
    return generation;
  }
};

TEST_F(PolicyChangeTest, reverted_denial_ends_an_idle_connection) {
  deny_flow();
  start_reversal();
  wait_for_reversal();
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(PolicyChangeTest, denial_on_the_last_reachable_card_outlasts_its_reversal) {
  commit_repair(b_, nullptr);
  deny_flow();
  environment_.run_for(10ms);
  commit_entry([&](EntryBuilder& builder) {
    builder.stage_policy(make_policy_text(0));
    builder.activate_policy();
  });
  EXPECT_EQ(decide_packet(kData), kRefused);
  resume_controller();
  simulation_.wait_until_recovered();
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(PolicyChangeTest, reversal_waits_until_the_replica_has_the_deletion) {
  cut_data(a_, b_);
  deny_flow();
  start_reversal();
  a_.crash_process(true);
  wait_for_reversal();
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(PolicyChangeTest, reversal_waits_while_a_retired_copy_could_restore_the_record) {
  cut_data(a_, b_);
  deny_flow();
  cut_data(c_, a_);
  commit_repair(b_, c_);
  start_reversal();
  a_.crash_process(true);
  wait_for_reversal();
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(PolicyChangeTest, reversal_waits_for_a_partition_that_is_in_transfer) {
  const auto cut = cut_data(a_, b_);
  commit_step(StepKind::kTransfer, b_);
  deny_flow();
  start_reversal();
  network_.remove_cut(cut);
  wait_for_reversal();
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(PolicyChangeTest, waiting_load_does_not_block_the_forced_removal_that_it_needs) {
  expects_loss_ = true;
  a_.crash_process(false);
  b_.crash_process(false);
  deny_flow();
  start_reversal();
  cluster_.submit_command(RemoveCardsCommand{
      {a_.get_config().card_id, b_.get_config().card_id}, "", RemoveCardsCommand::Mode::kForce});
  wait_for_reversal();
}

TEST_F(PolicyChangeTest, load_that_a_double_fault_blocks_fails_and_leaves_nothing_staged) {
  a_.pause_process();
  b_.pause_process();
  deny_flow();
  resume_controller();
  const auto [first_id, second_id] = std::minmax(a_.get_config().card_id, b_.get_config().card_id);
  EXPECT_THAT(
      [&] { cluster_.run_command(LoadPolicyCommand{make_policy_text(0)}); },
      ThrowsMessage<Violation>(AllOf(HasSubstr("the policy was discarded"),
                                     HasSubstr(fmt::format("[{}, {}]", first_id, second_id)))));
  EXPECT_EQ(cluster_.get_state().get_staged_policy().version, 0);

  a_.resume_process();
  b_.resume_process();
  start_reversal();
  wait_for_reversal();
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
}

TEST_F(PolicyChangeTest, load_reports_unreachable_cards_that_may_use_the_old_policy) {
  resume_controller();
  environment_.run_for(1s);
  a_.pause_process();
  b_.pause_process();
  EXPECT_THAT([&] { cluster_.run_command(LoadPolicyCommand{make_policy_text(8002)}); },
              ThrowsMessage<Violation>(HasSubstr("the policy is active")));
  a_.resume_process();
  b_.resume_process();
}

TEST_F(PolicyChangeTest, records_are_evaluated_under_a_large_policy_before_its_activation) {
  const std::uint8_t initial_generation = get_record_generation();
  stage_policy(8002);
  ASSERT_TRUE(environment_.run_until(
      [&] {
        return a_.get_card().get_statistics().compiled_policy_version ==
               cluster_.get_state().get_staged_policy().version;
      },
      50ms));
  const std::uint8_t staged_generation = get_record_generation();
  EXPECT_NE(staged_generation, initial_generation);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  commit_entry([](EntryBuilder& builder) { builder.activate_policy(); });
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  EXPECT_EQ(get_record_generation(), staged_generation);
}

}  // namespace
}  // namespace flowring::simulation

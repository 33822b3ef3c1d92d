// One schedule for each precondition of the controller's steps.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

using PartitionStepTest = Scenario;

TEST_F(PartitionStepTest, second_retired_copy_of_a_card_does_not_replace_its_first) {
  open_connection();
  a_.crash_process(false);
  commit_repair(b_, c_);
  commit_repair(c_, b_);
  commit_repair(b_, d_);
  commit_repair(a_, e_);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(PartitionStepTest, delayed_report_does_not_mark_a_newer_copy_complete) {
  open_connection();
  commit_repair(b_, c_);
  ASSERT_TRUE(environment_.run_until([&] { return has_complete_copy(c_); }, 50ms));
  environment_.run_for(3ms);
  cut_data(a_, c_);
  cut_data(a_, d_);
  commit_repair(c_, d_);
  commit_repair(d_, c_);
  resume_controller();
  const Copy complete_copy{c_.node_id, get_assignment().term, true};
  EXPECT_FALSE(
      environment_.run_until([&] { return get_assignment().replicas[0] == complete_copy; }, 20ms));
}

TEST_F(PartitionStepTest, open_transfer_excludes_another) {
  open_connection();
  add_complete_replica(c_);
  withhold_log(a_);
  withhold_log(interface_);
  cut_link(c_, a_);
  commit_step(StepKind::kTransfer, c_);
  EXPECT_FALSE(can_commit_step(StepKind::kTransfer, b_));
  EXPECT_TRUE(stays_pending(submit_packet(kDelete, kSecondIngress)));
}

TEST_F(PartitionStepTest, delayed_report_does_not_finish_a_later_transfer) {
  for (const ServiceProcess* card : {&b_, &a_}) {
    commit_step(StepKind::kTransfer, *card);
    commit_step(StepKind::kFinishTransfer, *card);
  }
  const auto cut = cut_data(a_, b_);
  const auto syn = submit_packet(kSyn);
  commit_step(StepKind::kTransfer, b_);
  resume_controller();
  environment_.run_for(20ms);
  EXPECT_EQ(get_assignment().transfer_source, a_.node_id);
  network_.remove_cut(cut);
  EXPECT_EQ(wait_for_verdict(syn), kAcceptNew);
  EXPECT_EQ(decide_packet(kSynAck), kAcceptEstablished);
}

TEST_F(PartitionStepTest, old_owner_of_an_open_transfer_is_repaired_and_not_removed) {
  open_connection();
  add_complete_replica(c_);
  a_.crash_process(false);
  commit_step(StepKind::kTransfer, c_);
  EXPECT_FALSE(can_commit_step(StepKind::kRemoveReplica, a_));
  resume_controller();
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(PartitionStepTest, repair_promotes_a_suspected_complete_copy_before_an_incomplete_one) {
  open_connection();
  a_.crash_process(false);
  commit_step(StepKind::kAddReplica, c_);
  commit_entry([&](EntryBuilder& builder) { set_suspected(builder, b_.node_id, true); });
  commit_repair(a_, d_);
  EXPECT_EQ(get_assignment().owner.holder, b_.node_id);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(PartitionStepTest, loss_is_not_declared_while_isolated_holders_may_answer) {
  open_connection();
  const auto cut = isolate_with_ingress({&a_, &b_});
  commit_repair(a_, c_);
  commit_repair(b_, d_);
  for (ServiceProcess* card : {&c_, &d_}) {
    card->crash_process(false);
    cluster_.start_member(card->get_config().card_id);
  }
  resume_controller();
  environment_.run_for(400ms);
  EXPECT_TRUE(cluster_.get_state().is_confirmed_dead(d_.node_id));
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kLookup, kSecondIngress), kTimeout);
  EXPECT_FALSE(get_assignment().owner.is_complete);

  // C and D may have saved writes, so the older copies are never merged.
  network_.remove_cut(cut);
  expects_loss_ = true;
}

TEST_F(PartitionStepTest, cut_between_two_cards_with_heartbeats_is_repaired) {
  resume_controller();
  cut_link(a_, b_);
  open_connection();
}

}  // namespace
}  // namespace flowring::simulation

#include <gmock/gmock.h>

#include "unit/cluster/test_log.h"

namespace flowring::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PartitionStepTest : public testing::Test, public TestLog {
 protected:
  const Assignment& get_assignment() const { return get_state().get_assignment(0); }

  bool is_allowed(StepKind kind, NodeId node = kNoNode, NodeId new_replica = kNoNode) const {
    return can_apply_step({kind, kAllPartitions, node, new_replica}, get_assignment(),
                          get_state().get_member_table());
  }

  /// Reaches (C; A, B) at version 4.
  void open_transfer() {
    commit_step(StepKind::kAddReplica, kC);
    commit_step(StepKind::kMarkComplete, kC);
    commit_step(StepKind::kTransfer, kC);
  }
};

TEST_F(PartitionStepTest, incomplete_copy_blocks_transfer_and_removal_of_the_complete_replica) {
  EXPECT_FALSE(is_allowed(StepKind::kRemoveReplica, kB));
  EXPECT_FALSE(is_allowed(StepKind::kAddReplica, kB));
  EXPECT_FALSE(is_allowed(StepKind::kAddReplica, kController));
  commit_step(StepKind::kAddReplica, kC);
  EXPECT_FALSE(is_allowed(StepKind::kAddReplica, kD));
  EXPECT_FALSE(is_allowed(StepKind::kTransfer, kB));
  EXPECT_FALSE(is_allowed(StepKind::kRemoveReplica, kB));
  EXPECT_TRUE(is_allowed(StepKind::kRemoveReplica, kC));
}

TEST_F(PartitionStepTest, open_transfer_blocks_another_transfer_and_removal_of_the_old_owner) {
  open_transfer();
  EXPECT_EQ(get_assignment(),
            (Assignment{4, 1, 0, kA, {kC, 2, true}, {{kA, 1, true}, {kB, 1, true}}, {}}));
  EXPECT_FALSE(is_allowed(StepKind::kTransfer, kB));
  EXPECT_FALSE(is_allowed(StepKind::kRemoveReplica, kA));
  commit_step(StepKind::kFinishTransfer);
  EXPECT_FALSE(is_allowed(StepKind::kFinishTransfer));
  commit_step(StepKind::kRemoveReplica, kA);
  EXPECT_THAT(get_assignment().replicas, ElementsAre(Copy{kB, 1, true}));
}

TEST_F(PartitionStepTest, repair_retires_the_owner_until_the_new_replica_is_complete) {
  EXPECT_FALSE(is_allowed(StepKind::kRepair, kA, kC));
  commit_failure(kA);
  EXPECT_FALSE(is_allowed(StepKind::kRepair, kA, kB));
  commit_step(StepKind::kRepair, kA, kC);
  EXPECT_EQ(
      get_assignment(),
      (Assignment{3, 1, 3, kNoNode, {kB, 1, true}, {{kC, 3, false}}, {{{kA, 1, true}, 3, true}}}));
  EXPECT_FALSE(is_allowed(StepKind::kDeclareLoss));
  commit_step(StepKind::kMarkComplete, kC);
  EXPECT_THAT(get_assignment().retired_copies, IsEmpty());
}

TEST_F(PartitionStepTest, repair_with_every_holder_suspected_needs_a_confirmed_death) {
  commit_failure(kA);
  commit_failure(kB);
  EXPECT_FALSE(is_allowed(StepKind::kRepair, kA, kC));
  commit_failure(kA, MemberState::kDead);
  EXPECT_TRUE(is_allowed(StepKind::kRepair, kA, kC));
}

TEST_F(PartitionStepTest, repair_promotes_a_suspected_complete_copy_before_an_incomplete_one) {
  commit_step(StepKind::kAddReplica, kC);
  commit_failure(kA, MemberState::kDead);
  commit_failure(kB);
  commit_step(StepKind::kRepair, kA, kD);
  EXPECT_EQ(get_assignment().owner.holder, kB);
}

TEST_F(PartitionStepTest, repair_promotes_the_old_owner_and_retires_a_complete_third_copy) {
  open_transfer();
  commit_failure(kC);
  commit_step(StepKind::kRepair, kC, kD);
  EXPECT_EQ(get_assignment().owner.holder, kA);
  EXPECT_THAT(get_assignment().retired_copies, ElementsAre(RetiredCopy{{kC, 2, true}, 6, true},
                                                           RetiredCopy{{kB, 1, true}, 6, false}));
}

TEST_F(PartitionStepTest, third_copy_survives_the_failure_of_both_cards_of_a_transfer) {
  open_transfer();
  commit_failure(kA);
  commit_failure(kC);
  commit_step(StepKind::kRepair, kC, kD);
  EXPECT_EQ(get_assignment().owner.holder, kB);
  EXPECT_THAT(get_assignment().retired_copies, ElementsAre(RetiredCopy{{kC, 2, true}, 7, true},
                                                           RetiredCopy{{kA, 1, true}, 7, true}));
}

TEST_F(PartitionStepTest, promotion_needs_a_failed_holder_and_three_complete_copies) {
  commit_step(StepKind::kAddReplica, kC);
  commit_failure(kA);
  EXPECT_FALSE(is_allowed(StepKind::kPromote, kB, kD));
  commit_step(StepKind::kMarkComplete, kC);
  EXPECT_TRUE(is_allowed(StepKind::kPromote, kC, kD));
  EXPECT_FALSE(is_allowed(StepKind::kPromote, kC, kC));
  EXPECT_FALSE(is_allowed(StepKind::kPromote, kC, kA));
  EXPECT_FALSE(is_allowed(StepKind::kPromote, kD, kB));
  commit_failure(kC);
  EXPECT_FALSE(is_allowed(StepKind::kPromote, kC, kD));
}

TEST_F(PartitionStepTest, promotion_retires_both_cards_of_a_transfer) {
  open_transfer();
  EXPECT_FALSE(is_allowed(StepKind::kPromote, kB, kD));
  commit_failure(kA);
  commit_step(StepKind::kPromote, kB, kD);
  EXPECT_EQ(get_assignment().owner, (Copy{kB, 1, true}));
  EXPECT_THAT(get_assignment().replicas, ElementsAre(Copy{kD, 6, false}));
  EXPECT_THAT(get_assignment().retired_copies, ElementsAre(RetiredCopy{{kC, 2, true}, 6, true},
                                                           RetiredCopy{{kA, 1, true}, 6, true}));
}

TEST_F(PartitionStepTest, loss_after_a_rollback_counts_once_per_recovery) {
  commit_failure(kB);
  commit_step(StepKind::kRepair, kB);
  commit_failure(kA, MemberState::kDead);
  commit_step(StepKind::kRepair, kA, kC);
  commit_step(StepKind::kRollBack);
  EXPECT_EQ(get_state().get_lost_partition_count(), kAllPartitions.end);
  ClusterState restored_state;
  restored_state.apply_snapshot(get_state().serialize_snapshot());
  EXPECT_EQ(restored_state.get_assignment(0), get_assignment());

  commit_failure(kB, MemberState::kDead);
  commit_step(StepKind::kDeclareLoss);
  EXPECT_EQ(get_state().get_lost_partition_count(), kAllPartitions.end);

  commit_failure(kC, MemberState::kDead);
  commit_step(StepKind::kRepair, kC, kD);
  commit_step(StepKind::kDeclareLoss);
  EXPECT_EQ(get_state().get_lost_partition_count(), 2 * kAllPartitions.end);
}

TEST_F(PartitionStepTest, violated_precondition_never_reaches_the_log) {
  EXPECT_THROW(commit_step(StepKind::kTransfer, kC), std::logic_error);
  EXPECT_EQ(get_state().get_version(), 1);
}

}  // namespace
}  // namespace flowring::test

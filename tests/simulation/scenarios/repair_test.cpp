// Rule 9: which verdicts wait for the new replica after a repair.

#include "controller/placement/repair_steps.h"
#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class RepairTest : public Scenario {
 protected:
  /// The last packet finds the handshake's write acknowledged, and clears the dirty flag.
  void open_clean_connection() {
    open_connection();
    EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  }
};

TEST_F(RepairTest, surviving_owner_answers_a_steady_record_but_no_change_of_it) {
  open_clean_connection();
  cut_data(c_, a_);
  commit_repair(b_, c_);
  EXPECT_FALSE(stays_pending(submit_packet(kData)));
  EXPECT_TRUE(stays_pending(submit_packet(kFin)));
}

TEST_F(RepairTest, surviving_owner_does_not_answer_a_record_that_the_old_replica_lacks) {
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
  EXPECT_EQ(decide_packet(kSynAck), kAcceptEstablished);
  cut_data(a_, b_);
  cut_data(c_, a_);
  const auto handshake_ack = submit_packet(kData);
  commit_repair(b_, c_);
  EXPECT_TRUE(stays_pending(submit_packet(kData, kSecondIngress)));
  EXPECT_TRUE(stays_pending(handshake_ack));
}

TEST_F(RepairTest, successor_of_a_dead_owner_answers_a_steady_record) {
  open_clean_connection();
  cut_data(c_, b_);
  crash_and_repair(a_, c_);
  EXPECT_FALSE(stays_pending(submit_packet(kData)));
}

TEST_F(RepairTest, successor_of_a_dead_owner_admits_no_connection_alone) {
  EXPECT_NE(decide_packet(kLookup), kTimeout);  // A gets its lease.
  cut_data(b_, a_);
  cut_data(c_, b_);
  const auto syn = submit_packet(kSyn);
  ASSERT_EQ(count_records(b_), 1);
  crash_and_repair(a_, c_);
  EXPECT_TRUE(stays_pending(syn));
}

TEST_F(RepairTest, successor_awaits_a_backfill_in_transit_if_a_replica_is_retired_too) {
  open_clean_connection();
  add_complete_replica(d_);
  cut_data(b_, c_);
  commit_repair(a_, c_);
  environment_.run_for(2 * cluster_.config.settings.lease_duration);
  const auto first_data = submit_packet(kData);
  EXPECT_TRUE(stays_pending(submit_packet(kData, kSecondIngress)));
  EXPECT_TRUE(stays_pending(first_data));
}

// The ring prefers A for the new replica. A has crashed with the rack, but has another label.
TEST_F(RepairTest, only_complete_copy_outside_a_failing_domain_keeps_its_card_a_holder) {
  const auto transfer_to = [&](const ServiceProcess& card, const Process& removed_card) {
    commit_step(StepKind::kRemoveReplica, removed_card);
    add_complete_replica(card);
    commit_step(StepKind::kTransfer, card);
  };
  open_clean_connection();
  add_complete_replica(c_);
  transfer_to(d_, b_);
  commit_step(StepKind::kFinishTransfer, d_);
  transfer_to(e_, a_);
  commit_entry([&](EntryBuilder& builder) {
    for (const ServiceProcess* card : {&d_, &e_}) {
      Member member = *builder.get_members().find_member(card->node_id);
      member.failure_domain = "rack";
      builder.update_member(member);
    }
  });
  for (ServiceProcess* card : {&a_, &d_, &e_}) {
    card->crash_process(false);
  }
  commit_entry([&](EntryBuilder& builder) {
    const ClusterState& state = cluster_.get_state();
    set_suspected(builder, d_.node_id, true);
    TargetMap targets;
    targets.update_targets(builder.get_members(), state.get_tokens(), state.get_partition_count());
    add_repair_steps(state, targets, builder);
  });
  EXPECT_TRUE(holds_live_copy(get_assignment(), c_.node_id));
  resume_controller();
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(RepairTest, record_that_the_last_card_answered_awaits_its_next_replica) {
  open_clean_connection();
  commit_repair(a_, nullptr);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  cut_data(c_, b_);
  commit_entry([&](EntryBuilder& builder) {
    builder.add_step({StepKind::kRepair, get_range(), kNoNode, c_.node_id});
  });
  EXPECT_TRUE(stays_pending(submit_packet(kData)));
}

}  // namespace
}  // namespace flowring::simulation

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

/// The partition is (E; D, C) with an open transfer, and D and E share a failure domain.
class DomainRepairTest : public RepairTest {
 protected:
  void SetUp() override {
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
  }

  /// Suspects only `card`, and commits the controller's repairs.
  void fail_over(const Process& card) {
    commit_entry([&](EntryBuilder& builder) {
      const ClusterState& state = cluster_.get_state();
      set_suspected(builder, card.node_id, true);
      TargetMap targets;
      targets.update_targets(builder.get_members(), state.get_tokens(),
                             state.get_partition_count());
      add_repair_steps(state, targets, builder);
    });
  }

  /// An RST closes the record and loses its verdict. The rack crashes, and the failover of
  /// `first_card` precedes that of its other card.
  Verdict resend_reset_across_crash(const Process& first_card) {
    EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
    cut_data(e_, interface_);
    const auto reset = submit_packet({PacketKind::kTcpRst, false, kAckNumbers[0]});
    d_.crash_process(false);
    e_.crash_process(false);
    fail_over(first_card);
    resume_controller();
    return wait_for_verdict(reset);
  }
};

// The ring prefers A for the new replica. A has crashed with the rack, but has another label.
TEST_F(DomainRepairTest, only_complete_copy_outside_a_failing_domain_keeps_its_card_a_holder) {
  for (ServiceProcess* card : {&a_, &d_, &e_}) {
    card->crash_process(false);
  }
  fail_over(d_);
  EXPECT_TRUE(holds_live_copy(get_assignment(), c_.node_id));
  resume_controller();
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

// Seed 103001802. A merge would bring the record without the result of the RST.
TEST_F(DomainRepairTest, resent_reset_keeps_its_verdict_if_the_new_owner_fails_over_first) {
  EXPECT_EQ(resend_reset_across_crash(e_), kAcceptEstablished);
}

TEST_F(DomainRepairTest, resent_reset_keeps_its_verdict_if_the_old_owner_fails_over_first) {
  EXPECT_EQ(resend_reset_across_crash(d_), kAcceptEstablished);
}

TEST_F(DomainRepairTest, resent_reset_keeps_its_verdict_after_a_finished_transfer) {
  commit_step(StepKind::kFinishTransfer, e_);
  EXPECT_EQ(resend_reset_across_crash(e_), kAcceptEstablished);
}

TEST_F(DomainRepairTest, copy_on_another_host_of_the_domain_survives_instead_of_one_on_the_same) {
  commit_entry([&](EntryBuilder& builder) {
    Member third = *builder.get_members().find_member(c_.node_id);
    third.failure_domain = "rack";
    builder.update_member(third);
    Member source = *builder.get_members().find_member(d_.node_id);
    source.address.host = e_.address.host;
    builder.update_member(source);
  });
  fail_over(d_);
  EXPECT_EQ(get_assignment().owner.holder, c_.node_id);
}

// E is not suspected, so it goes on renewing its leases for other partitions.
TEST_F(DomainRepairTest, promoted_card_awaits_the_lease_of_an_owner_that_has_not_failed) {
  ASSERT_EQ(decide_packet(kData), kAcceptEstablished);
  withhold_log(e_);
  withhold_log(interface_);
  fail_over(d_);
  ASSERT_EQ(get_assignment().owner.holder, c_.node_id);
  const auto deletion = submit_packet(kDelete, kSecondIngress);
  EXPECT_FALSE(flow_.operations[deletion].verdict);
  EXPECT_EQ(wait_for_verdict(deletion), kAcceptEstablished);
  const auto data = submit_packet(kData);
  resume_controller();
  EXPECT_EQ(wait_for_verdict(data), kDropUnknown);
}

}  // namespace
}  // namespace flowring::simulation

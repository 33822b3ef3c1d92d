// Shows that the history check rejects each kind of wrong verdict.

#include "simulation/checks/linearizability.h"

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class LinearizabilityTest : public testing::Test {
 protected:
  Operation& add_operation(const Packet& packet, Verdict verdict, Duration start,
                           Duration duration = 1ms) {
    return flow_.operations.emplace_back(
        Operation{packet, 0, TimePoint(start), TimePoint(start + duration), verdict});
  }

  bool is_accepted() const {
    try {
      check_linearizability(flow_, {settings_.timeouts, settings_.max_hold, partition_, policy_});
      return true;
    } catch (const Violation&) {
      return false;
    }
  }

  const Settings settings_ = make_short_settings();
  Flow flow_;
  PartitionTimeline partition_;
  PolicyTimeline policy_;
};

TEST_F(LinearizabilityTest, record_disappears_only_after_a_declared_loss) {
  add_operation(kSyn, kAcceptNew, 10ms);
  add_operation(kLookup, kDropUnknown, 750ms);
  EXPECT_FALSE(is_accepted());
  partition_.losses.set_condition(true, TimePoint(100ms));
  EXPECT_TRUE(is_accepted());
}

TEST_F(LinearizabilityTest, packet_within_the_timeout_is_not_dropped_however_long_it_waits) {
  add_operation(kSyn, kAcceptNew, 10ms);
  Operation& lookup = add_operation(kLookup, kDropUnknown, 450ms, 400ms);
  EXPECT_FALSE(is_accepted());
  lookup.verdict = kRefused;
  EXPECT_TRUE(is_accepted());
  lookup.verdict = kDropUnknown;
  lookup.start_time += 20ms;
  EXPECT_TRUE(is_accepted());
}

TEST_F(LinearizabilityTest, rollback_undoes_no_write_with_a_verdict) {
  add_operation(kSyn, kAcceptNew, 10ms, 20ms);
  add_operation(kLookup, kDropUnknown, 200ms);
  partition_.single_copy.set_condition(true, TimePoint(20ms));
  partition_.rollbacks.set_condition(true, TimePoint(100ms));
  EXPECT_FALSE(is_accepted());
  flow_.operations[0].verdict = kTimeout;
  EXPECT_TRUE(is_accepted());
}

TEST_F(LinearizabilityTest, rollback_restores_no_state_from_before_the_last_complete_replica) {
  partition_.single_copy.set_condition(true, TimePoint(5ms));
  add_operation(kLookup, kDropUnknown, 10ms);
  partition_.single_copy.set_condition(false, TimePoint(20ms));
  add_operation(kSyn, kAcceptNew, 30ms);
  partition_.single_copy.set_condition(true, TimePoint(50ms));
  partition_.rollbacks.set_condition(true, TimePoint(100ms));
  EXPECT_TRUE(is_accepted());
  add_operation(kLookup, kDropUnknown, 200ms);
  EXPECT_FALSE(is_accepted());
}

TEST_F(LinearizabilityTest, rollback_loses_no_acknowledgement_that_both_copies_had) {
  add_operation(kSyn, kAcceptNew, 10ms);
  add_operation(kSynAck, kAcceptEstablished, 20ms);
  add_operation(kData, kAcceptEstablished, 30ms);
  add_operation({PacketKind::kData, true, kAckNumbers[2]}, kAcceptEstablished, 40ms);
  add_operation(kReset, kAcceptEstablished, 200ms);
  partition_.repairs.set_condition(true, TimePoint(50ms));
  partition_.single_copy.set_condition(true, TimePoint(50ms));
  partition_.rollbacks.set_condition(true, TimePoint(100ms));
  EXPECT_FALSE(is_accepted());
  flow_.operations[3].start_time += 20ms;
  flow_.operations[3].end_time += 20ms;
  EXPECT_TRUE(is_accepted());
}

TEST_F(LinearizabilityTest, record_outlives_its_timeout_only_after_a_repair) {
  add_operation(kSyn, kAcceptNew, 10ms);
  add_operation(kLookup, kAcceptEstablished, 770ms);
  EXPECT_FALSE(is_accepted());
  partition_.handoffs.set_condition(true, TimePoint(100ms));
  EXPECT_FALSE(is_accepted());
  partition_.repairs.set_condition(true, TimePoint(100ms));
  EXPECT_TRUE(is_accepted());
}

TEST_F(LinearizabilityTest, copy_prolongs_a_record_only_until_the_last_handoff) {
  add_operation(kSyn, kAcceptNew, 10ms);
  add_operation(kLookup, kAcceptEstablished, 770ms);
  flow_.transits = {{1, 2, TimePoint(100ms), TimePoint(700ms)}};
  partition_.owners[2].set_condition(true, TimePoint(700ms));
  EXPECT_FALSE(is_accepted());
  partition_.handoffs.set_condition(true, TimePoint(700ms));
  EXPECT_TRUE(is_accepted());
}

TEST_F(LinearizabilityTest, move_prolongs_a_record_only_by_its_transit_to_the_new_owner) {
  add_operation(kSyn, kAcceptNew, 10ms);
  add_operation(kLookup, kAcceptEstablished, 850ms);
  partition_.handoffs.set_condition(true, TimePoint(500ms));
  partition_.owners[3].set_condition(true, TimePoint(500ms));
  EXPECT_FALSE(is_accepted());
  flow_.transits = {{1, 2, TimePoint(100ms), TimePoint(300ms)}};  // Card 2 is never the owner.
  EXPECT_FALSE(is_accepted());
  flow_.transits = {{1, 3, TimePoint(100ms), TimePoint(150ms)},
                    {1, 3, TimePoint(200ms), TimePoint(250ms)}};  // Neither adds to the other.
  EXPECT_FALSE(is_accepted());
  flow_.transits[0].receiver = flow_.transits[1].sender = 2;
  EXPECT_TRUE(is_accepted());
  flow_.transits[1] = {2, 3, TimePoint(100ms), TimePoint(150ms)};  // An overlap counts once.
  EXPECT_FALSE(is_accepted());
}

TEST_F(LinearizabilityTest, repair_does_not_prolong_a_record_that_the_sweep_has_found_idle) {
  add_operation(kSyn, kAcceptNew, 10ms);
  add_operation(kLookup, kAcceptEstablished, 3100ms);
  partition_.handoffs.set_condition(true, TimePoint(3s));
  partition_.repairs.set_condition(true, TimePoint(3s));
  EXPECT_FALSE(is_accepted());
}

TEST_F(LinearizabilityTest, only_a_right_reset_shortens_the_timeout_after_a_repair) {
  add_operation(kSyn, kAcceptNew, 10ms);
  add_operation(kSynAck, kAcceptEstablished, 20ms);
  add_operation(kData, kAcceptEstablished, 30ms);
  partition_.repairs.set_condition(true, TimePoint(40ms));
  add_operation(kReset, kAcceptEstablished, 50ms);
  add_operation(kLookup, kDropUnknown, 800ms);
  EXPECT_TRUE(is_accepted());
  flow_.operations[3].packet.sequence += 1'000'000;
  EXPECT_FALSE(is_accepted());
}

TEST_F(LinearizabilityTest, no_attempt_may_follow_its_verdict) {
  add_operation(kSyn, kAcceptNew, 10ms).is_resent = true;
  add_operation(kDelete, kAcceptEstablished, 20ms);
  add_operation(kLookup, kAcceptEstablished, 30ms);
  EXPECT_FALSE(is_accepted());
  flow_.operations[0].is_resent_by_client = true;
  EXPECT_FALSE(is_accepted());
}

TEST_F(LinearizabilityTest, resent_packet_does_not_act_after_a_later_one_of_any_client) {
  add_operation(kSyn, kAcceptNew, 10ms);
  add_operation(kSynAck, kAcceptEstablished, 20ms);
  add_operation(kReset, kAcceptEstablished, 30ms, 20ms).is_resent = true;
  add_operation(kSyn, kAcceptNew, 31ms);
  EXPECT_TRUE(is_accepted());
  flow_.operations[2].verdict = kAcceptNew;  // That of an RST which aborts the new connection.
  EXPECT_FALSE(is_accepted());
  flow_.operations[3].ingress_id = Operation::kIngressesPerClient;
  EXPECT_FALSE(is_accepted());
}

TEST_F(LinearizabilityTest, resent_fin_counts_although_it_is_a_retransmission) {
  add_operation(kSyn, kAcceptNew, 10ms);
  add_operation(kSynAck, kAcceptEstablished, 20ms);
  add_operation(kFin, kAcceptEstablished, 30ms);
  add_operation(kFin, kAcceptEstablished, 40ms).is_resent = true;
  add_operation(kData, kAcceptEstablished, 50ms);
  Operation& syn = add_operation(kSyn, kAcceptNew, 60ms);
  EXPECT_TRUE(is_accepted());
  syn.verdict = kAcceptEstablished;
  EXPECT_FALSE(is_accepted());
}

TEST_F(LinearizabilityTest, timeout_may_have_an_effect_but_refusal_may_not) {
  add_operation(kSyn, kTimeout, 10ms);
  add_operation(kLookup, kAcceptEstablished, 20ms);
  EXPECT_TRUE(is_accepted());
  flow_.operations[0].verdict = make_verdict(Action::kRefused, Reason::kTableFull);
  EXPECT_FALSE(is_accepted());
}

TEST_F(LinearizabilityTest, timeout_has_no_effect_once_it_is_resolved) {
  add_operation(kSyn, kTimeout, 10ms);
  add_operation(kLookup, kDropUnknown, 2000ms);
  add_operation(kLookup, kAcceptEstablished, 2010ms);
  EXPECT_FALSE(is_accepted());
}

TEST_F(LinearizabilityTest, only_packets_of_different_ingresses_may_be_reordered) {
  add_operation(kSyn, kAcceptNew, 10ms, 10ms);
  add_operation(kSynAck, kDropUnknown, 12ms);
  EXPECT_FALSE(is_accepted());
  flow_.operations[1].ingress_id = 1;
  EXPECT_TRUE(is_accepted());
}

TEST_F(LinearizabilityTest, old_policy_applies_only_until_the_load_completes) {
  add_operation(kSyn, kAcceptNew, 10ms);
  add_operation(kSynAck, kAcceptEstablished, 30ms);
  policy_.denials.set_condition(true, TimePoint(15ms));
  EXPECT_TRUE(is_accepted());
  policy_.permissions.set_condition(false, TimePoint(20ms));
  EXPECT_FALSE(is_accepted());
}

TEST_F(LinearizabilityTest, later_policy_does_not_revive_a_denied_connection) {
  add_operation(kSyn, kAcceptNew, 10ms);
  Operation& reply = add_operation(kSynAck, kAcceptEstablished, 30ms);
  policy_.denials.set_condition(true, TimePoint(15ms));
  policy_.permissions.set_condition(false, TimePoint(16ms));
  policy_.permissions.set_condition(true, TimePoint(17ms));
  policy_.denials.set_condition(false, TimePoint(18ms));
  EXPECT_FALSE(is_accepted());
  reply.verdict = kDropUnknown;
  EXPECT_TRUE(is_accepted());
}

}  // namespace
}  // namespace flowring::simulation

// The last reachable card gives only the verdicts that survive its death.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

constexpr Packet kAdvancingData{PacketKind::kData, true, kAckNumbers[1]};

class LastCardTest : public Scenario {
 protected:
  LastCardTest() : Scenario(make_long_timeout_config()) {}

  void add_replica() {
    commit_entry([&](EntryBuilder& builder) {
      builder.add_step({StepKind::kRepair, get_range(), kNoNode, c_.node_id});
    });
  }

  /// Requires that B is suspected.
  void roll_back_to_suspected_card() {
    b_.pause_process();
    a_.crash_process(false);
    cluster_.start_member(a_.get_config().card_id);
    resume_controller();
    b_.resume_process();
    environment_.run_for(2s);
    ASSERT_GT(cluster_.get_state().get_lost_partition_count(), 0);
  }
};

TEST_F(LastCardTest, close_is_refused_and_the_returning_copy_contradicts_no_verdict) {
  open_connection();
  commit_repair(b_, nullptr);
  for (const Packet& packet : {kReset, kFin, Packet{PacketKind::kTcpFin, true}}) {
    EXPECT_EQ(decide_packet(packet), kRefused);
  }
  environment_.run_for(get_lifetime(&Timeouts::tcp_closed_ms) + 2s);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  roll_back_to_suspected_card();
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(LastCardTest, refused_close_succeeds_once_there_is_a_replica) {
  open_connection();
  commit_repair(b_, nullptr);
  ASSERT_EQ(decide_packet(kReset), kRefused);
  add_replica();
  EXPECT_EQ(decide_packet(kReset), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
}

TEST_F(LastCardTest, expired_record_gets_no_verdict_because_a_rollback_restarts_its_timer) {
  open_connection();
  commit_repair(b_, nullptr);
  environment_.run_for(kLongTimeout + 2s);
  EXPECT_EQ(decide_packet(kData), kRefused);
  roll_back_to_suspected_card();
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(LastCardTest, owner_repeats_the_verdict_of_a_saved_syn_and_advances_no_handshake) {
  ASSERT_EQ(decide_packet(kSyn), kAcceptNew);
  commit_repair(b_, nullptr);
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
  EXPECT_EQ(decide_packet(kSynAck), kRefused);
  add_replica();
  open_connection();
}

TEST_F(LastCardTest, replica_repeats_the_verdict_of_a_saved_syn_and_advances_no_handshake) {
  ASSERT_EQ(decide_packet(kSyn), kAcceptNew);
  commit_repair(a_, nullptr);
  EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
  EXPECT_EQ(decide_packet(kSynAck), kRefused);
}

// With a replica, the first two packets would be writes.
TEST_F(LastCardTest, packets_clear_marks_and_advance_acknowledgement_numbers) {
  open_connection();
  environment_.run_for(kLongTimeout / 2);  // The sweep marks the record as exact.
  commit_repair(b_, nullptr);
  EXPECT_EQ(decide_packet(kAdvancingData), kAcceptEstablished);
  EXPECT_EQ(decide_packet({PacketKind::kData, true, kAckNumbers[2]}), kAcceptEstablished);
  EXPECT_EQ(decide_packet({PacketKind::kTcpRst, false, kAckNumbers[1]}), kDropInvalid);
  environment_.run_for(kLongTimeout - 2s);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(LastCardTest, half_closed_connection_keeps_its_verdict) {
  open_connection();
  ASSERT_EQ(decide_packet(kFin), kAcceptEstablished);
  commit_repair(b_, nullptr);
  EXPECT_EQ(decide_packet(kAdvancingData), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(LastCardTest, connection_stays_saved_if_an_acknowledgement_number_was_in_flight) {
  open_connection();
  cut_data(a_, b_);
  const auto data = submit_packet(kAdvancingData);
  ASSERT_TRUE(stays_pending(data));
  commit_repair(b_, nullptr);
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(LastCardTest, connection_stays_saved_if_its_exact_age_was_in_flight) {
  open_connection();
  cut_data(a_, b_);
  environment_.run_for(kLongTimeout / 2);
  commit_repair(b_, nullptr);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

// The cards of a failed host can be suspected one after the other.
TEST_F(LastCardTest, connection_stays_saved_through_an_unfinished_repair) {
  open_connection();
  cut_data(a_, c_);
  commit_repair(b_, c_);
  const auto data = submit_packet(kAdvancingData);
  commit_repair(c_, nullptr);
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
}

TEST_F(LastCardTest, connection_stays_saved_through_a_merge) {
  open_connection();
  ASSERT_EQ(decide_packet(kData), kAcceptEstablished);  // Finds its record acknowledged.
  cut_data(b_, c_);
  commit_repair(a_, c_);
  commit_repair(b_, nullptr);
  network_.remove_all_cuts();
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(LastCardTest, merge_does_not_save_a_change_that_one_card_had) {
  open_connection();
  cut_data(a_, b_);
  ASSERT_EQ(decide_packet(kFin), kTimeout);
  cut_data(b_, c_);  // C merges only the copy of A.
  commit_repair(a_, c_);
  commit_repair(b_, nullptr);
  ASSERT_TRUE(environment_.run_until([&] { return has_complete_copy(c_); }, 100ms));
  EXPECT_EQ(decide_packet(kLookup), kRefused);
}

TEST_F(LastCardTest, close_that_was_in_flight_is_neither_confirmed_nor_read) {
  open_connection();
  cut_data(a_, b_);
  const auto fin = submit_packet(kFin);
  commit_repair(b_, nullptr);
  EXPECT_EQ(wait_for_verdict(fin), kTimeout);
  EXPECT_EQ(decide_packet(kData), kRefused);
  EXPECT_EQ(decide_packet(kLookup), kRefused);
}

TEST_F(LastCardTest, deletion_that_was_in_flight_makes_no_connection_unknown) {
  open_connection();
  cut_data(a_, b_);
  const auto deletion = submit_packet(kDelete);
  commit_repair(b_, nullptr);
  EXPECT_EQ(wait_for_verdict(deletion), kTimeout);
  EXPECT_EQ(decide_packet(kData), kRefused);
  roll_back_to_suspected_card();
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(LastCardTest, reopening_that_was_in_flight_saves_no_connection) {
  open_connection();
  decide_packet(kReset);
  cut_data(a_, b_);
  const auto syn = submit_packet(kSyn);
  commit_repair(b_, nullptr);
  EXPECT_EQ(wait_for_verdict(syn), kTimeout);
  EXPECT_EQ(decide_packet(kSyn), kRefused);
}

TEST_F(LastCardTest, packet_that_may_have_acted_on_the_suspected_owner_is_not_dropped) {
  EXPECT_EQ(decide_packet(kLookup), kDropUnknown);  // A gets its lease.
  cut_data(a_, b_);
  const auto syn = submit_packet(kSyn);
  const auto syn_ack = submit_packet(kSynAck);
  commit_repair(a_, nullptr);
  EXPECT_EQ(wait_for_verdict(syn), kTimeout);
  EXPECT_EQ(wait_for_verdict(syn_ack), kTimeout);
  EXPECT_EQ(decide_packet(kSynAck), kDropUnknown);  // It has no earlier attempt.

  network_.remove_all_cuts();
  b_.crash_process(false);
  cluster_.start_member(b_.get_config().card_id);
  resume_controller();
  ASSERT_TRUE(environment_.run_until(
      [&] { return cluster_.get_state().get_lost_partition_count() > 0; }, 500ms));
  environment_.run_for(100ms);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(LastCardTest, unfinished_repair_saves_no_connection) {
  cut_data(a_, b_);
  cut_data(a_, c_);
  const auto syn = submit_packet(kSyn);
  commit_repair(b_, c_);
  commit_repair(c_, nullptr);
  EXPECT_EQ(wait_for_verdict(syn), kTimeout);
  EXPECT_EQ(decide_packet(kSyn), kRefused);
}

TEST_F(LastCardTest, handshake_on_a_closed_record_is_refused) {
  open_connection();
  EXPECT_EQ(decide_packet({PacketKind::kTcpRst, true}), kAcceptEstablished);
  commit_repair(b_, nullptr);
  for (const Packet& packet : {kSyn, kSynAck, kData}) {
    EXPECT_EQ(decide_packet(packet), kRefused);
  }
}

// It would let the server's SYN-ACK restart the connection.
TEST_F(LastCardTest, syn_on_an_open_connection_is_refused) {
  open_connection();
  commit_repair(b_, nullptr);
  EXPECT_EQ(decide_packet(kSyn), kRefused);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(LastCardTest, syn_ack_that_would_restart_an_open_connection_is_refused) {
  open_connection();
  EXPECT_EQ(decide_packet(kSyn), kAcceptEstablished);
  commit_repair(b_, nullptr);
  EXPECT_EQ(decide_packet(kSynAck), kRefused);
}

}  // namespace
}  // namespace flowring::simulation

// The last reachable card completes the handshakes of saved connections. It cannot save a
// connection that reuses the tuple of one of its records.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class LastCardHandshakeTest : public Scenario {
 protected:
  LastCardHandshakeTest() : Scenario(make_long_timeout_config()) {}

  void check_handshake_completes() {
    EXPECT_EQ(decide_packet(kSyn), kAcceptNew);
    EXPECT_EQ(decide_packet(kSynAck), kAcceptEstablished);
    EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
    environment_.run_for(2 * cluster_.config.settings.timeouts.tcp_half_open_ms * 1ms);
    EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  }
};

TEST_F(LastCardHandshakeTest, owner_completes_the_handshake_of_a_saved_connection) {
  ASSERT_EQ(decide_packet(kSyn), kAcceptNew);
  commit_repair(b_, nullptr);
  check_handshake_completes();
  EXPECT_EQ(a_.get_card().get_statistics().gauges.at("unconfirmed_record_count"), 0);
}

TEST_F(LastCardHandshakeTest, replica_completes_the_handshake_of_a_saved_connection) {
  ASSERT_EQ(decide_packet(kSyn), kAcceptNew);
  commit_repair(a_, nullptr);
  check_handshake_completes();
}

TEST_F(LastCardHandshakeTest, connection_stays_saved_if_its_syn_ack_was_in_flight) {
  ASSERT_EQ(decide_packet(kSyn), kAcceptNew);
  cut_data(a_, b_);
  const auto syn_ack = submit_packet(kSynAck);
  commit_repair(b_, nullptr);
  EXPECT_EQ(wait_for_verdict(syn_ack), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(LastCardHandshakeTest, reopening_that_was_in_flight_saves_no_connection) {
  open_connection();
  decide_packet(kReset);
  cut_data(a_, b_);
  const auto syn = submit_packet(kSyn);
  commit_repair(b_, nullptr);
  EXPECT_EQ(wait_for_verdict(syn), kTimeout);
  EXPECT_EQ(get_action(decide_packet(kSynAck)), Action::kRefused);
}

// The cards of a failed host can be suspected one after the other.
TEST_F(LastCardHandshakeTest, connection_stays_saved_through_an_unfinished_repair) {
  ASSERT_EQ(decide_packet(kSyn), kAcceptNew);
  cut_data(a_, c_);
  commit_repair(b_, c_);
  commit_repair(c_, nullptr);
  check_handshake_completes();
}

TEST_F(LastCardHandshakeTest, unfinished_repair_saves_no_connection) {
  cut_data(a_, b_);
  cut_data(a_, c_);
  const auto syn = submit_packet(kSyn);
  commit_repair(b_, c_);
  commit_repair(c_, nullptr);
  EXPECT_EQ(wait_for_verdict(syn), kTimeout);
  EXPECT_EQ(get_action(decide_packet(kSynAck)), Action::kRefused);
}

TEST_F(LastCardHandshakeTest, syn_after_the_servers_reset_is_refused) {
  open_connection();
  EXPECT_EQ(decide_packet({PacketKind::kTcpRst, true}), kAcceptEstablished);
  commit_repair(b_, nullptr);
  EXPECT_EQ(get_action(decide_packet(kSyn)), Action::kRefused);
}

TEST_F(LastCardHandshakeTest, duplicate_syn_of_an_open_connection_keeps_its_verdict) {
  open_connection();
  commit_repair(b_, nullptr);
  EXPECT_EQ(decide_packet(kSyn), kAcceptEstablished);
  EXPECT_EQ(get_action(decide_packet(kSynAck)), Action::kRefused);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(LastCardHandshakeTest, syn_ack_that_would_restart_an_open_connection_is_refused) {
  open_connection();
  EXPECT_EQ(decide_packet(kSyn), kAcceptEstablished);
  commit_repair(b_, nullptr);
  EXPECT_EQ(get_action(decide_packet(kSynAck)), Action::kRefused);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

}  // namespace
}  // namespace flowring::simulation

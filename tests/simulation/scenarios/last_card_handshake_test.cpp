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

// The OpeningLog has 16,384 classes of keys.
TEST_F(LastCardHandshakeTest, connection_stays_saved_if_another_key_of_its_class_was_in_flight) {
  const auto get_hash = [&](const Flow& flow) {
    return simulation_.clients.visit_request(
        flow, [](const auto& request) { return request.id.get_hash(); });
  };
  const auto shares_class_and_owner = [&](const Flow& flow) {
    const ClusterState& state = cluster_.get_state();
    const FlowHash hash = get_hash(flow);
    return (hash ^ get_hash(flow_)) % 16384 == 0 &&
           state.get_assignment(get_partition(hash, state.get_partition_count())).owner.holder ==
               a_.node_id;
  };
  Flow other{.index = 1};
  for (std::uint32_t count = 0; !shares_class_and_owner(other); ++count) {
    ASSERT_LT(count, 1U << 18U);
    other = {(count & 1U) != 0 ? FlowType::kTcp : FlowType::kUdp, (count & 2U) != 0,
             static_cast<std::uint16_t>(count / 4), 1};
  }
  ASSERT_EQ(decide_packet(kSyn), kAcceptNew);
  cut_data(a_, b_);
  simulation_.clients.submit_packet(simulation_.clients.add_flow(other),
                                    other.type == FlowType::kTcp ? kSyn : kData, kSecondIngress);
  environment_.run_for(2ms);
  const auto syn_ack = submit_packet(kSynAck);
  commit_repair(b_, nullptr);
  wait_for_verdict(syn_ack);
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

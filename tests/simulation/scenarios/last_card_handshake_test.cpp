// The last reachable card cannot save a connection that reuses the tuple of one of its records.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

using LastCardHandshakeTest = Scenario;

TEST_F(LastCardHandshakeTest, syn_after_the_servers_reset_is_refused) {
  open_connection();
  EXPECT_EQ(decide_packet({PacketKind::kTcpRst, true}), kAcceptEstablished);
  commit_repair(b_, nullptr);
  EXPECT_EQ(get_action(decide_packet(kSyn)), Action::kRefused);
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

// Rule 14: a refusal has no effect, so it depends on no write.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class RefusalTest : public Scenario {
 protected:
  static ClusterConfig make_small_quota_config() {
    ClusterConfig config = make_long_timeout_config();
    config.record_limits = {2000};
    config.settings.unconfirmed_quota_percent = 1;
    return config;
  }

  RefusalTest() : Scenario(make_small_quota_config()) {
    simulation_.expectations.allows_full_table = true;
  }

  /// Opens half-open connections until the owner refuses one. Returns false if it does not.
  bool exhaust_quota() {
    for (int count = 0; count < 50; ++count) {
      Flow& flow = add_flow_to_partition();
      simulation_.clients.submit_packet(flow, kSyn, kSecondIngress);
      simulation_.wait_for_results();
      if (get_action(flow.operations[0].verdict.value()) == Action::kRefused) {
        return true;
      }
    }
    return false;
  }
};

// Seed 86000906. The repair would discard a waiting refusal, and the second attempt of the SYN
// would time out, because it changes the record that its next write found.
TEST_F(RefusalTest, refusal_on_a_dirty_record_does_not_wait_for_a_dead_replica) {
  open_connection();
  ASSERT_TRUE(exhaust_quota());
  b_.crash_process(false);
  const auto reset = submit_packet({PacketKind::kTcpRst, false, kAckNumbers[0]});
  const auto syn = submit_packet(kSyn);
  const auto deletion = submit_packet(kDelete);
  commit_repair(b_, c_);
  EXPECT_EQ(get_action(wait_for_verdict(syn)), Action::kRefused);
  EXPECT_EQ(wait_for_verdict(reset), kAcceptEstablished);
  EXPECT_EQ(wait_for_verdict(deletion), kAcceptEstablished);
}

}  // namespace
}  // namespace flowring::simulation

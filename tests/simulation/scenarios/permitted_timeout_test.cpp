// The checker permits only the timeouts that promise 1 lists.

#include "simulation/checks/permitted_timeout.h"

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class PermittedTimeoutTest : public Scenario {
 protected:
  /// Judges a made-up history in which a segment that was pending all along times out, and is
  /// followed by `later_operations`.
  bool is_permitted(const std::vector<Operation>& later_operations,
                    const Periods& policy_loads = {}) const {
    const TimePoint now = environment_.get_time();
    Flow flow{.index = flow_.index};
    flow.operations = {{.packet = kData,
                        .start_time = {},
                        .end_time = now,
                        .verdict = kTimeout,
                        .is_resent = true,
                        .resend_time = now}};
    flow.operations.insert(flow.operations.end(), later_operations.begin(), later_operations.end());
    return is_permitted_timeout(flow, flow.operations.front(), simulation_.clients.refusal_monitor,
                                policy_loads, cluster_.config.settings.max_hold);
  }

  /// The last reachable card refuses a new connection, and each packet of a closed one.
  void refuse_packet(const Packet& packet) {
    open_connection();
    ASSERT_EQ(decide_packet(kReset), kAcceptEstablished);
    commit_repair(b_, nullptr);
    ASSERT_EQ(decide_packet(packet), kRefused);
  }

  const Operation next_write_{kFin, kFirstIngress, {}};
  const Operation concurrent_write_{kDelete, kSecondIngress, {}};
};

TEST_F(PermittedTimeoutTest, own_refusal_counts_only_before_a_next_write) {
  refuse_packet(kData);
  EXPECT_TRUE(is_permitted({next_write_}));
  EXPECT_FALSE(is_permitted({concurrent_write_}));
}

TEST_F(PermittedTimeoutTest, refusal_of_another_packet_needs_a_concurrent_write) {
  refuse_packet(kSyn);
  EXPECT_FALSE(is_permitted({next_write_}));
  EXPECT_TRUE(is_permitted({concurrent_write_, next_write_}));
}

TEST_F(PermittedTimeoutTest, policy_load_counts_only_before_a_next_write) {
  Periods policy_loads;
  policy_loads.set_condition(true, environment_.get_time());
  EXPECT_TRUE(is_permitted({next_write_}, policy_loads));
  EXPECT_FALSE(is_permitted({concurrent_write_}, policy_loads));
  EXPECT_FALSE(is_permitted({concurrent_write_, next_write_}));
}

TEST_F(PermittedTimeoutTest, reset_counts_only_from_another_ingress_and_if_the_record_may_be_gone) {
  const Operation reset{kReset, kSecondIngress, {}};
  EXPECT_TRUE(is_permitted({reset, concurrent_write_}));
  EXPECT_FALSE(is_permitted({reset, next_write_}));
  EXPECT_FALSE(is_permitted({{kReset, kFirstIngress, {}}, concurrent_write_}));
}

}  // namespace
}  // namespace flowring::simulation

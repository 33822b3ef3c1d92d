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
                    const Periods& policy_loads = {}, const Periods& policy_denials = {}) const {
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
                                policy_loads, policy_denials, cluster_.config.settings.max_hold);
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
  const Operation reset_{{PacketKind::kTcpRst, true}, kSecondIngress, TimePoint{} + 2ms};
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
  EXPECT_TRUE(is_permitted({reset_, concurrent_write_}));
  EXPECT_FALSE(is_permitted({reset_, next_write_}));
  EXPECT_FALSE(is_permitted({{reset_.packet, kFirstIngress, {}}, concurrent_write_}));
}

TEST_F(PermittedTimeoutTest, reset_does_not_count_if_it_has_the_direction_of_the_segment) {
  EXPECT_FALSE(is_permitted({{kReset, kSecondIngress, {}}, concurrent_write_}));
}

TEST_F(PermittedTimeoutTest, reset_does_not_count_if_it_found_a_later_number) {
  Operation later{{PacketKind::kData, false, kAckNumbers[2]},
                  kSecondIngress,
                  {},
                  TimePoint{} + 1ms,
                  kAcceptEstablished};
  const Operation deletion{kDelete, kSecondIngress, TimePoint{} + 4ms};
  Operation reset = reset_;
  reset.end_time = TimePoint{} + 3ms;
  EXPECT_FALSE(is_permitted({later, reset, deletion}));
  later.packet.sequence = kAckNumbers[1];  // A failover may lose this advance.
  EXPECT_TRUE(is_permitted({later, reset, deletion}));
}

TEST_F(PermittedTimeoutTest, reset_does_not_count_while_the_connection_keeps_its_record) {
  const auto make_operation = [](const Packet& packet, Verdict verdict, Duration end = 3ms) {
    return Operation{packet, kSecondIngress, {}, TimePoint{} + end, verdict};
  };
  const Operation ignored_syn = make_operation(kSyn, kAcceptEstablished);
  const Operation syn_ack = make_operation(kSynAck, kAcceptEstablished);
  EXPECT_FALSE(is_permitted({ignored_syn, reset_}));
  EXPECT_FALSE(is_permitted({syn_ack, reset_}));
  EXPECT_FALSE(is_permitted({make_operation(kSyn, kAcceptNew, 1ms), reset_}));
  EXPECT_TRUE(is_permitted({make_operation(kSyn, kAcceptNew), reset_}));
  EXPECT_TRUE(is_permitted({ignored_syn, syn_ack, reset_}));
}

TEST_F(PermittedTimeoutTest, reset_counts_with_a_policy_load_only_if_that_denies_the_flow) {
  environment_.run_for(3ms);
  Periods periods;
  periods.set_condition(true, environment_.get_time());
  EXPECT_FALSE(is_permitted({reset_}, periods));
  EXPECT_FALSE(is_permitted({reset_}, {}, periods));
  EXPECT_TRUE(is_permitted({reset_}, periods, periods));
}

}  // namespace
}  // namespace flowring::simulation

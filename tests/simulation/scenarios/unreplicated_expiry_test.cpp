// An established connection is due to expire, and its owner cannot write to the replica.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class UnreplicatedExpiryTest : public Scenario {
 protected:
  UnreplicatedExpiryTest() { open_connection(); }

  const Duration lifetime_ = get_lifetime(&Timeouts::tcp_established_ms);
};

TEST_F(UnreplicatedExpiryTest, rule_9_retired_copy_does_not_expire_a_used_record) {
  cut_data(a_, b_);
  cut_data(c_, b_);
  environment_.run_for(lifetime_ + 900ms);
  // The owner expires only a record whose exact age the replica has acknowledged.
  ASSERT_EQ(count_records(a_), 1);
  commit_repair(a_, c_);
  const auto data = submit_packet(kData);
  environment_.run_for(2 * cluster_.config.settings.lease_duration);
  b_.crash_process(false);
  commit_repair(b_, d_);
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(UnreplicatedExpiryTest, delayed_expiry_empties_both_copies_of_an_established_connection) {
  environment_.run_for(lifetime_ - 20ms);  // The replica receives the exact age.
  const auto cut = cut_data(a_, b_);
  EXPECT_TRUE(environment_.run_until([&] { return count_records(a_) == 0; }, 5s));
  EXPECT_EQ(count_records(b_), 1);
  network_.remove_cut(cut);
  EXPECT_TRUE(environment_.run_until([&] { return find_leak(cluster_).empty(); }, 10ms));
}

}  // namespace
}  // namespace flowring::simulation

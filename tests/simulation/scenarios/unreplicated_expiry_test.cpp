// An owner expires an established connection, and its replica does not receive the deletion.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class UnreplicatedExpiryTest : public Scenario {
 protected:
  UnreplicatedExpiryTest() {
    open_connection();
    // The owner expires only a record whose exact age the replica has acknowledged.
    environment_.run_for(cluster_.config.settings.timeouts.tcp_established_ms * 1ms - 20ms);
  }

  bool wait_for_expiry() {
    return environment_.run_until([&] { return count_records(a_) == 0; }, 5s);
  }
};

TEST_F(UnreplicatedExpiryTest, rule_9_used_record_overrides_an_unreplicated_expiry) {
  cut_data(a_, b_);
  cut_data(c_, b_);
  withhold_log(a_);
  commit_repair(a_, c_);
  const auto data = submit_packet(kData);
  EXPECT_TRUE(stays_pending(data));
  ASSERT_TRUE(wait_for_expiry());
  b_.crash_process(false);
  commit_repair(b_, d_);
  cluster_.injector.send_log(a_);
  EXPECT_EQ(wait_for_verdict(data), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(UnreplicatedExpiryTest, delayed_expiry_empties_both_copies_of_an_established_connection) {
  const auto cut = cut_data(a_, b_);
  EXPECT_TRUE(wait_for_expiry());
  EXPECT_EQ(count_records(b_), 1);
  network_.remove_cut(cut);
  EXPECT_TRUE(environment_.run_until([&] { return find_leak(cluster_).empty(); }, 10ms));
}

}  // namespace
}  // namespace flowring::simulation

// A change that timed out can act later. See journal/limits-after-two-failures.md.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

class UnrecordedChangeTest : public Scenario {
 protected:
  /// Only A has the deletion. B takes over, and its repair does not reach C until `repair_cut_`
  /// ends.
  UnrecordedChangeTest() : Scenario(make_long_timeout_config()) {
    open_connection();
    decide_packet(kData);
    cut_data(a_, b_);
    repair_cut_ = cut_data(c_, b_);
    EXPECT_EQ(decide_packet(kDelete), kTimeout);
    commit_repair(a_, c_);
    environment_.run_for(3 * cluster_.config.settings.max_hold);
    EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
  }

  Network::CutId repair_cut_;
};

TEST_F(UnrecordedChangeTest, deletion_that_timed_out_can_act_if_the_successor_dies_in_its_repair) {
  crash_and_repair(b_, d_);
  EXPECT_EQ(decide_packet(kData), kDropUnknown);
  open_connection();
}

TEST_F(UnrecordedChangeTest, deletion_that_timed_out_does_not_act_after_the_repair) {
  network_.remove_cut(repair_cut_);
  ASSERT_TRUE(environment_.run_until([&] { return has_complete_copy(c_); }, 50ms));
  crash_and_repair(b_, d_);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

TEST_F(UnrecordedChangeTest, deletion_that_timed_out_does_not_act_after_a_later_change) {
  const auto fin = submit_packet(kFin);
  ASSERT_EQ(count_records(c_), 1);
  ASSERT_FALSE(has_complete_copy(c_));
  crash_and_repair(b_, d_);
  EXPECT_EQ(wait_for_verdict(fin), kAcceptEstablished);
  EXPECT_EQ(decide_packet(kData), kAcceptEstablished);
}

}  // namespace
}  // namespace flowring::simulation

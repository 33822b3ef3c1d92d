// Changes that a second fault could make a partition forget, or apply late.

#include "simulation/scenarios/scenario.h"
#include "support/known_issue.h"

namespace flowring::simulation {
namespace {

class UnrecordedChangeTest : public Scenario {
 protected:
  UnrecordedChangeTest() : Scenario(make_long_timeout_config()) { open_connection(); }
};

TEST_F(UnrecordedChangeTest, deletion_that_timed_out_does_not_act_after_a_later_packet) {
  decide_packet(kData);
  cut_data(a_, b_);
  cut_data(c_, b_);
  ASSERT_EQ(decide_packet(kDelete), kTimeout);
  commit_repair(a_, c_);
  environment_.run_for(3 * cluster_.config.settings.max_hold);
  ASSERT_EQ(decide_packet(kData), kAcceptEstablished);
  crash_and_repair(b_, d_);
  const Verdict verdict = decide_packet(kData);
  EXPECT_KNOWN_ISSUE(EXPECT_EQ(verdict, kAcceptEstablished));
}

}  // namespace
}  // namespace flowring::simulation

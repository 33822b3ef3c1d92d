// Known issues: changes that need a second fault to be forgotten, or to act late.

#include "simulation/scenarios/scenario.h"
#include "support/known_issue.h"

namespace flowring::simulation {
namespace {

using UnrecordedChangeTest = Scenario;

TEST_F(UnrecordedChangeTest, reset_that_the_last_card_accepts_closes_the_connection) {
  open_connection();
  commit_repair(b_, nullptr);
  ASSERT_EQ(decide_packet(kReset), kAcceptEstablished);
  resume_controller();
  simulation_.wait_until_recovered();
  const Verdict verdict = decide_packet(kSyn);
  EXPECT_KNOWN_ISSUE(EXPECT_EQ(verdict, kAcceptNew));
}

}  // namespace
}  // namespace flowring::simulation

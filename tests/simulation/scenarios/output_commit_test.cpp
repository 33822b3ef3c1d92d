// Rule 5: which writes a verdict waits for.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

using OutputCommitTest = Scenario;

TEST_F(OutputCommitTest, verdict_waits_only_for_the_writes_of_its_own_record) {
  Flow* other_flow = &simulation_.clients.add_flow({});
  while (other_flow->partition != flow_.partition) {
    other_flow = &simulation_.clients.add_flow({});
  }
  open_connection();
  const auto cut = cut_data(a_, b_);
  simulation_.clients.submit_packet(*other_flow, kSyn, kFirstIngress);
  EXPECT_FALSE(stays_pending(submit_packet(kData)));
  submit_packet(kFin);
  EXPECT_TRUE(stays_pending(submit_packet(kLookup)));
  network_.remove_cut(cut);
}

}  // namespace
}  // namespace flowring::simulation

// Requests of one duty cycle whose lookups precede each other's writes.

#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

using RequestGroupTest = Scenario;

TEST_F(RequestGroupTest, new_connections_that_find_the_same_empty_slot_get_their_own_records) {
  constexpr int kBurstCount = 20;
  constexpr int kBurstSize = 40;  // More than one group.
  open_connection();
  for (int burst_index = 0; burst_index < kBurstCount; ++burst_index) {
    decide_packet(kData);  // Renews the lease, so that no request is held.
    for (int count = 0; count < kBurstSize;) {
      if (Flow& flow = simulation_.clients.add_flow({}); flow.partition == flow_.partition) {
        simulation_.clients.submit_packet(flow, kSyn, kFirstIngress);
        ++count;
      }
    }
    environment_.run_for(2ms);
  }
  EXPECT_EQ(count_records(a_), 1U + kBurstCount * kBurstSize);
}

}  // namespace
}  // namespace flowring::simulation

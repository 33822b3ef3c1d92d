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

TEST_F(RequestGroupTest, deletion_finds_the_record_that_another_one_has_displaced) {
  constexpr int kFlowCount = 200;
  constexpr int kBurstSize = 20;
  open_connection();
  for (int count = 0; count < kFlowCount; ++count) {
    if (count % kBurstSize == 0) {
      decide_packet(kData);
    }
    Flow& flow = add_flow_to_partition();
    simulation_.clients.submit_packet(flow, kSyn, kFirstIngress);
    if (count % 2 == 1) {
      simulation_.clients.submit_packet(flow, kDelete, kFirstIngress);
    }
  }
  decide_packet(kData);
  environment_.run_for(10ms);
  EXPECT_EQ(count_records(a_), 1U + kFlowCount / 2);
}

}  // namespace
}  // namespace flowring::simulation

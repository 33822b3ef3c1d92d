// See journal/bugs/admission/flood-delays-writes-of-saved-connections.md.

#include "simulation/scenarios/loaded_scenario.h"

namespace flowring::simulation {
namespace {

using FloodIssueTest = LoadedScenario;

TEST_F(FloodIssueTest, flood_that_congests_the_links_fails_no_write_of_a_saved_connection) {
  ClusterConfig config = LoadedCluster::make_config(3);
  config.network.host_bytes_per_second = 5e5;
  config.record_limits = {100'000'000};
  loaded_.emplace(environment_, config, 300);
  // One packet in 150 opens a connection, which stays unreplied.
  loaded_->set_packet_rate(15'000);
  environment_.run_for(10s);
  ASSERT_EQ(take_report().failed_connection_count, 0);
  loaded_->start_flood(30'000);
  environment_.run_for(4s);
  const LoadReport report = take_report();
  EXPECT_EQ(report.failed_saved_packet_count, 0);
  EXPECT_THAT(get_suspected_ids(), testing::IsEmpty());
}

TEST_F(FloodIssueTest, flood_on_closed_records_fails_no_write_of_a_saved_connection) {
  constexpr std::uint32_t kTupleCount = 15'000;
  ClusterConfig config = LoadedCluster::make_config(3);
  config.network.host_bytes_per_second = 5e5;
  config.record_limits = {100'000'000};
  loaded_.emplace(environment_, config, 300);
  loaded_->set_packet_rate(15'000);
  environment_.run_for(10s);
  loaded_->start_reset_flood(3000, kTupleCount);  // Creates the records without congestion.
  environment_.run_for(6s);
  ASSERT_EQ(take_report().failed_saved_packet_count, 0);
  loaded_->start_reset_flood(20'000, kTupleCount);
  environment_.run_for(4s);
  EXPECT_EQ(take_report().failed_saved_packet_count, 0);
  EXPECT_THAT(get_suspected_ids(), testing::IsEmpty());
}

}  // namespace
}  // namespace flowring::simulation

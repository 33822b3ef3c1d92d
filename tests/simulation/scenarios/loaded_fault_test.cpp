// Single and slow faults at 70% of the peak rate, under the settings that `up` chooses.

#include <gmock/gmock.h>

#include "simulation/loaded_cluster.h"

namespace flowring::simulation {
namespace {

class LoadedTest : public testing::Test {
 protected:
  explicit LoadedTest(const ClusterConfig& config = LoadedCluster::make_config(1))
      : loaded_(environment_, config) {}

  /// FLOWRING_TRACE in the environment prints the faults and the controller's events.
  Environment environment_{1, std::getenv("FLOWRING_TRACE") != nullptr ? 1 : 0};
  LoadedCluster loaded_;
  Cluster& cluster_ = loaded_.cluster;
};

TEST_F(LoadedTest, cpu_costs_limit_the_peak_rate) {
  const double lookup_limit =
      cluster_.config.service_card_count / to_seconds(cluster_.config.cpu_costs.lookup);
  const double peak_rate = loaded_.measure_peak_rate();
  EXPECT_LT(peak_rate, lookup_limit);
  EXPECT_GT(peak_rate, 0.7 * lookup_limit);
  loaded_.set_packet_rate(0.7 * peak_rate);
  environment_.run_for(200ms);
  EXPECT_LT(loaded_.take_report().max_saved_delay, 3ms);
}

TEST(LoadedNetworkTest, bandwidth_limits_the_peak_rate) {
  const auto measure_peak_rate = [](double bytes_per_second) {
    Environment environment(1);
    ClusterConfig config = LoadedCluster::make_config(6);
    config.network.host_bytes_per_second = bytes_per_second;
    return LoadedCluster(environment, config).measure_peak_rate();
  };
  EXPECT_GT(measure_peak_rate(2e6) / measure_peak_rate(1e6), 1.6);
}

}  // namespace
}  // namespace flowring::simulation

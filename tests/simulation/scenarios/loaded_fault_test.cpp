// Single faults at 70% of the peak rate, under the settings that `up` chooses.

#include "controller/placement/assignment_summary.h"
#include "simulation/scenarios/loaded_scenario.h"

namespace flowring::simulation {
namespace {

bool has_two_copies(const ClusterState& state) {
  return count_degraded_partitions(state.get_assignments(), state.get_member_table()) == 0;
}

using LoadModelTest = LoadedScenario;

TEST_F(LoadModelTest, cpu_costs_limit_the_peak_rate) {
  const ClusterConfig& config = start_load(LoadedCluster::make_config(1)).config;
  const double lookup_limit = config.service_card_count / to_seconds(config.cpu_costs.lookup);
  EXPECT_LT(peak_rate_, lookup_limit);
  EXPECT_GT(peak_rate_, 0.7 * lookup_limit);
  environment_.run_for(200ms);
  check_saved_packets(3ms);
}

TEST_F(LoadModelTest, bandwidth_limits_the_peak_rate) {
  const auto measure_peak_rate = [](double bytes_per_second) {
    Environment environment(1);
    ClusterConfig config = LoadedCluster::make_config(6);
    config.network.host_bytes_per_second = bytes_per_second;
    return LoadedCluster(environment, config).measure_peak_rate();
  };
  EXPECT_GT(measure_peak_rate(2e6) / measure_peak_rate(1e6), 1.6);
}

/// The parameter is the card that fails.
class LoadedCardFaultTest : public LoadedScenario, public testing::WithParamInterface<CardId> {
 protected:
  void check_failover(Duration max_delay) {
    environment_.run_for(100ms);
    EXPECT_TRUE(
        environment_.run_until([&] { return has_two_copies(cluster_.get_state()); }, 1900ms));
    EXPECT_EQ(check_saved_packets(max_delay).failed_connection_count, 0);
  }

  void check_return() {
    loaded_->wait_until_recovered();
    EXPECT_EQ(check_saved_packets(50ms).failed_connection_count, 0);
    EXPECT_THAT(get_suspected_ids(), testing::IsSubsetOf({GetParam()}));
  }

  Cluster& cluster_ = start_load(LoadedCluster::make_config(1));
  Process& card_ = cluster_.get_member(GetParam());
};

TEST_P(LoadedCardFaultTest, crash_delays_saved_packets_by_at_most_25_ms) {
  card_.crash_process(true);
  check_failover(25ms);
  cluster_.start_member(GetParam());
  check_return();
}

TEST_P(LoadedCardFaultTest, pause_delays_saved_packets_by_at_most_50_ms) {
  card_.pause_process();
  check_failover(50ms);
  card_.resume_process();
  check_return();
}

TEST_P(LoadedCardFaultTest, isolation_delays_saved_packets_by_at_most_50_ms) {
  cluster_.network.add_cut([&](const Process& sender, const Process& receiver, Channel) {
    return &sender == &card_ || &receiver == &card_;
  });
  check_failover(50ms);
  cluster_.network.remove_all_cuts();
  check_return();
}

INSTANTIATE_TEST_SUITE_P(Roles, LoadedCardFaultTest,
                         testing::Values(kFirstServiceCardId, kFirstInterfaceCardId));

class LoadedHostFaultTest : public LoadedScenario {
 protected:
  void check_failover() {
    environment_.run_for(2s);
    EXPECT_TRUE(has_two_copies(cluster_.get_state()));
    check_saved_packets(1s, card_.address.host);
    check_suspected_host(card_.address.host);
  }

  Cluster& cluster_ = start_load(LoadedCluster::make_config(6));
  Process& card_ = cluster_.get_member(2);
};

TEST_F(LoadedHostFaultTest, pause_of_a_remote_card_fails_no_saved_packet) {
  card_.pause_process();
  check_failover();
}

TEST_F(LoadedHostFaultTest, isolation_of_a_host_fails_no_saved_packet_of_the_others) {
  cluster_.network.add_cut([&](const Process& sender, const Process& receiver, Channel) {
    return (&sender.host == &card_.host) != (&receiver.host == &card_.host);
  });
  check_failover();
}

}  // namespace
}  // namespace flowring::simulation

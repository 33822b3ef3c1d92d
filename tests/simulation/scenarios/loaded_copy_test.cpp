// Planned moves and repairs at 70% of the peak rate, with as many records per card as the chassis.

#include "controller/placement/assignment_summary.h"
#include "simulation/scenarios/loaded_scenario.h"

namespace flowring::simulation {
namespace {

class LoadedCopyTest : public LoadedScenario {
 protected:
  void start_dense_load(double load_fraction = 0.7) {
    constexpr std::uint32_t kConnectionsPerCard = 150'000'000 / 48 / LoadedCluster::kScale;
    ClusterConfig config = LoadedCluster::make_config(1);
    config.partition_count = 65536 * config.service_card_count / 48;
    config.cpu_costs.record_scale = LoadedCluster::kScale;
    config.record_limits = {100'000'000};  // The controller compares it with the scaled counts.
    start_load(config, load_fraction, kConnectionsPerCard * config.service_card_count);
  }

  /// Returns the duration of `command`.
  Duration run_rebalance(const AdminCommand& command) {
    const TimePoint start_time = environment_.get_time();
    std::optional<AdminResult> result;
    loaded_->cluster.submit_command(command, [&](const AdminResult& value) { result = value; });
    EXPECT_TRUE(environment_.run_until([&] { return result.has_value(); }, 60s));
    const Duration duration = environment_.get_time() - start_time;
    fmt::print("rebalance={} ms, max_pause={} us, ", duration / 1ms, find_max_pause() / 1us);
    return duration;
  }

  void check_rebalance(const AdminCommand& command) {
    EXPECT_LE(run_rebalance(command), 5s);
    EXPECT_LE(find_max_pause(), 5ms);
    EXPECT_EQ(check_saved_packets(50ms).failed_connection_count, 0);
    EXPECT_THAT(get_suspected_ids(), testing::IsEmpty());
  }

  /// Returns the time until each partition has two copies again.
  Duration crash_and_repair() {
    const TimePoint start_time = environment_.get_time();
    const ClusterState& state = loaded_->cluster.get_state();
    loaded_->cluster.get_member(kFirstServiceCardId).crash_process(true);
    do {
      environment_.run_for(50ms);
    } while (count_degraded_partitions(state.get_assignments(), state.get_member_table()) != 0 &&
             environment_.get_time() < start_time + 20s);
    fmt::print("repair={} ms, ", (environment_.get_time() - start_time) / 1ms);
    return environment_.get_time() - start_time;
  }

  Duration find_max_pause() const {
    std::uint64_t pause_us = 0;
    for (const ServiceProcess* card : loaded_->cluster.get_service_processes()) {
      pause_us = std::max(pause_us, get_statistics(*card).gauges.at("max_transfer_pause_us"));
    }
    return std::chrono::microseconds(pause_us);
  }

  static CardStatistics get_statistics(const ServiceProcess& card) {
    return card.get_card().get_statistics();
  }
};

TEST_F(LoadedCopyTest, addition_takes_at_most_5_s_and_delays_packets_by_at_most_50_ms) {
  start_dense_load();
  Cluster& cluster = loaded_->cluster;
  const CardId card_id = cluster.add_member(MemberRole::kServiceCard).get_config().card_id;
  check_rebalance(WaitUntilBalancedCommand{{card_id}});
  EXPECT_GT(get_statistics(*cluster.get_service_processes().back()).owned_record_count, 25'000);
}

TEST_F(LoadedCopyTest, removal_takes_at_most_5_s_and_delays_packets_by_at_most_50_ms) {
  start_dense_load();
  check_rebalance(RemoveCardsCommand{{kFirstServiceCardId}, ""});
  EXPECT_EQ(get_statistics(*loaded_->cluster.get_service_processes()[0]).owned_record_count, 0);
}

TEST_F(LoadedCopyTest, repair_takes_at_most_2_s_and_delays_packets_by_at_most_25_ms) {
  start_dense_load();
  EXPECT_LE(crash_and_repair(), 2s);
  EXPECT_EQ(check_saved_packets(25ms).failed_connection_count, 0);
}

TEST_F(LoadedCopyTest, overloaded_cluster_adds_a_card_within_5_s_at_90_percent_of_its_peak_rate) {
  start_dense_load(2);
  Cluster& cluster = loaded_->cluster;
  const CardId card_id = cluster.add_member(MemberRole::kServiceCard).get_config().card_id;
  const Duration duration = run_rebalance(WaitUntilBalancedCommand{{card_id}});
  EXPECT_LE(duration, 5s);
  EXPECT_GE(static_cast<double>(take_report().accepted_packet_count) / to_seconds(duration),
            0.9 * peak_rate_);
  EXPECT_THAT(get_suspected_ids(), testing::IsEmpty());
}

TEST_F(LoadedCopyTest, overloaded_cluster_repairs_at_90_percent_of_its_peak_rate) {
  start_dense_load(2);
  const Duration duration = crash_and_repair();
  const double rate =
      static_cast<double>(loaded_->take_report().accepted_packet_count) / to_seconds(duration);
  const double survivor_peak_rate = peak_rate_ * 11 / 12;
  fmt::print("rate={:.2f} of the survivors' peak\n", rate / survivor_peak_rate);
  EXPECT_GE(rate, 0.9 * survivor_peak_rate);
  EXPECT_LE(duration, 5s);
}

}  // namespace
}  // namespace flowring::simulation

#pragma once

#include <gmock/gmock.h>

#include "simulation/loaded_cluster.h"

namespace flowring::simulation {

/// A LoadedCluster whose seed is --gtest_random_seed, by default 0. FLOWRING_TRACE in the
/// environment prints the faults and the controllers' events.
class LoadedScenario : public testing::Test {
 protected:
  /// Offers `load_fraction` of the peak rate, which it measures first.
  Cluster& start_load(const ClusterConfig& config, double load_fraction = 0.7,
                      std::uint32_t connection_count = 4000) {
    peak_rate_ = loaded_.emplace(environment_, config, connection_count).measure_peak_rate();
    // For a second after an overload, no card counts as slow.
    loaded_->set_packet_rate(peak_rate_ / 100);
    environment_.run_for(700ms);
    loaded_->set_packet_rate(load_fraction * peak_rate_);
    return loaded_->cluster;
  }

  /// Runs `scenario`, which starts its own load, with each of `seed_count` seeds until it returns
  /// false. An expected failure must not depend on one schedule.
  bool holds_for_seeds(int seed_count, const std::function<bool()>& scenario) {
    for (int index = 0; index < seed_count; ++index) {
      loaded_.reset();
      environment_ =
          Environment(GTEST_FLAG_GET(random_seed) * seed_count + index, environment_.trace_level);
      if (!scenario()) {
        return false;
      }
    }
    return true;
  }

  /// Prints and returns the results since the last call, without those of `excluded_host`.
  LoadReport take_report(const std::string& excluded_host = {}) {
    const LoadReport report = loaded_->take_report(excluded_host);
    fmt::print("max_saved_delay={} ms, failed_saved_packet_count={}, suspicion_count={}\n",
               report.max_saved_delay / 1ms, report.failed_saved_packet_count,
               get_suspected_ids().size());
    return report;
  }

  /// Expects that no saved packet has failed since the last call, except on `excluded_host`.
  LoadReport check_saved_packets(Duration max_delay, const std::string& excluded_host = {}) {
    const LoadReport report = take_report(excluded_host);
    EXPECT_EQ(report.failed_saved_packet_count, 0);
    EXPECT_LE(report.max_saved_delay, max_delay);
    return report;
  }

  bool is_suspected(CardId card_id) const {
    return loaded_->cluster.get_state().find_card(card_id)->is_suspected;
  }

  /// Returns the time until the card's suspicion starts or ends.
  Duration wait_for_suspicion(CardId card_id, bool is_expected = true, Duration timeout = 1s) {
    const TimePoint start_time = environment_.get_time();
    while (is_suspected(card_id) != is_expected && environment_.get_time() < start_time + timeout) {
      environment_.run_for(5ms);
    }
    EXPECT_EQ(is_suspected(card_id), is_expected);
    fmt::print("is_suspected={} after {} ms\n", is_expected,
               (environment_.get_time() - start_time) / 1ms);
    return environment_.get_time() - start_time;
  }

  static void cap_bandwidth(Process& card) {
    card.host.outbound.bytes_per_second = card.host.inbound.bytes_per_second =
        200e6 / 8 / LoadedCluster::kScale;
  }

  void check_suspected_host(const std::string& expected_host) const {
    for (const CardId card_id : get_suspected_ids()) {
      EXPECT_EQ(loaded_->cluster.get_member(card_id).address.host, expected_host);
    }
  }

  const std::vector<CardId>& get_suspected_ids() const { return loaded_->suspected_card_ids; }

  Environment environment_{static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed)),
                           std::getenv("FLOWRING_TRACE") != nullptr ? 1 : 0};
  std::optional<LoadedCluster> loaded_;
  double peak_rate_ = 0;
};

}  // namespace flowring::simulation

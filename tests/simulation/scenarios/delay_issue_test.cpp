// Delays at about 70% of the peak rate, or 60% for the removals on loaded links. See
// journal/decisions/joining-card-speed.md and journal/decisions/failover-at-peak.md.

#include "simulation/scenarios/loaded_scenario.h"
#include "support/known_issue.h"

namespace flowring::simulation {
namespace {

class DelayIssueTest : public LoadedScenario {
 protected:
  /// Also checks that no packet is late without an event.
  Cluster& start_checked_load(ClusterConfig config, std::uint32_t connection_count,
                              double load_fraction = 0.7) {
    config.cpu_costs.record_scale = LoadedCluster::kScale;
    config.record_limits = {100'000'000};
    Cluster& cluster = start_load(config, load_fraction, connection_count);
    environment_.run_for(500ms);
    check_saved_packets(25ms);
    return cluster;
  }

  /// Returns whether the removal of a card ends within `timeout`, while links limit the peak rate.
  bool remove_card_on_loaded_links(double bytes_per_second, std::uint32_t connection_count,
                                   Duration timeout) {
    ClusterConfig config = LoadedCluster::make_config(6);
    config.network.host_bytes_per_second = bytes_per_second;
    is_removed_ = false;
    // Only the long messages of the peak rate have 16-bit packet numbers.
    start_checked_load(config, connection_count, 0.6)
        .submit_command(RemoveCardsCommand{{2}, ""},
                        [this](const AdminResult&) { is_removed_ = true; });
    return environment_.run_until([this] { return is_removed_; }, timeout);
  }

  /// Returns the service card whose failover leaves another card with the most partitions.
  Process& find_card_with_busiest_successor() const {
    std::map<NodeId, std::uint32_t> owned_counts;
    std::map<std::pair<NodeId, NodeId>, std::uint32_t> inherited_counts;
    for (const auto& [range, assignment] :
         loaded_->cluster.get_state().get_assignments().get_runs()) {
      owned_counts[assignment.owner.holder] += range.end - range.begin;
      inherited_counts[{assignment.owner.holder, assignment.replicas[0].holder}] +=
          range.end - range.begin;
    }
    const auto busiest = std::ranges::max_element(inherited_counts, {}, [&](const auto& item) {
      return owned_counts[item.first.second] + item.second;
    });
    return loaded_->cluster.get_process(busiest->first.first);
  }

 private:
  bool is_removed_ = false;
};

// See journal/decisions/steering-speed.md.
TEST_F(DelayIssueTest, loaded_links_delay_saved_packets_by_at_most_25_ms_without_an_event) {
  const bool is_within_limit = holds_for_seeds(12, [&] {
    ClusterConfig config = LoadedCluster::make_config(6);
    config.network.host_bytes_per_second = 2e6;
    config.cpu_costs.record_scale = LoadedCluster::kScale;
    config.record_limits = {100'000'000};
    start_load(config, 0.7, 1000);
    environment_.run_for(500ms);
    return take_report().max_saved_delay <= 25ms;
  });
  EXPECT_KNOWN_ISSUE(EXPECT_TRUE(is_within_limit));
}

TEST_F(DelayIssueTest, removal_on_loaded_links_delays_saved_packets_by_at_most_50_ms) {
  const bool is_within_limit = holds_for_seeds(4, [&] {
    remove_card_on_loaded_links(2e6, 1000, 5s);
    return take_report().max_saved_delay <= 50ms;
  });
  EXPECT_TRUE(is_within_limit);
}

TEST_F(DelayIssueTest, removal_on_loaded_links_takes_at_most_5_s) {
  EXPECT_TRUE(remove_card_on_loaded_links(2e6, 4000, 5s));
}

TEST_F(DelayIssueTest, pause_of_one_of_four_cards_delays_saved_packets_by_at_most_50_ms) {
  const bool is_within_limit = holds_for_seeds(6, [&] {
    ClusterConfig config = LoadedCluster::make_config(1);
    config.service_card_count = 4;
    start_checked_load(config, 40'000);
    find_card_with_busiest_successor().pause_process();
    environment_.run_for(1s);
    return take_report().max_saved_delay <= 50ms;
  });
  EXPECT_KNOWN_ISSUE(EXPECT_TRUE(is_within_limit));
}

TEST_F(DelayIssueTest, backlog_of_any_slow_card_ends_within_1500_ms_of_its_failover) {
  const bool has_ended = holds_for_seeds(6, [&] {
    // With a load_fraction of 0.7, only about one seed in ten fails.
    start_load(LoadedCluster::make_config(1), 0.75);
    find_card_with_busiest_successor().slowdown_factor = 4;
    EXPECT_TRUE(environment_.run_until([&] { return !get_suspected_ids().empty(); }, 1s));
    environment_.run_for(1500ms);
    loaded_->take_report();
    environment_.run_for(100ms);
    return take_report().max_saved_delay <= 25ms;
  });
  EXPECT_KNOWN_ISSUE(EXPECT_TRUE(has_ended));
}

}  // namespace
}  // namespace flowring::simulation

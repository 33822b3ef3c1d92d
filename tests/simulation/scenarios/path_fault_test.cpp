// Faults of the path between two hosts, which both reach the controller and all other hosts.

#include "controller/placement/assignment_summary.h"
#include "simulation/scenarios/loaded_scenario.h"
#include "support/known_issue.h"

namespace flowring::simulation {
namespace {

class PathFaultTest : public LoadedScenario {
 protected:
  /// Only the first `interface_card_count` hosts have an interface card.
  Cluster& start_cluster(std::uint32_t host_count, std::uint32_t cards_per_host,
                         std::uint32_t interface_card_count) {
    ClusterConfig config = LoadedCluster::make_config(host_count);
    config.service_card_count = host_count * cards_per_host;
    config.interface_card_count = interface_card_count;
    loaded_.emplace(environment_, config, 300).set_packet_rate(10'000);
    return loaded_->cluster;
  }

  /// Cuts the path between the hosts of two cards.
  void cut_hosts(CardId first_id, CardId second_id) {
    Cluster& cluster = loaded_->cluster;
    const std::set<const Host*> hosts{&cluster.get_member(first_id).host,
                                      &cluster.get_member(second_id).host};
    cluster.network.add_cut([hosts](const Process& sender, const Process& receiver, Channel) {
      return hosts == std::set<const Host*>{&sender.host, &receiver.host};
    });
  }
};

TEST_F(PathFaultTest, cut_between_two_hosts_suspects_no_last_copy) {
  const bool keeps_a_copy = holds_for_seeds(6, [&] {
    Cluster& cluster = start_cluster(9, 4, 1);
    cut_hosts(5, 6);
    const bool has_unreachable_partition = environment_.run_until(
        [&] {
          const ClusterState& state = cluster.get_state();
          return count_unreachable_partitions(state.get_assignments(), state.get_member_table()) !=
                 0;
        },
        3s);
    EXPECT_THAT(get_suspected_ids(), testing::Not(testing::IsEmpty()));
    take_report();
    environment_.run_for(200ms);
    return !has_unreachable_partition && take_report().failed_saved_packet_count == 0;
  });
  EXPECT_TRUE(keeps_a_copy);
}

TEST_F(PathFaultTest, cut_under_light_traffic_fails_no_saved_packet) {
  const bool has_no_failure = holds_for_seeds(16, [&] {
    start_cluster(3, 2, 3);
    loaded_->set_packet_rate(30);
    cut_hosts(2, 3);
    environment_.run_for(4s);
    const LoadReport report = take_report();
    return report.failed_saved_packet_count == 0 && report.max_saved_delay <= 750ms;
  });
  EXPECT_TRUE(has_no_failure);
}

class StalledCutTest : public PathFaultTest {
 protected:
  /// Cuts the only two hosts with service cards, and pauses cards of the side that serves. Returns
  /// whether all saved packets get their verdicts from 5 s later on.
  bool recovers_from_pauses(int pause_count) {
    Cluster& cluster = start_cluster(3, 2, 3);
    cluster.run_command(RemoveCardsCommand{{1, 4}, ""});
    loaded_->set_packet_rate(300);
    cut_hosts(2, 3);
    environment_.run_for(environment_.random.draw_duration(200ms, 900ms));
    const CardId first_id = is_suspected(2) || is_suspected(5) ? 3 : 2;
    for (int index = 0; index < pause_count; ++index) {
      Process& card = cluster.get_member(first_id + 3 * index);
      card.pause_process();
      environment_.run_for(400ms);
      card.resume_process();
    }
    environment_.run_for(5s);
    loaded_->take_report();
    environment_.run_for(2s);
    return take_report().failed_saved_packet_count == 0;
  }
};

TEST_F(StalledCutTest, pause_during_a_cut_causes_no_lasting_outage) {
  EXPECT_TRUE(holds_for_seeds(8, [&] { return recovers_from_pauses(1); }));
}

TEST_F(StalledCutTest, two_pauses_during_a_cut_cause_no_lasting_outage) {
  EXPECT_TRUE(holds_for_seeds(4, [&] { return recovers_from_pauses(2); }));
}

/// The parameter is the path's bytes per second.
class NarrowPathTest : public PathFaultTest, public testing::WithParamInterface<double> {
 protected:
  /// Only the host of card 3 has an interface card, so no request or verdict uses the path from
  /// the host of card 1 to that of card 2.
  Cluster& start_three_hosts() { return start_cluster(3, 2, 1); }

  HostPort& get_path() {
    Cluster& cluster = loaded_->cluster;
    return cluster.get_member(1).host.paths[&cluster.get_member(2).host];
  }

  LoadReport run_flood_on_narrow_path() {
    environment_.run_for(2s);
    loaded_->start_flood(10'000);
    environment_.run_for(1s);
    check_saved_packets(50ms);
    get_path().bytes_per_second = GetParam();
    environment_.run_for(4s);
    return take_report();
  }
};

TEST_P(NarrowPathTest, path_that_is_too_narrow_for_the_writes_fails_no_saved_packet) {
  Cluster& cluster = start_three_hosts();
  ASSERT_EQ(&cluster.get_member(kFirstInterfaceCardId).host, &cluster.get_member(3).host);
  const LoadReport report = run_flood_on_narrow_path();
  EXPECT_EQ(report.failed_saved_packet_count, 0);
  EXPECT_LE(report.max_saved_delay, 1s);
  ASSERT_EQ(get_suspected_ids().size(), 2);
  EXPECT_THAT(cluster.get_state().find_card(get_suspected_ids().front())->failure_reason,
              testing::HasSubstr("writes wait only on the path"));

  // The congestion gets a flood's connections refused, but only for seconds.
  get_path() = {};
  environment_.run_for(6s);
  check_saved_packets(1s);
  environment_.run_for(1s);
  EXPECT_EQ(check_saved_packets(50ms).failed_connection_count, 0);
}

using TwoHostPathTest = NarrowPathTest;

// See journal/bug-narrow-path-is-not-failed-over.md.
TEST_P(TwoHostPathTest, narrow_path_between_the_only_service_hosts_fails_no_saved_packet) {
  const bool has_no_failure = holds_for_seeds(8, [&] {
    start_three_hosts().run_command(RemoveCardsCommand{{3, 6}, ""});
    return run_flood_on_narrow_path().failed_saved_packet_count == 0;
  });
  EXPECT_KNOWN_ISSUE(EXPECT_TRUE(has_no_failure));
}

INSTANTIATE_TEST_SUITE_P(Rates, NarrowPathTest, testing::Values(2e4, 4e4, 6e4));
INSTANTIATE_TEST_SUITE_P(Rates, TwoHostPathTest, testing::Values(2e4));

}  // namespace
}  // namespace flowring::simulation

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
    return start_cluster(make_config(host_count, cards_per_host, interface_card_count));
  }

  static ClusterConfig make_config(std::uint32_t host_count, std::uint32_t cards_per_host,
                                   std::uint32_t interface_card_count) {
    ClusterConfig config = LoadedCluster::make_config(host_count);
    config.service_card_count = host_count * cards_per_host;
    config.interface_card_count = interface_card_count;
    return config;
  }

  Cluster& start_cluster(const ClusterConfig& config, std::uint32_t connection_count = 300) {
    loaded_.emplace(environment_, config, connection_count).set_packet_rate(10'000);
    return loaded_->cluster;
  }

  /// Returns the results of 2 s that start after `delay`, without those of `excluded_host`.
  LoadReport measure_after(Duration delay, const std::string& excluded_host = {}) {
    environment_.run_for(delay);
    loaded_->take_report();
    environment_.run_for(2s);
    return take_report(excluded_host);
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

/// See journal/bugs/detector/cut-that-spares-the-leader.md.
class SparedLeaderTest : public PathFaultTest {
 protected:
  /// Under light traffic, cuts the host of card 3 from all others but the leader's, for 3 s.
  const std::string& cut_host_from_its_peers() {
    Cluster& cluster = start_cluster(6, 1, 6);
    loaded_->set_packet_rate(30);
    const Host* cut_host = &cluster.get_member(3).host;
    const Host* leader_host = &cluster.get_process(cluster.get_state().get_leader()).host;
    cluster.network.add_cut([=](const Process& sender, const Process& receiver, Channel) {
      const std::set<const Host*> hosts{&sender.host, &receiver.host};
      return hosts.size() == 2 && hosts.contains(cut_host) && !hosts.contains(leader_host);
    });
    environment_.run_for(3s);
    return cluster.get_member(3).address.host;
  }
};

TEST_F(SparedLeaderTest, cut_that_spares_the_leader_fails_no_saved_packet_of_other_hosts) {
  EXPECT_TRUE(holds_for_seeds(
      12, [&] { return take_report(cut_host_from_its_peers()).failed_saved_packet_count == 0; }));
}

TEST_F(SparedLeaderTest, cut_that_spares_the_leader_suspects_no_service_card_of_another_host) {
  const bool spares_other_hosts = holds_for_seeds(12, [&] {
    const std::string& host = cut_host_from_its_peers();
    take_report(host);
    return std::ranges::all_of(get_suspected_ids(), [&](CardId card_id) {
      return card_id >= kFirstInterfaceCardId ||
             loaded_->cluster.get_member(card_id).address.host == host;
    });
  });
  EXPECT_KNOWN_ISSUE(EXPECT_TRUE(spares_other_hosts));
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
    return measure_after(5s).failed_saved_packet_count == 0;
  }

  /// Cuts the only two hosts with service cards. Returns a card of the side that serves, within
  /// 50 ms of the first suspicion of a service card.
  Process& start_failover_of_cut(double packets_per_second) {
    Cluster& cluster = start_cluster(3, 3, 3);
    cluster.run_command(RemoveCardsCommand{{1, 4, 7}, ""});
    loaded_->set_packet_rate(packets_per_second);
    cut_hosts(2, 3);
    const auto has_suspect = [&](CardId first_id) {
      return is_suspected(first_id) || is_suspected(first_id + 3) || is_suspected(first_id + 6);
    };
    EXPECT_TRUE(environment_.run_until([&] { return has_suspect(2) || has_suspect(3); }, 3s));
    Process& card = cluster.get_member(has_suspect(2) ? 3 : 2);
    environment_.run_for(environment_.random.draw_duration({}, 50ms));
    return card;
  }
};

TEST_F(StalledCutTest, pause_during_a_cut_causes_no_lasting_outage) {
  EXPECT_TRUE(holds_for_seeds(8, [&] { return recovers_from_pauses(1); }));
}

TEST_F(StalledCutTest, two_pauses_during_a_cut_cause_no_lasting_outage) {
  EXPECT_TRUE(holds_for_seeds(4, [&] { return recovers_from_pauses(2); }));
}

TEST_F(StalledCutTest, pause_during_the_failover_of_a_cut_causes_no_lasting_outage) {
  EXPECT_TRUE(holds_for_seeds(20, [&] {
    Process& card = start_failover_of_cut(15);
    card.pause_process();
    environment_.run_for(environment_.random.draw_duration(1500ms, 2s));
    card.resume_process();
    return measure_after(4s).failed_saved_packet_count == 0;
  }));
}

// See journal/bugs/detector/crash-during-a-cut.md.
TEST_F(StalledCutTest, crash_during_the_failover_of_a_cut_causes_no_lasting_outage) {
  const bool has_no_failure = holds_for_seeds(8, [&] {
    start_failover_of_cut(300).crash_process(/*is_observed=*/true);
    return measure_after(8s).failed_saved_packet_count == 0;
  });
  EXPECT_TRUE(has_no_failure);
}

TEST_F(StalledCutTest, merge_across_a_cut_ends_within_a_second) {
  EXPECT_TRUE(holds_for_seeds(4, [&] {
    start_failover_of_cut(300).crash_process(/*is_observed=*/true);
    return measure_after(1s).failed_saved_packet_count == 0;
  }));
}

/// Card 3 is on the host of the only interface card, and card 1 on the leader's.
/// See journal/bugs/detector/cut-from-the-only-interface-host.md.
using SoleInterfaceHostTest = PathFaultTest;

TEST_F(SoleInterfaceHostTest, cut_from_an_embedded_client_fails_no_saved_packet) {
  ClusterConfig config = make_config(3, 2, 1);
  config.embedded_client_mask = 1;
  const Cluster& cluster = start_cluster(config);
  ASSERT_EQ(cluster.get_state().get_embedded_members().at(0).address.host,
            cluster.get_member(2).address.host);
  loaded_->set_packet_rate(300);
  cut_hosts(2, 3);
  const LoadReport report = measure_after(5s);
  EXPECT_KNOWN_ISSUE(EXPECT_EQ(report.failed_saved_packet_count, 0));
}

TEST_F(SoleInterfaceHostTest, cut_from_the_leader_fails_no_saved_packet) {
  const Cluster& cluster = start_cluster(3, 2, 1);
  const std::string& leader_host = cluster.get_member(1).address.host;
  ASSERT_EQ(cluster.get_process(cluster.get_state().get_leader()).address.host, leader_host);
  loaded_->set_packet_rate(300);
  cut_hosts(1, 3);
  const LoadReport report = measure_after(5s, leader_host);
  EXPECT_KNOWN_ISSUE(EXPECT_EQ(report.failed_saved_packet_count, 0));
}

// See journal/bugs/placement/card-add-over-a-narrow-path.md.
TEST_F(PathFaultTest, addition_behind_a_narrow_path_fails_over_no_card) {
  ClusterConfig config = make_config(3, 2, 1);
  config.cpu_costs.record_scale = LoadedCluster::kScale;
  Cluster& cluster = start_cluster(config, 4000);
  loaded_->set_packet_rate(100);
  cluster.get_member(2).host.paths[&cluster.get_member(1).host].bytes_per_second =
      4e6 / 8 / LoadedCluster::kScale;
  ASSERT_LE(measure_after(1s).max_saved_delay, 50ms);
  ASSERT_THAT(get_suspected_ids(), testing::IsEmpty());
  ASSERT_EQ(&cluster.add_member(MemberRole::kServiceCard).host, &cluster.get_member(1).host);
  environment_.run_for(5s);
  EXPECT_KNOWN_ISSUE(EXPECT_THAT(get_suspected_ids(), testing::IsEmpty()));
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

TEST_P(NarrowPathTest, failover_ends_the_delays_and_refusals_while_the_path_stays_narrow) {
  ClusterConfig config = make_config(3, 2, 1);
  config.settings.slow_rejoin_delay = 20s;
  start_cluster(config);
  EXPECT_EQ(run_flood_on_narrow_path().failed_saved_packet_count, 0);
  // The failover takes up to 1 s, and the congestion's refusals then up to 5 s.
  environment_.run_for(2s);
  check_saved_packets(50ms);
  environment_.run_for(4s);
  EXPECT_EQ(check_saved_packets(50ms).failed_connection_count, 0);
  EXPECT_EQ(get_suspected_ids().size(), 2);
}

TEST_P(NarrowPathTest, return_to_a_path_that_stays_narrow_fails_no_saved_packet) {
  start_three_hosts();
  EXPECT_EQ(run_flood_on_narrow_path().failed_saved_packet_count, 0);
  ASSERT_EQ(get_suspected_ids().size(), 2);
  wait_for_suspicion(get_suspected_ids().front(), false, 10s);
  // Either end of the path can be failed over next.
  ASSERT_TRUE(environment_.run_until([&] { return get_suspected_ids().size() == 4; }, 2s));
  environment_.run_for(1s);
  check_saved_packets(1s);
  EXPECT_THAT(get_suspected_ids(), testing::Each(testing::AnyOf(1, 2, 4, 5)));
  environment_.run_for(2s);
  check_saved_packets(50ms);
}

using TwoHostPathTest = NarrowPathTest;

// See journal/bugs/detector/narrow-path-is-not-failed-over.md.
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

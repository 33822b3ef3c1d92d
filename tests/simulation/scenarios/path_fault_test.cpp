// Faults of the path between two hosts, which both reach the controller and all other hosts.

#include "controller/placement/assignment_summary.h"
#include "simulation/scenarios/loaded_scenario.h"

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
};

TEST_F(PathFaultTest, cut_between_two_hosts_suspects_no_last_copy) {
  const bool keeps_a_copy = holds_for_seeds(6, [&] {
    Cluster& cluster = start_cluster(9, 4, 1);
    const std::set<const Host*> hosts{&cluster.get_member(5).host, &cluster.get_member(6).host};
    cluster.network.add_cut([&](const Process& sender, const Process& receiver, Channel) {
      return hosts == std::set<const Host*>{&sender.host, &receiver.host};
    });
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

}  // namespace
}  // namespace flowring::simulation

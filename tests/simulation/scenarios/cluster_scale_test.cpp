// Schedules with many flows or many cards.

#include "controller/placement/repair_steps.h"
#include "simulation/scenarios/many_flows.h"
#include "simulation/scenarios/scenario.h"

namespace flowring::simulation {
namespace {

void send_data_until_recovered(Simulation& simulation) {
  simulation.cluster.submit_command(WaitUntilBalancedCommand{});
  const TimePoint start_time = simulation.environment.get_time();
  for (Duration elapsed{}; elapsed < 200ms || !find_unfinished_recovery(simulation.cluster).empty();
       elapsed = simulation.environment.get_time() - start_time) {
    ASSERT_LT(elapsed, 60s) << find_unfinished_recovery(simulation.cluster);
    ASSERT_EQ(send_to_all_flows(simulation, kData)[kAcceptEstablished],
              simulation.clients.get_flows().size());
    simulation.environment.run_for(20ms);
  }
  simulation.wait_until_recovered();
}

/// With the real partition count and default settings: adds a card, which checks promises 3 and 5,
/// and then crashes and restarts a host.
void grow_cluster_and_crash_host(std::uint32_t card_count, std::uint32_t host_count,
                                 std::size_t flow_count) {
  ClusterConfig config{.partition_count = kPartitionCount,
                       .host_count = host_count,
                       .service_card_count = card_count,
                       .interface_card_count = 4,
                       .controller_count = 3,
                       .settings = {}};
  config.settings.timeouts.tcp_established_ms = 5000;
  Environment environment(1);
  Simulation simulation(environment, config);
  Cluster& cluster = simulation.cluster;
  simulation.expectations = {.allows_unavailability = false, .max_delay = 50ms};
  add_flows(simulation, flow_count);
  for (const Packet& packet : {kSyn, kSynAck, kData}) {
    send_to_all_flows(simulation, packet);
  }

  const ClusterState previous_state = cluster.get_state();
  cluster.add_member(MemberRole::kServiceCard);
  send_data_until_recovered(simulation);
  double moved_count = 0;
  for (PartitionId id = 0; id < kPartitionCount; ++id) {
    const NodeId previous_owner = previous_state.get_assignment(id).owner.holder;
    moved_count += cluster.get_state().get_assignment(id).owner.holder != previous_owner ? 1 : 0;
  }
  EXPECT_NEAR(moved_count / kPartitionCount * (card_count + 1), 1, 0.2);
  EXPECT_EQ(find_imbalance(cluster), "");

  simulation.expectations.max_delay = Duration::max();
  const std::string host = cluster.get_member(kFirstControllerId).address.host;
  std::vector<MemberProcess*> members = cluster.list_live_members();
  std::erase_if(members, [&](const MemberProcess* member) { return member->address.host != host; });
  for (MemberProcess* member : members) {
    member->crash_process(false);
  }
  EXPECT_EQ(send_to_all_flows(simulation, kData)[kAcceptEstablished], flow_count);
  for (const MemberProcess* member : members) {
    cluster.start_member(member->get_config().card_id);
  }
  send_data_until_recovered(simulation);
  simulation.finish_run();
  EXPECT_EQ(cluster.get_state().get_lost_partition_count(), 0);
}

TEST(ClusterScaleTest, twelve_cards_grow_and_survive_a_host_crash) {
  grow_cluster_and_crash_host(12, 4, 1000);
}

// Disabled for its memory and time; tests/README.md has the command.
TEST(ClusterScaleTest, DISABLED_thousand_cards_grow_and_survive_a_host_crash) {
  grow_cluster_and_crash_host(999, 50, 30'000);
}

TEST(ClusterScaleTest, copies_are_on_different_hosts_at_every_cluster_size) {
  Environment environment(1);
  Simulation simulation(environment,
                        {.partition_count = 1024, .host_count = 4, .service_card_count = 2});
  const Cluster& cluster = simulation.cluster;
  for (std::uint32_t card_count = 2; card_count <= 24; ++card_count) {
    for (const AssignmentRun& run : cluster.get_state().get_assignments().get_runs()) {
      ASSERT_NE(cluster.get_process(run.assignment.owner.holder).address.host,
                cluster.get_process(run.assignment.replicas[0].holder).address.host)
          << "card_count=" << card_count << " partition=" << run.range.begin;
    }
    simulation.cluster.add_member(MemberRole::kServiceCard);
    simulation.wait_until_recovered();
  }
}

TEST(ClusterScaleTest, chained_merges_of_all_partitions_finish_within_the_hold) {
  Environment environment(1);
  Simulation simulation(environment, {.partition_count = kPartitionCount,
                                      .service_card_count = 4,
                                      .settings = {.suspicion_timeout = 400ms, .timeouts = {}}});
  Cluster& cluster = simulation.cluster;
  add_flows(simulation, 200);
  send_to_all_flows(simulation, kSyn);

  // Suspects each card in turn, with no time for a backfill, so that every copy is retired.
  const auto set_suspected = [&](CardId card_id, bool is_suspected) {
    cluster.injector.commit_entry([&](EntryBuilder& builder) {
      const ClusterState& state = cluster.get_state();
      Member member = *state.find_card(card_id);
      member.is_suspected = is_suspected;
      builder.update_member(member);
      TargetMap targets;
      targets.update_targets(builder.get_members(), state.get_tokens(), kPartitionCount);
      add_repair_steps(state, targets, builder);
    });
  };
  for (CardId card_id = 1; card_id <= 4; ++card_id) {
    set_suspected(card_id, true);
    set_suspected(card_id, false);
  }
  for (const MemberProcess* member : cluster.list_live_members()) {
    cluster.injector.send_log(*member);
  }
  environment.run_for(1ms);
  EXPECT_EQ(send_to_all_flows(simulation, kSynAck)[kAcceptEstablished], 200);
}

TEST(ClusterScaleTest, full_replica_causes_refusals_and_loses_nothing) {
  constexpr CardId kSmallCardId = 4;
  Environment environment(1);
  ClusterConfig config{.record_limits = {20, 100'000, 100'000, 100'000}};
  config.settings.unconfirmed_quota_percent = 100;
  Simulation simulation(environment, config);
  simulation.expectations = {.allows_unavailability = false, .allows_full_table = true};
  add_flows(simulation, 400);
  auto counts = send_to_all_flows(simulation, kSyn);
  EXPECT_GT(counts[make_verdict(Action::kRefused, Reason::kReplicaFull)], 0);
  EXPECT_EQ(find_copy_mismatch(simulation.cluster), "");

  simulation.cluster.get_member(kSmallCardId - 1).crash_process(false);
  EXPECT_EQ(send_to_all_flows(simulation, kSynAck)[kAcceptEstablished], counts[kAcceptNew]);
  simulation.cluster.start_member(kSmallCardId - 1);
  simulation.finish_run();
}

}  // namespace
}  // namespace flowring::simulation

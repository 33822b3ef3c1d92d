#include "simulation/random/random_run.h"

#include "simulation/random/fault_injector.h"
#include "simulation/random/flow_log_workload.h"
#include "simulation/random/fragment_workload.h"

namespace flowring::simulation {
namespace {

/// The stronger promises hold only under the milder profiles.
enum class Profile : std::uint8_t {
  kRebalancing,
  kSingleFaults,
  kFailoverRaces,
  kConcurrentFaults
};

NetworkConfig draw_network_config(Random& random, Profile profile) {
  NetworkConfig config;
  config.min_latency = 5us;
  config.max_latency = random.draw_element(std::array{30us, 300us, 1500us});
  config.loss_probability = random.draw_element(std::array{0.0, 0.01, 0.1});
  if (profile == Profile::kConcurrentFaults) {
    config.max_retransmission_delay = random.draw_element(std::array{1ms, 8ms, 30ms});
    config.stream_capacity = random.draw_boolean(0.15) ? random.draw_integer(2, 8) : 4096;
  }
  return config;
}

ClusterConfig draw_cluster_config(Random& random, Profile profile) {
  const bool is_concurrent = profile == Profile::kConcurrentFaults;
  ClusterConfig config;
  config.partition_count = random.draw_element(std::array{4, 4, 8, 8, 16, 16, 32, 64, 128, 256});
  config.host_count = random.draw_element(std::array{1, 2, 3, 5, 16});
  config.service_card_count =
      random.draw_integer(is_concurrent ? 2 : (profile == Profile::kSingleFaults ? 3 : 4), 6);
  config.interface_card_count = random.draw_integer(is_concurrent ? 1 : 2, 3);
  config.controller_count = random.draw_element(std::array{1, 3});
  config.client_count = random.draw_integer(2, 3);
  config.snapshot_interval = random.draw_element(std::array{2, 16, 1024});
  config.settings.lease_duration = random.draw_element(std::array{8ms, 20ms, 20ms, 80ms});
  config.settings.max_open_transfers = random.draw_element(std::array{2, 32});
  config.settings.max_open_backfills = random.draw_element(std::array{2, 256});
  config.network = draw_network_config(random, profile);
  // A step then visits about one entry, so packets and faults come between those of a partition.
  config.cpu_costs.table_entry = random.draw_element(std::array{0us, 25us});
  if (random.draw_boolean(0.15)) {
    config.record_limits = {random.draw_integer(1, 6), random.draw_integer(1, 12), 1000};
  }
  return config;
}

/// Chooses two sites or three racks, whose sizes may differ.
void draw_failure_domains(Random& random, ClusterConfig& config) {
  config.failure_domain_count = random.draw_integer(2, 3);
  config.host_count = random.draw_integer(config.failure_domain_count + 1, 6);
  config.service_card_count = random.draw_integer(5, 8);
  config.interface_card_count = 3;
  config.has_witness_host = config.controller_count == 3 && config.failure_domain_count == 2;
}

/// A restart of any process of the host reverts the change.
void move_random_host(Cluster& cluster) {
  Random& random = cluster.environment.random;
  cluster.submit_command(SetFailureDomainCommand{
      cluster.make_address(random.draw_integer(1, cluster.config.host_count)).host,
      fmt::format("domain{}", random.draw_integer(0, cluster.config.failure_domain_count))});
}

void start_operator_command(Simulation& simulation, Profile profile) {
  Cluster& cluster = simulation.cluster;
  Random& random = simulation.environment.random;
  // With a fault, a second interface card must stay in service.
  const MemberRole role = profile != Profile::kSingleFaults && random.draw_boolean(0.2)
                              ? MemberRole::kInterfaceCard
                              : MemberRole::kServiceCard;
  const auto cards = cluster.list_live_members(role);
  if (cards.empty()) {
    return;
  }
  MemberProcess& card = *random.draw_element(cards);
  const CardId card_id = card.get_config().card_id;
  switch (random.draw_integer(0, 5)) {
    case 0:
      cluster.add_member(role);
      break;
    case 1:
      // The removal of a restarting card would be a second fault.
      if (const Member* member = cluster.get_state().find_member(card.node_id);
          profile != Profile::kSingleFaults ||
          (member != nullptr && member->state == MemberState::kActive)) {
        cluster.submit_command(RemoveCardsCommand{{card_id}, ""});
      }
      break;
    case 2:
      cluster.restart_member(
          card, profile == Profile::kSingleFaults ? random.draw_duration({}, 60ms) : Duration{});
      break;
    case 3:
      cluster.submit_command(
          SetWeightCommand{card_id, random.draw_element(std::array{0.5, 1.0, 2.0})});
      break;
    case 4:
      cluster.submit_command(RemoveCardsCommand{{card_id}, "", RemoveCardsCommand::Mode::kDrain},
                             [&cluster, card_id](const AdminResult& /*result*/) {
                               cluster.submit_command(ResumeCardsCommand{{card_id}, ""});
                             });
      break;
    default:
      simulation.monitor.load_policy(
          random.draw_boolean(0.3) ? 0 : random.draw_element(kDeniablePorts));
  }
}

/// A drain that was accepted while a crash was undetected can leave too few cards to finish it.
void keep_minimum_card_counts(Cluster& cluster) {
  for (const auto& [role, min_count] :
       {std::pair(MemberRole::kServiceCard, 2), {MemberRole::kInterfaceCard, 1}}) {
    const auto cards = cluster.list_live_members(role);
    const auto is_staying = [&](const MemberProcess* card) {
      const Member* member = cluster.get_state().find_member(card->node_id);
      return member == nullptr || member->state == MemberState::kActive;
    };
    if (std::count_if(cards.begin(), cards.end(), is_staying) < min_count) {
      cluster.add_member(role);
    }
  }
}

/// A card's join can be committed after its crash, and so after a first forced removal.
void remove_stopped_cards(Cluster& cluster) {
  for (const Member& member : cluster.get_state().get_members()) {
    if (member.state != MemberState::kDead && !cluster.get_member(member.card_id).is_alive()) {
      cluster.submit_command(
          RemoveCardsCommand{{member.card_id}, "", RemoveCardsCommand::Mode::kForce});
    }
  }
}

/// Repeatedly does what the protocol leaves to an operator after a failure.
void supervise_cluster(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  keep_minimum_card_counts(cluster);
  remove_stopped_cards(cluster);
  auto& leader =
      static_cast<ControllerProcess&>(cluster.get_process(cluster.get_state().get_leader()));
  if (leader.take_error_message().find("load the policy again") != std::string::npos) {
    simulation.monitor.reload_active_policy();
  }
  cluster.environment.schedule_event(200ms, [&simulation] { supervise_cluster(simulation); });
}

}  // namespace

void run_random_simulation(Environment& environment, bool has_embedded_clients,
                           bool has_failure_domains, bool has_flow_log) {
  Random& random = environment.random;
  const auto profile =
      static_cast<Profile>(random.draw_element(std::array{0, 1, 1, 2, 2, 2, 3, 3, 3, 3, 3}));
  ClusterConfig config = draw_cluster_config(random, profile);
  const bool has_idle_connections = random.draw_boolean(0.05);
  if (has_idle_connections) {
    config.settings.timeouts.tcp_established_ms = kIdleConnectionTimeout.count();
  }
  if (has_embedded_clients) {
    config.embedded_client_mask = random.draw_integer(1, (1U << config.client_count) - 1);
    // With the first value, many faults outlast the membership of a silent embedded card.
    config.settings.dead_member_retention = random.draw_element(std::array{200ms, 1000ms});
  }
  if (has_failure_domains) {
    draw_failure_domains(random, config);
  }
  environment.write_trace("profile={} partition_count={} lease_duration_ms={} stream_capacity={}",
                          static_cast<int>(profile), config.partition_count,
                          config.settings.lease_duration / 1ms, config.network.stream_capacity);

  Simulation simulation(environment, config);
  simulation.expectations = {.allows_unavailability = profile >= Profile::kFailoverRaces,
                             .allows_full_table = config.record_limits.size() > 1,
                             .max_delay = profile == Profile::kRebalancing ? 50ms : Duration::max(),
                             .allows_resends = profile != Profile::kRebalancing};
  simulation.cluster.store.max_latency = random.draw_element(std::array{200us, 2000us, 8000us});
  const TimePoint idle_end_time =
      has_idle_connections ? open_idle_connections(simulation) : TimePoint();
  std::optional<FlowLogWorkload> flow_log_workload;
  if (has_flow_log) {
    flow_log_workload.emplace(simulation,
                              FlowLogWorkload::Faults{profile != Profile::kRebalancing,
                                                      profile >= Profile::kFailoverRaces});
  }
  Workload workload(simulation, profile == Profile::kFailoverRaces);
  FragmentWorkload fragment_workload(simulation, random.draw_element(std::array{0, 0, 1, 4}));
  FaultInjector faults(simulation, workload);
  if (profile == Profile::kSingleFaults) {
    faults.start_single_faults();
  } else if (profile == Profile::kFailoverRaces) {
    faults.start_failover_races();
  } else if (profile == Profile::kConcurrentFaults) {
    faults.start_concurrent_faults();
  }

  const Duration max_command_interval =
      profile == Profile::kRebalancing || random.draw_boolean(0.5) ? 200ms : 800ms;
  const TimePoint end_time = environment.get_time() + random.draw_duration(400ms, 1500ms);
  while (environment.get_time() < end_time) {
    environment.run_for(random.draw_duration({}, max_command_interval));
    if (has_failure_domains && random.draw_boolean(0.2)) {
      move_random_host(simulation.cluster);
    } else {
      start_operator_command(simulation, profile);
    }
  }
  faults.end_faults();
  if (profile == Profile::kConcurrentFaults) {
    supervise_cluster(simulation);
  }
  // An append with an unknown outcome is a fault until it can no longer take effect.
  environment.run_for(2 * Store::kMaxUnknownOutcomeLatency);
  simulation.wait_until_recovered();
  workload.stop_traffic();
  fragment_workload.stop_traffic();
  if (flow_log_workload) {
    flow_log_workload->stop_traffic();
  }
  environment.run_for(std::max(idle_end_time - environment.get_time(), Duration()));
  simulation.finish_run();
  if (flow_log_workload) {
    flow_log_workload->check_records();
  }
}

}  // namespace flowring::simulation

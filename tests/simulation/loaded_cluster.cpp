#include "simulation/loaded_cluster.h"

#include "simulation/checks/card_state.h"

namespace flowring::simulation {

ClusterConfig LoadedCluster::make_config(std::uint32_t host_count) {
  ClusterConfig config{.partition_count = 2048,
                       .host_count = host_count,
                       .service_card_count = 12,
                       .interface_card_count = 6,
                       .settings = {}};
  // docs/performance.md has the measurements.
  config.cpu_costs = {.cycle = 1us,
                      .message = 300ns,
                      .steering = 35ns * kScale,
                      .lookup = 74ns * kScale,
                      .deferral = 390ns * kScale,
                      .stream_item = 75ns * kScale,
                      .table_entry = 90ns * kScale,
                      .cycle_byte_budget = 96 * 1024 / kScale};
  config.network.data_window_bytes = 512 * 1024 / kScale;
  if (host_count == 1) {
    config.settings.suspicion_timeout = 10ms;
    config.network.min_latency = config.network.max_latency = 1us;
  } else {
    config.settings.suspicion_timeout = 150ms;
    config.settings.lease_duration = 120ms;
    config.network.min_latency = 400us;
    config.network.max_latency = 600us;
    config.network.host_bytes_per_second = 10e9 / 8 / kScale;
  }
  return config;
}

LoadedCluster::LoadedCluster(Environment& environment, const ClusterConfig& config,
                             std::uint32_t connection_count)
    : environment(environment), cluster(environment, config) {
  cluster.store.add_observer([this](const StateChange&) { record_suspicions(); });
  wait_until_recovered();
  const std::size_t window = ClientCoreConfig{}.max_pending_packet_count / kScale;
  // Each embedded client replaces one interface card. Fewer links would fill their messages, whose
  // size is not divided by kScale.
  const std::uint32_t clients_per_host =
      config.embedded_client_mask == 0
          ? 1
          : std::max(config.interface_card_count / config.host_count, 1U);
  for (std::uint32_t index = 0; index < config.host_count * clients_per_host; ++index) {
    clients_.emplace_back(cluster, kFirstClientPort + index, window / clients_per_host)
        .open_connections(connection_count / clients_per_host);
  }
}

void LoadedCluster::record_suspicions() {
  for (const Member& member : cluster.get_state().get_members()) {
    if (!member.is_suspected) {
      suspected_nodes_.erase(member.node_id);
    } else if (suspected_nodes_.insert(member.node_id).second) {
      suspected_card_ids.push_back(member.card_id);
    }
  }
}

double LoadedCluster::measure_peak_rate() {
  constexpr double kUnlimitedRate = 1e9;
  constexpr Duration kDuration = 200ms;
  set_packet_rate(kUnlimitedRate);
  environment.run_for(kDuration);
  return static_cast<double>(take_report().accepted_packet_count) / to_seconds(kDuration);
}

void LoadedCluster::set_packet_rate(double packets_per_second) {
  for (LoadClient& client : clients_) {
    client.set_packet_rate(packets_per_second / static_cast<double>(clients_.size()));
  }
  environment.run_for(300ms);
  take_report();
}

void LoadedCluster::start_flood(double packets_per_second) {
  for (LoadClient& client : clients_) {
    client.start_flood(packets_per_second / static_cast<double>(clients_.size()));
  }
}

void LoadedCluster::start_reset_flood(double packets_per_second, std::uint32_t tuple_count) {
  for (LoadClient& client : clients_) {
    client.start_reset_flood(packets_per_second / static_cast<double>(clients_.size()),
                             tuple_count / clients_.size());
  }
}

LoadReport LoadedCluster::take_report(const std::string& excluded_host) {
  return take_report([&](const Process& client) { return client.address.host == excluded_host; });
}

LoadReport LoadedCluster::take_report(const std::function<bool(const Process&)>& is_excluded) {
  LoadReport total;
  for (LoadClient& client : clients_) {
    const LoadReport report = client.take_report();
    if (!is_excluded(client)) {
      total += report;
    }
  }
  return total;
}

void LoadedCluster::wait_until_recovered(Duration timeout) {
  if (!environment.run_until([&] { return find_unfinished_recovery(cluster).empty(); }, timeout)) {
    throw Violation("no recovery within {} s: {}", to_seconds(timeout),
                    find_unfinished_recovery(cluster));
  }
  cluster.run_command(WaitUntilBalancedCommand{});
}

}  // namespace flowring::simulation

#pragma once

#include "simulation/runtime/load_client.h"

namespace flowring::simulation {

/// A cluster whose cycles take CPU time and whose links have a bandwidth, with a LoadClient on
/// each host. Each method throws Violation when a check fails.
///
/// One simulated packet or record stands for kScale real ones: its costs are that many times the
/// measured ones, and rates, windows and byte budgets are divided. Times are real.
class LoadedCluster {
 public:
  static constexpr int kScale = 100;

  /// Returns 12 service and 6 interface cards with a core each, with the settings that `up` chooses
  /// for `host_count` hosts.
  static ClusterConfig make_config(std::uint32_t host_count);

  /// Advances time until each client has `connection_count` connections.
  LoadedCluster(Environment& environment, const ClusterConfig& config,
                std::uint32_t connection_count = 4000);

  /// Returns the packets a second that closed loops achieve, and leaves those running.
  double measure_peak_rate();
  /// Advances time until the backlog of the previous rate is gone.
  void set_packet_rate(double packets_per_second);
  /// See LoadClient::start_flood().
  void start_flood(double packets_per_second);
  void start_reset_flood(double packets_per_second, std::uint32_t tuple_count);
  /// Returns the results since the last call, without those of the client on `excluded_host`.
  LoadReport take_report(const std::string& excluded_host = {});
  LoadReport take_report(const std::function<bool(const Process&)>& is_excluded);
  /// Requires that all faults have ended.
  void wait_until_recovered(Duration timeout = 20s);

  Environment& environment;
  Cluster cluster;
  /// The card of each suspicion so far, in the order of the log.
  std::vector<CardId> suspected_card_ids;

 private:
  void record_suspicions();

  std::deque<LoadClient> clients_;
  std::set<NodeId> suspected_nodes_;
};

}  // namespace flowring::simulation

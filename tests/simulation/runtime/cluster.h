#pragma once

#include <set>

#include "client/embedded_card.h"
#include "simulation/runtime/log_injector.h"

namespace flowring::simulation {

// A card id is also the port of its process.
inline constexpr CardId kFirstServiceCardId = 1;
inline constexpr CardId kFirstInterfaceCardId = 2001;
inline constexpr CardId kFirstControllerId = 3001;
inline constexpr std::uint16_t kFirstClientPort = 4001;

/// Returns the default settings, with the long timeouts shortened so that they elapse in a run.
Settings make_short_settings();

/// Returns a policy that accepts every new connection except those to `denied_port`.
std::string make_policy_text(std::uint16_t denied_port);

struct ClusterConfig {
  std::uint32_t partition_count = 16;
  std::uint32_t host_count = 3;
  std::uint32_t service_card_count = 4;
  std::uint32_t interface_card_count = 2;
  std::uint32_t controller_count = 1;
  std::uint32_t client_count = 2;
  /// Bit i: client i hosts an embedded interface card.
  std::uint32_t embedded_client_mask = 0;
  std::uint32_t snapshot_interval = 1024;
  /// Indexed by card id, modulo the size.
  std::vector<std::uint64_t> record_limits = {1'000'000};
  Settings settings = make_short_settings();
  NetworkConfig network = {};
  CpuCosts cpu_costs = {};
  /// Host i is in domain i modulo this count. With 0, no host names a domain.
  std::uint32_t failure_domain_count = 0;
  /// The last controller runs on a host of its own, without cards.
  bool has_witness_host = false;
  /// See MemberConfig.
  std::uint64_t host_memory_bytes = 0;
};

/// Owns the members of one simulated cluster, and acts as its operator.
class Cluster {
 public:
  using ResultHandler = std::function<void(const AdminResult&)>;

  /// Starts the processes, which first run when simulated time advances.
  Cluster(Environment& environment, const ClusterConfig& config);

  NodeAddress make_address(std::uint32_t port) const;
  /// Returns "" if the host of the process at `port` names no failure domain.
  std::string get_configured_domain(std::uint32_t port) const;
  /// Returns nullopt unless `embedded_client_mask` selects `client`.
  std::optional<EmbeddedCardConfig> make_embedded_config(const Process& client) const;
  /// Starts a new incarnation. The previous one must have crashed.
  MemberProcess& start_member(CardId card_id);
  /// Drains `card`, stops it, and starts it again after `downtime`. A refusal is ignored.
  void restart_member(MemberProcess& card, Duration downtime);
  /// Starts a card with the next unused id of `role`.
  MemberProcess& add_member(MemberRole role);

  /// Returns the latest incarnation of `card_id`.
  MemberProcess& get_member(CardId card_id) const { return *latest_members_.at(card_id); }
  MemberProcess& get_process(NodeId node_id) const {
    return static_cast<MemberProcess&>(network.get_process(node_id));
  }
  std::vector<MemberProcess*> list_live_members(std::optional<MemberRole> role = {}) const;
  /// Includes the crashed incarnations.
  const std::vector<const ServiceProcess*>& get_service_processes() const {
    return service_processes_;
  }
  const ClusterState& get_state() const { return store.get_state(); }

  /// Gives `command` to the leader, and repeats it if that one crashes or no longer leads.
  void submit_command(const AdminCommand& command, const ResultHandler& handle_result = {});
  /// Advances time until `command` ends. Throws Violation unless it succeeds.
  AdminResult run_command(const AdminCommand& command);
  bool has_pending_command() const { return pending_command_count_ != 0; }
  /// Throws Violation if the cluster told a card to exit that no command removed.
  void check_removals() const;

  Environment& environment;
  const ClusterConfig config;
  const HashKey hash_key;
  Network network{environment, config.network};
  Store store{environment};
  LogInjector injector{network, store};

 private:
  MemberConfig make_member_config(CardId card_id) const;
  std::unique_ptr<MemberProcess> make_process(const MemberConfig& member);
  void poll_command(const AdminCommand& command, const ResultHandler& handle_result,
                    ControllerProcess* controller, AdminCommandId id);

  std::vector<std::unique_ptr<MemberProcess>> processes_;
  std::vector<const ServiceProcess*> service_processes_;
  std::map<CardId, MemberProcess*> latest_members_;
  std::set<CardId> removed_card_ids_;
  std::size_t pending_command_count_ = 0;
  /// The processes that a restart has stopped.
  std::set<NodeId> stopping_nodes_;
};

}  // namespace flowring::simulation

#pragma once

#include <optional>
#include <string>

#include "cli/launcher/launch.h"
#include "cli/launcher/start_watcher.h"
#include "transport/transport_config.h"

// The steps that `up`, `join` and `down` share.

namespace flowring {

/// The options of both `up` and `join`. An empty value selects the command's default.
struct HostOptions {
  std::optional<std::uint32_t> service_card_count;
  std::optional<std::uint32_t> interface_card_count;
  std::string address;
  std::string host;
  std::string failure_domain;
  std::optional<std::uint16_t> port;
  std::optional<std::string> transport;
  std::optional<std::uint32_t> mtu;
  std::uint32_t relay_datagram_rate = kDefaultRelayDatagramRate;
  std::string key_file;
  CpuOverrides cpus;
  std::uint32_t timeout_s = kDefaultLaunchTimeoutSeconds;
  bool skips_wait = false;
  /// `--no-restart` leaves an exited process down. Off because one more failure can then stop saved
  /// connections; set it if a test or a script restarts them. See journal/decisions/supervisor.md.
  bool skips_supervision = false;
};

CardCounts get_card_counts(const HostOptions& options, const Machine& machine);

/// Returns the value of HostState::address.
NodeAddress choose_host_address(const HostOptions& options, const std::string& default_ip_address);

/// Returns the value of HostState::stopped_host. Call it before claim_directory().
std::string find_stopped_host(const ClusterDirectory& directory, const NodeAddress& address);

/// Creates and locks the directory. Throws std::runtime_error if a cluster is running in it.
[[nodiscard]] FileDescriptor claim_directory(const ClusterDirectory& directory);

/// Stores `key` and the certificates of `ip_address` in the directory.
void install_key(const ClusterDirectory& directory, const KeyRing& keys,
                 const std::string& ip_address);

/// Stores the policy of this start, and returns the value of the controllers' `policy_file`.
std::string install_policy(const ClusterDirectory& directory, const std::string& policy_text);

/// Starts the controller `state.controllers[index]`.
void start_controller(Launch& launch, const HostState& state, std::size_t index, CardId id,
                      const ControllerOptions& options);

/// Returns whether cards or an etcd member have yet to start.
bool needs_starter(const ClusterDirectory& directory);

/// Starts the supervisor, if the host has one, and the starter, if the directory needs one.
/// Replaces neither. The caller holds the lock.
void start_background_processes(const ClusterDirectory& directory, const HostState& state);

struct StartOutcome {
  StartReport report;
  bool has_all_cards = false;
  /// False if the starter continues in the background.
  bool has_joined = false;
};

/// Starts the cards of `pending`, and waits until they serve. It returns earlier with
/// `options.skips_wait`, or if a cluster that has run before keeps waiting for other hosts, since a
/// script may start those only afterwards. Only `may_need_other_hosts` counts missing cards as
/// that.
StartOutcome finish_host_start(const ClusterDirectory& directory, const HostOptions& options,
                               const PendingStart& pending, bool may_need_other_hosts,
                               HostState& state, Launch& launch, FileDescriptor lock);

/// Returns the start of the first line that `up` and `join` print.
std::string describe_started_cards(CardCounts counts, const StartOutcome& outcome);

/// Stops every process of the directory, and returns how many were running. The caller locks it.
std::size_t stop_host(const ClusterDirectory& directory);

}  // namespace flowring

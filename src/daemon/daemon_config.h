#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/member.h"
#include "cluster/settings.h"
#include "controller/admin/admin.h"

namespace flowring {

inline constexpr int kMaxPollingIntervalFactor = 32;

inline constexpr double kMinCardWeight = 0.01;
inline constexpr double kMaxCardWeight = 100;

/// The keys that only a controller has.
struct ControllerOptions {
  std::string data_directory = ".";
  std::string metadata_store = "sqlite";
  std::vector<std::string> etcd_endpoints;
  std::string etcd_key_prefix = "/flowring/";
  std::string etcd_ca_file;
  std::string etcd_certificate_file;
  std::string etcd_key_file;
  std::string etcd_database_file;
  /// Saves an isolated test network a certificate authority. Off because anyone on the network
  /// could then rewrite the policy. See journal/decisions/metadata-store.md.
  bool etcd_allow_insecure_http = false;
  /// Keeps snapshots from filling etcd's quota. Off because compaction breaks other applications'
  /// watches; `up` sets it for its own members. See journal/decisions/metadata-store.md.
  bool etcd_compact_history = false;
  std::uint64_t start_generation = 1;
  /// A raised `start_generation` then continues a cluster that still runs. Off because a start must
  /// wait for each host's statement that its cards have exited, which only `up` and `join` send, so
  /// `up` sets it. See journal/bugs/launcher/repeated-up-empties-table.md.
  bool rejoin_running_cluster = false;
  std::uint32_t start_delay_ms = 1000;
  std::uint32_t initial_service_card_count = kMinServiceCardCount;
  CardId first_allocated_id = 1;
  std::string policy_file;
  SettingValues initial_settings;
  SettingValues settings;
  std::uint64_t capacity = 0;
  bool replaces_capacity = false;
};

/// A daemon's configuration file. The fields are the keys of docs/configuration.md.
struct DaemonConfig {
  MemberRole role = MemberRole::kServiceCard;
  CardId id = 0;
  NodeAddress address{.host = {}, .ip_address = "127.0.0.1"};
  /// See MemberConfig.
  std::string failure_domain;
  std::string key_file;
  std::string transport = "auto";
  std::uint32_t mtu = 1500;
  /// See TransportConfig::relay_port.
  std::uint16_t relay_port = 0;
  std::uint32_t relay_count = 1;
  std::vector<int> cpus;
  /// Polls without yielding, which saves a system call in each cycle; that gain was not measured.
  /// Off because it would starve another thread on the CPU. `up` sets it for a card that is alone
  /// on its CPU. See journal/decisions/idle-strategy.md.
  bool dedicated_cpu = false;
  /// Lengthens the polling times. At 16, 987 cards on one host carried 7 to 32 M packets/s, and
  /// under 0.5 M before. A card that has a core would only notice events later, so `up` sets a
  /// third of the cards on the fullest CPU. See journal/decisions/crowded-hosts.md.
  std::uint32_t polling_interval_factor = 1;
  /// The CPUs to which the polling thread may move, and the file that names their CpuLoadTable.
  std::vector<int> shared_cpus;
  std::string cpu_load_file;
  /// Of the other threads, and of the polling thread if `cpus` is empty.
  std::vector<int> background_cpus;
  /// While none of these names a running process, the daemon reports that its host is unsupervised.
  std::vector<std::string> supervisor_pid_files;
  std::string log_level = "info";
  std::vector<NodeAddress> controllers;
  double weight = 1;
  /// For a controller, the limit that joining hosts give to a service card of weight 1.
  std::uint64_t record_limit = 10'000'000;
  /// Of a card. See MemberConfig.
  SettingValues min_start_settings;
  /// From the command line. See MemberConfig.
  bool is_restart = false;
  /// In hexadecimal, because a TOML integer is signed. Empty for any cluster.
  std::string cluster_id;
  std::uint64_t expected_generation = 0;
  ControllerOptions controller;
};

/// Returns the subcommand that runs a daemon, such as "service-card".
std::string get_daemon_command(MemberRole role);

std::string format_cluster_id(std::uint64_t cluster_id);
/// Returns 0 for "". Throws std::invalid_argument.
std::uint64_t parse_cluster_id(const std::string& text);

/// Returns the machine's host name, the default of the key `host`.
std::string get_host_name();

/// Throws std::runtime_error that names `source_name`, the line and the key.
DaemonConfig parse_daemon_config(std::string_view text, const std::string& source_name,
                                 MemberRole role);
DaemonConfig load_daemon_config(const std::filesystem::path& path, MemberRole role);

std::string format_daemon_config(DaemonConfig config);

}  // namespace flowring

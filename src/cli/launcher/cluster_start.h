#pragma once

#include "cli/launcher/host_start.h"

namespace flowring {

struct ClusterOptions {
  HostOptions host;
  std::optional<std::uint64_t> capacity;
  /// The service cards of all hosts, which must join before the cluster starts.
  std::uint32_t total_service_card_count = 0;
  /// Empty for the directory's previous store, or SQLite in a new directory.
  std::string metadata_store;
  /// The two other hosts that run a controller and an etcd member.
  std::vector<std::string> controller_peers;
  std::optional<std::string> policy_text;
  SettingValues settings;
  /// 0 for no relays.
  std::optional<std::uint16_t> relay_port;
  std::optional<std::uint32_t> relay_count;
};

/// Implements `up`. Throws std::exception, after stopping the processes that it started.
void start_cluster(const ClusterDirectory& directory, const ClusterOptions& options);

}  // namespace flowring

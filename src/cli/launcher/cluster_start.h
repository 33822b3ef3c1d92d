#pragma once

#include "cli/launcher/control_plane_layout.h"

namespace flowring {

struct ClusterOptions {
  HostOptions host;
  std::optional<std::uint64_t> capacity;
  /// The service cards of all hosts, which must join before the cluster starts.
  std::uint32_t total_service_card_count = 0;
  StoreOptions store;
  std::optional<std::string> policy_text;
  SettingValues settings;
  /// 0 for no relays.
  std::optional<std::uint16_t> relay_port;
  std::optional<std::uint32_t> relay_count;
};

/// The decisions of `up` that need neither the directory nor a port.
struct ClusterPlan {
  CardCounts counts;
  std::uint32_t total_service_card_count = 0;
  std::uint64_t capacity = 0;
  SettingValues timeouts;
  HostState state;
};

/// Implements `up`. Throws std::exception, after stopping the processes that it started.
void start_cluster(const ClusterDirectory& directory, ClusterOptions options);

}  // namespace flowring

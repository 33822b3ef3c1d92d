#pragma once

#include "cli/launcher/control_plane_layout.h"

// Who may create a cluster: `init`, and `up` where no earlier cluster can exist. Both leave the
// marker of get_only_host_marker(), without which no controller writes a log's first entry.

namespace flowring {

/// What the first start after `init` applies, unless its `up` overrides it.
struct InitialValues {
  std::optional<std::string> policy_text;
  SettingValues settings;
};

struct InitOptions {
  HostOptions host;
  StoreOptions store;
  InitialValues values;
  bool is_forced = false;
};

/// Implements `init`. Throws std::exception.
void initialize_cluster(const ClusterDirectory& directory, InitOptions options);

/// Implements `init --config`.
void initialize_controller(const std::filesystem::path& config_path);

/// Returns empty values once the cluster has started.
InitialValues load_initial_values(const ClusterDirectory& directory);

/// Returns whether the directory was copied or restored, so that it may describe an earlier time.
bool is_copy(const ClusterDirectory& directory);
bool is_only_host(const ClusterDirectory& directory);

/// Throws std::runtime_error for a copy off loopback. Its processes would continue its log,
/// without the proof that `up` needs.
void check_directory_is_original(const ClusterDirectory& directory, const HostState& state);

/// Throws std::runtime_error if `up` with `state` would use another store than the cluster's.
/// `etcd_conflict` is the result of place_control_plane().
void check_store_change(const ClusterDirectory& directory, const HostState& previous_state,
                        const std::string& etcd_conflict, HostState& state);

/// Installs the key of `up`, and does the work of `init` if no cluster has had that key. Returns
/// whether that was so.
bool install_first_host_key(const ClusterDirectory& directory, const HostOptions& options,
                            const HostState& previous_state, const HostState& state);

}  // namespace flowring

#pragma once

#include "cli/launcher/host_start.h"

// The metadata store of a cluster and the addresses of its controllers, for `init` and `up`.

namespace flowring {

struct StoreOptions {
  /// Empty for the directory's previous store, or SQLite in a new directory. With etcd, three
  /// controllers survive the loss of one. It is not the default because it needs the etcd program,
  /// and a commit takes 5.7 ms against 0.6 ms. See journal/decisions/metadata-store.md.
  std::string metadata_store;
  /// The two other hosts that run a controller and an etcd member.
  std::vector<std::string> controller_peers;
};

/// Returns the state of the directory's last `init`, `up` or `join`, with the store of the last
/// start that succeeded. Returns a default state for a new directory.
HostState load_previous_state(const ClusterDirectory& directory);

/// Returns how many etcd members `up` runs on this host if the store is etcd.
std::uint32_t count_first_host_etcd_members(const StoreOptions& options);

/// Returns whether `state` is that of the first host of a cluster with controller peers.
bool has_controller_peers(const HostState& state);

/// Sets the options that the command omits to the values that `previous_state` fixes.
void inherit_options(const HostState& previous_state, HostOptions& host, StoreOptions& store);

/// Throws std::invalid_argument for contradictory options.
bool should_use_etcd(const StoreOptions& options, const HostState& previous_state);

/// Sets `controllers` and `etcd_members` of `state`. Returns why the directory's etcd data does not
/// fit them, or "".
std::string place_control_plane(const ClusterDirectory& directory, const StoreOptions& options,
                                const HostState& previous_state, PortAllocator& ports,
                                HostState& state);

/// Moves the directory's metadata stores into a new subdirectory.
void abandon_stores(const ClusterDirectory& directory, bool keeps_sqlite);

/// Returns the options' key, else the directory's, else a new one.
KeyRing choose_key(const ClusterDirectory& directory, const HostOptions& options);

}  // namespace flowring

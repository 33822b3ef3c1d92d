#pragma once

#include "cli/launcher/launch.h"

// How `up` and `join` take the place of the processes that a host ran before.

namespace flowring {

/// Waits until a controller knows whether the cluster is running, and returns that.
bool is_cluster_running(AdminClient& client, const Launch& launch);

/// Restarts this host's controllers if their ids differ from those in `members` (/v1/members), as
/// when the cluster was started with another number of cards on the first host.
void restore_controller_ids(const ClusterDirectory& directory, const HostState& state,
                            const nlohmann::json& members, Launch& launch);

/// Starts cards that replace this host's stopped members, with their ids and ports, and gives any
/// further cards new ids. Those are provisional if the cluster is not running.
void start_joining_cards(const ClusterDirectory& directory, const HostState& state,
                         CardCounts counts, double weight, AdminClient& client, Launch& launch);

/// Removes this host's stopped members that no daemon of the directory replaces. They would keep
/// their share of the ring.
void remove_stale_members(const ClusterDirectory& directory, const HostState& state,
                          AdminClient& client, const Launch& launch);

/// Starts the etcd member `index`. If the other members have a quorum and reject it, because its
/// data is missing or old, it becomes a new member, which copies their data.
void start_etcd_member(const ClusterDirectory& directory, const HostState& state, std::size_t index,
                       Launch& launch);

}  // namespace flowring

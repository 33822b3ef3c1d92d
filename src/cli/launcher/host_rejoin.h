#pragma once

#include "cli/launcher/launch.h"

// How `up` and `join` take the place of the processes that a host ran before.

namespace flowring {

/// Waits until a controller knows whether the cluster is running, and returns that.
bool is_cluster_running(AdminClient& client, const Launch& launch);

/// Returns the first of `count` consecutive unused ids.
CardId allocate_card_ids(AdminClient& client, std::uint32_t count, const Launch& launch);

/// Restarts this host's controllers if their ids differ from those in `members` (/v1/members), as
/// when the cluster was started with another number of cards on the first host.
void restore_controller_ids(const ClusterDirectory& directory, const HostState& state,
                            const nlohmann::json& members, Launch& launch);

/// Starts cards that replace this host's stopped members, with their ids and ports, and gives any
/// further cards new ids. Those are provisional if the cluster is not running.
void start_joining_cards(const ClusterDirectory& directory, const HostState& state,
                         CardCounts counts, double weight, AdminClient& client, Launch& launch);

/// Tells a controller that waits to start the cluster which of this host's members have exited.
void confirm_local_exits(const ClusterDirectory& directory, const HostState& state,
                         AdminClient& client);

/// Removes this host's stopped members that no daemon of the directory replaces. They would keep
/// their share of the ring.
void remove_stale_members(const ClusterDirectory& directory, const HostState& state,
                          AdminClient& client, const Launch& launch);

/// Starts this host's etcd members. If one exits, because its data is missing, old or damaged, it
/// waits for the quorum of the others and becomes a new member, which copies their data.
void start_etcd_members(const ClusterDirectory& directory, const HostState& state, Launch& launch);

}  // namespace flowring

#pragma once

#include "cli/launcher/launch.h"

// When a host's etcd member may start. The disk of a controller peer may be an old image, which
// nothing on the host reveals, so the first quorum after a stop of all hosts must include the
// newest log. The first host's member starts at once. Of the other two, the one with the older log
// is deferred until a controller has the cluster log. See journal/etcd-start-order.md.
//
// A member that is known to be old, empty or damaged is excluded: it is replaced once the other two
// have a quorum. A deferred or excluded member has no pid file, and the host's controller serves
// its wait record to the other hosts.

namespace flowring {

/// Starts, defers or excludes each member of this host. The caller holds the lock.
void start_etcd_members(const ClusterDirectory& directory, const HostState& state, Launch& launch);

/// Defers this host's crashed member if its disk may have been replaced since it ran. The caller
/// holds the lock.
void defer_crashed_etcd_member(const ClusterDirectory& directory, const HostState& state);

/// Returns the index of this host's deferred or excluded member.
std::optional<std::size_t> find_waiting_etcd_member(const ClusterDirectory& directory,
                                                    const HostState& state);

/// Takes one step towards starting that member. Returns true if none remains. Takes the lock.
bool advance_etcd_start(const ClusterDirectory& directory, const HostState& state, Launch& launch);

/// Lets the other two members form a quorum without that of the controller at `ip_address`, and
/// waits until a controller has the cluster log. Throws if that controller answers.
void start_etcd_without_peer(const ClusterDirectory& directory, const HostState& state,
                             const std::string& ip_address);

}  // namespace flowring

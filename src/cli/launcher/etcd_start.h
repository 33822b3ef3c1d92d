#pragma once

#include "cli/launcher/launch.h"

// When a host's etcd member may start. The disk of a controller peer may be an old image, which
// nothing on the host reveals, so a new quorum must include the newest log. A member is therefore
// deferred until the other two have a quorum, or a waiting one has an older log. The oldest of the
// three thus never votes in a first quorum. See journal/decisions/etcd-start-order.md.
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

/// Returns whether that member is deferred, so that this host knows of no quorum.
bool has_deferred_etcd_member(const ClusterDirectory& directory, const HostState& state);

/// Takes one step towards starting that member. Returns true if none remains. Takes the lock.
bool advance_etcd_start(const ClusterDirectory& directory, const HostState& state, Launch& launch);

/// Lets the other two members form a quorum without that of the controller at `ip_address`, and
/// waits for that quorum. Throws if that controller answers.
void start_etcd_without_peer(const ClusterDirectory& directory, const HostState& state,
                             const std::string& ip_address);

}  // namespace flowring

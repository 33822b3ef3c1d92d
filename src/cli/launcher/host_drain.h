#pragma once

#include <functional>
#include <set>

#include "cli/launcher/cluster_directory.h"

// No command stops a running card that holds the last complete copy of a partition while the
// cluster goes on. Every command but `down --no-wait` passes through these functions first. They
// throw std::runtime_error, with the reason, if the cards must keep running.

namespace flowring {

/// Moves the records of the running service cards among `daemons` to other cards. If that is
/// impossible, it returns only if stopping them loses nothing, whichever other hosts stop too.
/// Does not use the directory's lock.
void drain_local_cards(const ClusterDirectory& directory, const HostState& state,
                       const std::vector<DaemonConfig>& daemons);

/// Drains all service cards of this host, and returns the lock under which they can stop.
[[nodiscard]] FileDescriptor drain_host(const ClusterDirectory& directory);

/// Returns the lock under which the local daemons of `ids` can stop: other cards have a complete
/// copy of all their partitions. First calls `drain`, which must drain those that are reachable,
/// because only the leader can serialize concurrent commands.
[[nodiscard]] FileDescriptor prepare_card_stop(const ClusterDirectory& directory,
                                               const std::set<CardId>& ids,
                                               const std::function<void()>& drain);

}  // namespace flowring

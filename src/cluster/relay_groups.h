#pragma once

#include <vector>

#include "cluster/member.h"

namespace flowring {

/// The controller sends an entry to each of `relays`, and each relay passes it to all `targets`.
struct RelayGroup {
  std::vector<NodeId> relays;
  std::vector<NodeId> targets;
};

/// Divides `recipients` into groups. A small cluster is one group without targets. In a large one,
/// each group is on one host and has two unsuspected relays, so one failed relay delays nothing.
std::vector<RelayGroup> make_relay_groups(const std::vector<const Member*>& recipients,
                                          std::size_t max_direct_count);

/// Returns the service card that gives the new `card` its first snapshot: the oldest reachable one
/// of its host, or kNoNode. `members` are in the order in which they joined.
NodeId find_local_snapshot_source(const Member& card, const std::vector<Member>& members);

}  // namespace flowring

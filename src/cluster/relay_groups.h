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

}  // namespace flowring

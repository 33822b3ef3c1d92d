#pragma once

#include "cli/launcher/launch.h"

// A host that hears no running cluster starts its cards with provisional ids, for a new table. The
// earlier cluster may only be cut off, and these functions rejoin it once it is heard.

namespace flowring {

/// Returns once the cluster has started and the ids of this host's daemons are final. Replaces the
/// daemons whose ids the cluster has given to others. The caller must not hold the lock.
void wait_for_final_ids(const ClusterDirectory& directory, const HostState& state, Launch& launch);

/// The supervisor's form of wait_for_final_ids(), which returns at once if nothing is due. It also
/// ends an empty cluster that this host has started beside an earlier one.
void poll_start_conflict(const ClusterDirectory& directory, const HostState& state);

/// The controllers' ids follow the first host's cards, so a start that a controller peer has missed
/// may have changed them. Gives this host's controller its id of a start after both `state` and
/// `checked_generation`, if there is one, or stops it if that start has no controller here. Returns
/// the next call's `checked_generation`.
std::uint64_t renumber_controller_of_earlier_start(const ClusterDirectory& directory,
                                                   const HostState& state,
                                                   std::uint64_t checked_generation = 0);

}  // namespace flowring

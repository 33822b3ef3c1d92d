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

}  // namespace flowring

#pragma once

#include "cluster/entry_builder.h"
#include "controller/assignment_summary.h"
#include "controller/peer_record_table.h"
#include "controller/target_map.h"

// Planned moves. The next step of a partition follows from its assignment and its target alone, so
// a new leader continues a rebalance, and a new target redirects one, without any saved plan.

namespace flowring {

/// Adds the next step toward `targets` for each partition that has no step yet, within the pacing
/// limits of the settings. Adds the transfers and backfills that it starts to `summary`.
void add_move_steps(const ClusterState& state, const TargetMap& targets,
                    const PeerRecordTable& peers, AssignmentSummary& summary,
                    EntryBuilder& builder);

/// Counts the partitions that differ from their target, or have an unfinished transfer or backfill.
std::uint32_t count_moving_partitions(const ClusterState& state, const TargetMap& targets);

}  // namespace flowring

#pragma once

#include "cluster/entry_builder.h"
#include "controller/membership/peer_record_table.h"
#include "controller/placement/assignment_tracker.h"
#include "controller/placement/promotion_pacer.h"
#include "controller/placement/target_map.h"

// Planned moves. The next step of a partition follows from its assignment and its target alone, so
// a new leader continues a rebalance, and a new target redirects one, without any saved plan.

namespace flowring {

/// Returns true if the copies are where `target` puts them, and no transfer or backfill is open.
bool is_at_target(const Assignment& assignment, const TargetRun& target);

/// Adds the next step toward `targets` for each moving partition that has no step yet, within
/// the pacing and gain limits. Adds the transfers and backfills that it starts to `summary`.
void add_move_steps(const ClusterState& state, const TargetMap& targets,
                    const AssignmentTracker& tracker, const PeerRecordTable& peers,
                    PromotionPacer& promotion_pacer, AssignmentSummary& summary,
                    EntryBuilder& builder);

}  // namespace flowring

#pragma once

#include "cluster/entry_builder.h"
#include "controller/placement/assignment_summary.h"
#include "controller/placement/target_map.h"

// A repair can leave all live copies of a partition on one host. The last complete copy of another
// host is then kept as the backup. See docs/protocol.md.

namespace flowring {

/// Returns the card whose copy is the backup after a kMarkComplete, or kNoNode.
NodeId select_backup_holder(const Assignment& assignment, const MemberTable& members);

/// Returns whether the replica of `node` becomes the backup when it is removed.
bool is_replica_needed_as_backup(const Assignment& assignment, NodeId node,
                                 const MemberTable& members);

/// For a partition whose sources are all dead: returns the card of a kRestoreCopy, or kNoNode.
NodeId select_restoration_source(const Assignment& assignment, const MemberTable& members);

/// Drops each backup whose card is dead or draining, or has rejoined and gets no live copy.
void add_backup_drops(const ClusterState& state, const TargetMap& targets,
                      const AssignmentSummary& summary, EntryBuilder& builder);

}  // namespace flowring

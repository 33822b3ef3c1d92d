#pragma once

#include "cluster/entry_builder.h"
#include "controller/placement/target_map.h"

namespace flowring {

/// Returns true if a live copy is on a suspected or dead card, or there is no replica.
bool needs_repair(const Assignment& assignment, const MemberTable& members);

/// Adds a step for every partition that needs a repair, as far as the preconditions allow. A
/// partition with two failed copies needs two entries. `targets` must be current for the builder's
/// members.
void add_repair_steps(const ClusterState& state, const TargetMap& targets, EntryBuilder& builder);

}  // namespace flowring

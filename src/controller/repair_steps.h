#pragma once

#include "cluster/entry_builder.h"
#include "controller/target_map.h"

namespace flowring {

/// Adds a step for every partition that has a copy on a suspected or dead card, as far as the
/// preconditions allow, and for every partition without a replica. A partition with two such copies
/// needs two entries. `targets` must be current for the builder's members.
void add_repair_steps(const ClusterState& state, const TargetMap& targets, EntryBuilder& builder);

}  // namespace flowring

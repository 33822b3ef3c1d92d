#pragma once

#include "conntrack/timeouts.h"
#include "simulation/checks/history.h"
#include "simulation/checks/timeline.h"

namespace flowring::simulation {

struct FlowContext {
  const Timeouts& timeouts;
  Duration max_hold;
  const PartitionTimeline& partition;
  const PolicyTimeline& policy;
};

/// Throws Violation unless one ConnectionModel explains all verdicts of `flow`, with each packet
/// taking effect between its submission and its result. A refused packet must have no effect.
/// A packet that timed out may take effect any number of times. A re-sent one takes effect once and
/// in order, unless its partition has lost records meanwhile.
void check_linearizability(const Flow& flow, const FlowContext& context);

}  // namespace flowring::simulation

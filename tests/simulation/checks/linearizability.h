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
  /// A datagram waits for the opposite direction for two ticks, so for at least an eighth of it.
};

/// Throws Violation unless one ConnectionModel explains all verdicts of `flow`, with each packet
/// taking effect between its submission and its result. A refused packet must have no effect.
/// A packet that timed out may take effect any number of times. A re-sent one takes effect once and
/// in order, unless something other than its client can have changed the record between attempts.
/// For a FIN or an RST, that excuse is limited to a concurrent FIN or RST of the same direction.
void check_linearizability(const Flow& flow, const FlowContext& context);

}  // namespace flowring::simulation

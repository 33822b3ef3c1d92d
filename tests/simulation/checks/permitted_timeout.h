#pragma once

#include "simulation/checks/history.h"
#include "simulation/checks/refusal_monitor.h"
#include "simulation/checks/timeline.h"

namespace flowring::simulation {

/// Returns true if promise 1 lets `operation`, which has just got its result, time out under a
/// single failure. `operation` must be an element of `flow.operations`. `policy_denials` is
/// when the policy may have denied the flow's port.
bool is_permitted_timeout(const Flow& flow, const Operation& operation,
                          const RefusalMonitor& refusals, const Periods& policy_loads,
                          const Periods& policy_denials, Duration max_hold);

}  // namespace flowring::simulation

#pragma once

#include "simulation/checks/history.h"

namespace flowring::simulation {

/// Rule 17. Throws Violation if a client got the verdict of a packet of `flow` before that of an
/// earlier packet of the same ingress. Refusals and timeouts have no order.
void check_verdict_order(const Flow& flow);

}  // namespace flowring::simulation

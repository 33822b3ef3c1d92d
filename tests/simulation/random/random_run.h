#pragma once

#include "simulation/runtime/environment.h"

namespace flowring::simulation {

/// Derives a topology, traffic, operator commands and faults from the environment's seed, and runs
/// them under all checks. Throws Violation, or the exception of a failed check in the product.
void run_random_simulation(Environment& environment, bool has_embedded_clients,
                           bool has_failure_domains, bool has_flow_log);

}  // namespace flowring::simulation

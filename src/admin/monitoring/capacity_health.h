#pragma once

#include <vector>

#include "admin/monitoring/health.h"

namespace flowring {

/// Adds the problems of a capacity that the hosts' memory lowers, or that a failure would exceed.
void check_capacity(const ClusterStatus& status, std::vector<HealthProblem>& problems);

}  // namespace flowring

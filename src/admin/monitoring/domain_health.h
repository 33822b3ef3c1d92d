#pragma once

#include <vector>

#include "admin/monitoring/health.h"

namespace flowring {

/// Adds a problem for each reason why the cluster would not survive the loss of one host or failure
/// domain. A cluster that is in a single one cannot survive that at all, so it gets no warning.
void check_failure_domains(const ClusterStatus& status, std::vector<HealthProblem>& problems);

}  // namespace flowring

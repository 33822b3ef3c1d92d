#pragma once

#include <string>

#include "admin/monitoring/cluster_sample.h"

namespace flowring {

/// Returns the document that dashboard/dashboard.js polls. The page derives rates from two of them.
std::string format_dashboard_json(const ClusterSample& sample);

}  // namespace flowring

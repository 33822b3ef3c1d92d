#pragma once

#include <optional>
#include <string>

#include "admin/monitoring/cluster_sample.h"

namespace flowring {

/// Returns the metrics of docs/monitoring.md in the Prometheus text format. A controller that does
/// not lead has no `sample`, and exports only that fact.
std::string format_metrics(const std::optional<ClusterSample>& sample);

}  // namespace flowring

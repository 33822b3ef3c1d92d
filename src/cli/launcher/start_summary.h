#pragma once

#include "cli/launcher/cluster_start.h"

namespace flowring {

/// Prints the result of `up`. Each figure is the cluster's, not the command's, and each option that
/// the cluster has not applied gets a warning.
void print_start_summary(const ClusterDirectory& directory, const ClusterOptions& options,
                         const ClusterPlan& plan, const StartOutcome& outcome);

}  // namespace flowring

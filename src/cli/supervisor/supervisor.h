#pragma once

#include <string>

#include "cli/launcher/cluster_directory.h"

namespace flowring {

/// Runs as the process `own_name` of `directory` until its pid file no longer names it. The
/// supervisor restarts every other process that has files there and is not running, and its guard
/// restarts the supervisor.
///
/// Commands stop and start processes themselves, under the directory's lock. The supervisor
/// restarts one only under that lock, so it never undoes or repeats a command's step.
void run_supervisor(const ClusterDirectory& directory, const std::string& own_name);

}  // namespace flowring

#pragma once

#include <stop_token>
#include <string>

#include "cli/launcher/cluster_directory.h"

namespace flowring {

/// Until `stop_token` is set, kills the controller or relay `process_name` whenever its polling
/// thread hangs. That thread never waits for the metadata store or for an HTTP client.
void watch_for_hangs(const std::stop_token& stop_token, const ClusterDirectory& directory,
                     const std::string& process_name);

}  // namespace flowring

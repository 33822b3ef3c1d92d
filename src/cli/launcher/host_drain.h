#pragma once

#include "cli/launcher/cluster_directory.h"

namespace flowring {

/// Moves the records of this host's service cards to other hosts, so that hosts that stop together
/// lose none. Does nothing if no other host has a reachable service card. Prints a warning and
/// returns if the drain is refused or makes no progress. The caller holds the directory's lock.
void drain_host(const ClusterDirectory& directory);

}  // namespace flowring

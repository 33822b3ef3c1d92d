#pragma once

#include "cli/launcher/cluster_directory.h"

namespace flowring {

struct RotationOptions {
  /// By default, as the present key.
  std::optional<bool> encrypts_links;
  /// For each step.
  std::uint32_t timeout_s = 300;
};

struct RotationResult {
  AccessKey key;
  /// As "NAME (IP_ADDRESS)". They need a copy of the key file.
  std::vector<std::string> down_hosts;
};

/// Replaces the access key of the running cluster, or finishes an interrupted rotation. Prints
/// what it waits for on standard error. Throws std::runtime_error, after which the cluster works
/// in the step that it has reached.
RotationResult rotate_cluster_key(const ClusterDirectory& directory,
                                  const RotationOptions& options);

}  // namespace flowring

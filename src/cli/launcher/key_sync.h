#pragma once

#include <stop_token>

#include "cli/launcher/cluster_directory.h"

namespace flowring {

/// How often a host without a controller asks whether a rotation has begun.
inline constexpr Duration kIdleSyncInterval = std::chrono::seconds(3);

/// The state of a controller's host.
struct ControllerKeyReport {
  std::string ip_address;
  KeyRing ring;
  bool is_etcd_current = false;
  std::string problem;
};

struct KeySyncResult {
  /// This host's, afterwards.
  KeyRing ring;
  /// Of the controllers that answered.
  std::vector<ControllerKeyReport> reports;
};

/// Gives this host and the controllers the newest of their key rings. Then restarts at most one
/// etcd member that trusts other authorities, if it is that member's turn. It never advances a
/// rotation. Throws std::runtime_error, and HttpError if no controller answers.
KeySyncResult synchronize_host_keys(const ClusterDirectory& directory, const AdminClient& client);

/// Repeats synchronize_host_keys() until `stop_token` is set. Logs each new error.
void follow_key_rotations(const std::stop_token& stop_token, const ClusterDirectory& directory,
                          const AdminClient& client);

}  // namespace flowring

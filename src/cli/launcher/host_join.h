#pragma once

#include "cli/launcher/host_start.h"

namespace flowring {

struct JoinOptions {
  HostOptions host;
  /// ADDRESS or ADDRESS:PORT of any controller.
  std::string controller;
  double weight = 1;
};

/// Implements `join`. Throws std::exception, after stopping the processes that have not joined.
void join_cluster(const ClusterDirectory& directory, const JoinOptions& options);

/// Raises the cluster's timeouts as `join` does, if `added_counts` more cards crowd this host's
/// cores.
void raise_timeouts_for_added_cards(const ClusterDirectory& directory, CardCounts added_counts,
                                    AdminClient& client, const Launch& launch);

}  // namespace flowring

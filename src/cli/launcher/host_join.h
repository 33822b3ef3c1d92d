#pragma once

#include "cli/launcher/host_start.h"

namespace flowring {

struct JoinOptions {
  HostOptions host;
  /// ADDRESS or ADDRESS:PORT of any controller.
  std::string controller;
  double weight = 1;
  /// Replaces `host.cpus`.
  std::optional<CpuLayout> cpu_layout = {};
};

/// Implements `join`. Throws std::exception, after stopping the processes that have not joined.
void join_cluster(const ClusterDirectory& directory, const JoinOptions& options);

/// Gives a host that still waits for its PendingStart the options of the later start `generation`.
/// `bootstrap_files` is /v1/bootstrap. The caller holds the lock.
void follow_later_start(const ClusterDirectory& directory, const nlohmann::json& bootstrap_files,
                        std::uint64_t generation, const PendingStart& pending, HostState& state,
                        Launch& launch);

/// Repeats this host's `join` if `init` has created the cluster of `report` since its cards
/// started, so that their ids and its controller mean nothing there. Returns whether it did. Throws
/// if one of those cards is running.
bool rejoin_recreated_cluster(const ClusterDirectory& directory, const StartReport& report);

/// Returns false if no controller leads yet, which may take this host's cards.
bool try_raise_timeouts(AdminClient& client, const SettingValues& timeouts);

/// Raises the cluster's timeouts as `join` does, if `added_counts` more cards crowd this host's
/// cores.
void raise_timeouts_for_added_cards(const ClusterDirectory& directory, CardCounts added_counts,
                                    AdminClient& client, const Launch& launch);

}  // namespace flowring

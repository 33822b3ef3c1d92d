#pragma once

#include "cli/launcher/launch.h"
#include "cli/launcher/start_watcher.h"

namespace flowring {

/// Starts the cards of the directory's PendingStart, once the cluster's log can give them ids. Each
/// step follows from the directory and the log, so another process can continue after any of them.
class HostStarter {
 public:
  /// The references must outlive the starter. `launch` must refer to `state`, which follows the
  /// options of a repeated `up`.
  HostStarter(const ClusterDirectory& directory, HostState& state, Launch& launch);

  /// Takes the steps that are possible now. Returns true, and commits the launch, once every daemon
  /// is a member. Takes the lock. Throws HttpError while no controller answers.
  bool advance_start();
  /// The steps that follow, which need a leader.
  void finish_start();

  bool has_all_cards() const { return has_all_cards_; }
  const StartWatcher& get_watcher() const { return watcher_; }

 private:
  /// Throws if `down` has ended this start.
  FileDescriptor acquire_lock() const;
  void remove_misdirected_cards(const nlohmann::json& members);
  void start_missing_cards(const nlohmann::json& members);
  CardCounts count_missing_cards() const;
  bool is_member(const DaemonConfig& daemon, const nlohmann::json& members) const;
  /// Lets other commands reach the controllers.
  void ensure_client_config() const;
  AdminClient connect_to_all() const;

  const ClusterDirectory& directory_;
  HostState& state_;
  Launch& launch_;
  const PendingStart pending_;
  StartWatcher watcher_{directory_, state_};
  bool has_all_cards_ = false;
  /// Empty until the first attempt.
  std::optional<bool> are_timeouts_raised_;
};

/// Waits until the cluster runs, and the directory has no PendingStart. Starts the starter if that
/// has exited.
void wait_for_cluster_start(const ClusterDirectory& directory, const HostState& state,
                            StartWatcher& watcher, const Launch& launch);

/// The main function of the process that continues a start after `up` or `join` has returned.
void run_starter(const ClusterDirectory& directory);

}  // namespace flowring

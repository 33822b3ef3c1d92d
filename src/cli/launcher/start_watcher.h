#pragma once

#include <string>

#include "cli/launcher/cluster_directory.h"

namespace flowring {

/// One controller's /v1/leader. See StartStatus.
struct StartReport {
  NodeAddress controller;
  /// Empty while the controller has no log.
  std::string cluster_id;
  /// Of the log's last table, or 0 if it has had none.
  std::uint64_t start_generation = 0;
  std::uint64_t expected_generation = 0;
  CardId first_controller_id = 0;
  bool is_started = false;
  bool is_stop_proven = false;
  std::string wait_reason;

  /// Whether the controller's log is certainly the newest, so that cards may take ids from it.
  bool admits_cards() const { return is_started || is_stop_proven; }
};

/// Follows the start of the cluster for a command that waits. Methods throw HttpError.
class StartWatcher {
 public:
  /// The references must outlive the watcher.
  StartWatcher(const ClusterDirectory& directory, const HostState& state);

  /// Queries the controllers, and prints each lasting wait reason to standard error.
  void update_report();
  /// States which of this host's members have exited, if the start still needs that.
  void confirm_local_exits() const;

  const StartReport& get_report() const { return report_; }
  /// Returns a client of the controller that gave the report.
  AdminClient connect() const { return {{report_.controller}, directory_.get_key_path()}; }
  /// How long the current wait reason has lasted, or 0 without one.
  Duration get_wait_duration() const;

 private:
  StartReport query_controller(const NodeAddress& controller) const;
  StartReport query_controllers() const;

  const ClusterDirectory& directory_;
  const HostState& state_;
  StartReport report_;
  TimePoint reason_time_;
  std::string printed_reason_;
};

}  // namespace flowring

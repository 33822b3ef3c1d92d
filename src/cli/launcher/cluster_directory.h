#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "admin/certificates.h"
#include "cli/launcher/host_state.h"
#include "cli/launcher/process.h"
#include "daemon/local_marker.h"
#include "transport/file_descriptor.h"

namespace flowring {

/// Returns the name of a daemon's files, such as "service-card-7".
std::string get_process_name(const DaemonConfig& config);

CardCounts count_cards(const std::vector<DaemonConfig>& daemons);

/// The files of one cluster on one host; docs/configuration.md lists them. Methods throw
/// std::runtime_error.
class ClusterDirectory {
 public:
  explicit ClusterDirectory(const std::filesystem::path& path);

  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_key_path() const { return path_ / "cluster.key"; }
  TlsFiles get_tls_files() const { return TlsFiles(path_ / "tls"); }
  std::filesystem::path get_config_path(const std::string& process_name) const;
  std::filesystem::path get_log_path(const std::string& process_name) const;
  std::filesystem::path get_pid_path(const std::string& process_name) const;
  /// Valid from the first start on, except in a copy of the directory. Requires the key file.
  LocalMarker get_original_marker() const;

  /// Creates the directory and its subdirectories, accessible to their owner alone.
  void create_directories() const;
  /// Returns a new subdirectory for the files of a metadata store that this host gives up.
  std::filesystem::path create_abandoned_store_directory() const;
  /// Throws if another user ran `up` or `join` here, or if the processes run in another PID
  /// namespace. This process could then not stop them.
  void check_owner() const;
  /// Waits until no other command starts or stops processes here. Closing the result unlocks.
  /// Files that this process and its children create afterwards are private. Checks the owner.
  [[nodiscard]] FileDescriptor acquire_lock() const;
  /// Until the result is closed, the supervisor restarts no card.
  [[nodiscard]] FileDescriptor suspend_card_restarts() const;
  bool are_card_restarts_suspended() const;
  /// Until the result is closed, wait_for_launches() waits.
  [[nodiscard]] FileDescriptor register_launch() const;
  /// Waits up to 10 s until no command is starting processes here, so that none locks a port. The
  /// caller must not hold the result of acquire_lock(), which they may need.
  void wait_for_launches() const;

  bool has_host_state() const;
  HostState load_host_state() const;
  void save_host_state(const HostState& state) const;
  bool has_pending_start() const;
  PendingStart load_pending_start() const;
  void save_pending_start(const PendingStart& pending) const;
  void remove_pending_start() const;
  /// Makes the names of the files that a restart needs survive a power loss.
  /// The caller holds the lock.
  void sync_directories() const;

  /// Returns nothing for a process that is neither a card nor a controller.
  std::optional<DaemonConfig> find_daemon_config(const std::string& process_name) const;
  /// Returns the daemons of this host, running or not, by id.
  std::vector<DaemonConfig> load_daemon_configs() const;
  /// Returns the sorted names of the processes that were started and not stopped, running or not.
  std::vector<std::string> list_process_names() const;
  bool is_process_running(const std::string& process_name) const;
  std::size_t count_running_processes() const;
  /// Stops the processes, and deletes their pid and configuration files.
  void remove_processes(const std::vector<std::string>& process_names) const;

  /// Returns a client of the cluster's controllers. Throws if this host is down.
  AdminClient connect() const;

 private:
  std::filesystem::path path_;
};

}  // namespace flowring

#pragma once

#include <filesystem>
#include <list>
#include <memory>
#include <shared_mutex>
#include <string>

#include "controller/log/store_request.h"
#include "daemon/daemon_config.h"
#include "store/etcd_member_monitor.h"

namespace flowring {

/// Runs a controller's store requests, and keeps disk space in reserve for them. Background
/// requests have their own connection, so one thread may run those while another runs all other
/// requests.
///
/// A corrupt store reads as an empty one. It stays untouched until a snapshot restores it.
class StoreRunner {
 public:
  /// `options` must outlive the runner. Throws StoreError if it cannot open an SQLite store. etcd
  /// may start later than the controller, so the requests connect to it.
  explicit StoreRunner(const ControllerOptions& options);

  /// Blocks. Throws StoreFormatError, also for the first entry of a new log in a corrupt store.
  /// Returns any other failure.
  StoreResult run_request(const StoreRequest& request);

  /// Returns why a value of `byte_count` bytes would take the space of later failovers, or "".
  /// Thread-safe.
  std::string find_write_refusal(std::size_t byte_count) const;
  /// See ClusterStatus::store_member_problems. Thread-safe.
  std::vector<std::string> list_member_problems() const;

 private:
  std::unique_ptr<MetadataStore> open_store(bool is_background) const;
  /// Opens the connection if needed. Throws StoreError.
  StoreResult execute_request(const StoreRequest& request);
  void quarantine_corrupt_database();
  bool uses_sqlite() const { return options_.metadata_store == "sqlite"; }
  std::string find_space_shortage(std::size_t byte_count) const;
  void reserve_space() const;

  const ControllerOptions& options_;
  /// The file that grows with each commit. Empty if it is on another host.
  std::filesystem::path growing_file_;
  /// Shared during a request. Exclusive to change `corruption_`, or to close both connections.
  std::shared_mutex mutex_;
  /// Describes the corruption that was found, if any.
  std::string corruption_;
  std::unique_ptr<MetadataStore> log_store_;
  std::unique_ptr<MetadataStore> background_store_;
  std::list<EtcdMemberMonitor> member_monitors_;
};

}  // namespace flowring

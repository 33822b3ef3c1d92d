#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "cli/launcher/cluster_directory.h"
#include "traffic/bridge/bridge_report.h"

namespace flowring {

/// Sends a bridge's latest report to every controller once a second, from its own thread. It reads
/// the cluster directory each time, so it follows new addresses and a new key. Thread-safe.
class BridgeReporter {
 public:
  explicit BridgeReporter(const std::filesystem::path& directory);

  /// The first call waits up to a second for the report to be sent.
  void publish_report(const bridge::BridgeReport& report);
  /// Stops reporting, and removes the bridge from `status`. Otherwise it would be shown as missing.
  void withdraw_report();

 private:
  void send_reports(const std::stop_token& stop_token);

  ClusterDirectory directory_;
  std::mutex mutex_;
  std::condition_variable_any state_changed_;
  std::optional<bridge::BridgeReport> report_;
  bool has_new_state_ = false;
  bool has_sent_report_ = false;  ///< Successfully or not.
  std::jthread thread_;
};

/// Removes a bridge from `status`. Returns false if no controller lists it, and throws if none
/// answers.
bool remove_bridge(const ClusterDirectory& directory, const std::string& name);

}  // namespace flowring

#pragma once

#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <vector>

#include "base/recent_counts.h"
#include "traffic/bridge/bridge_report.h"

namespace flowring {
namespace bridge {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DeviceReport, name, link, frame_counts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BridgeReport, name, host, pid, backend, state, failure_reason,
                                   thread_count, uptime_seconds, busy_seconds, pending_frame_count,
                                   devices)

}  // namespace bridge

/// The latest report of each bridge. Bridges are not members of the cluster: each reports to every
/// controller, which keeps the reports in memory only. Thread-safe.
class BridgeRegistry {
 public:
  static constexpr std::chrono::seconds kReportInterval{1};
  static constexpr std::chrono::seconds kReportTimeout{5};
  static constexpr std::size_t kMaxBridgeCount = 4096;

  /// Replaces the report of the same name. Throws std::invalid_argument if `report` is invalid or
  /// the registry is full.
  void store_report(bridge::BridgeReport report, TimePoint now);
  /// Returns false if there is no such bridge.
  bool remove_report(const std::string& name);
  /// Sorted by name. A bridge that has not reported within kReportTimeout has the state "missing".
  std::vector<bridge::BridgeReport> list_reports(TimePoint now) const;

 private:
  struct Entry {
    bridge::BridgeReport report;
    TimePoint time;
    RecentCounts<std::string> lost_counts;
  };

  mutable std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace flowring

#include "admin/bridge_registry.h"

#include <fmt/core.h>

#include <stdexcept>

namespace flowring {
namespace {

std::map<std::string, std::uint64_t> sum_lost_frames(const bridge::BridgeReport& report) {
  std::map<std::string, std::uint64_t> counts;
  for (const bridge::DeviceReport& device : report.devices) {
    for (const auto& [outcome, count] : device.frame_counts) {
      if (bridge::is_loss_outcome(outcome)) counts[outcome] += count;
    }
  }
  return counts;
}

}  // namespace

void BridgeRegistry::store_report(bridge::BridgeReport report, TimePoint now) {
  constexpr std::size_t kMaxReportBytes = 16384;
  // Prometheus rejects two series with the same labels.
  if (report.name.empty() || report.devices[0].name == report.devices[1].name ||
      nlohmann::json(report).dump().size() > kMaxReportBytes) {
    throw std::invalid_argument(
        fmt::format("a report needs a name and two different devices, and has at most {} bytes",
                    kMaxReportBytes));
  }
  const std::lock_guard lock(mutex_);
  if (entries_.size() == kMaxBridgeCount && !entries_.contains(report.name)) {
    throw std::invalid_argument(fmt::format("a cluster lists at most {} bridges", kMaxBridgeCount));
  }
  Entry& entry = entries_[report.name];
  if (report.pid != entry.report.pid) entry.lost_counts = {};
  report.recent_lost_counts = entry.lost_counts.record_totals(sum_lost_frames(report), now);
  entry.report = std::move(report);
  entry.time = now;
}

bool BridgeRegistry::remove_report(const std::string& name) {
  const std::lock_guard lock(mutex_);
  return entries_.erase(name) != 0;
}

std::vector<bridge::BridgeReport> BridgeRegistry::list_reports(TimePoint now) const {
  std::vector<bridge::BridgeReport> reports;
  const std::lock_guard lock(mutex_);
  for (const auto& [name, entry] : entries_) {
    bridge::BridgeReport& report = reports.emplace_back(entry.report);
    if (now - entry.time > kReportTimeout) {
      report.state = "missing";
      report.failure_reason = fmt::format("no report for {:.0f} s", to_seconds(now - entry.time));
    }
  }
  return reports;
}

}  // namespace flowring

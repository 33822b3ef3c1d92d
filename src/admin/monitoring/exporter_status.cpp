#include "admin/monitoring/exporter_status.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace flowring {

std::vector<ExporterStatus> summarize_exporters(const ClusterStatus& status) {
  std::vector<ExporterStatus> exporters;
  for (const auto& [name, id] : status.flow_exporters) {
    ExporterStatus& exporter = exporters.emplace_back(ExporterStatus{name});
    for (const MemberStatus& card : status.service_cards) {
      for (const FlowLogStatistics& log : card.statistics.flow_logs) {
        // A suspected card's partitions have other owners.
        if (log.exporter_id != id || !card.member.is_reachable()) continue;
        // A card that has just joined has had no request yet.
        exporter.is_running |= log.is_read;
        exporter.has_recent_loss |= log.has_recent_loss;
        exporter.buffer_used_fraction = std::max(exporter.buffer_used_fraction,
                                                 static_cast<double>(log.buffer_used_bytes) /
                                                     static_cast<double>(log.buffer_limit_bytes));
        exporter.buffered_record_count += log.buffered_record_count;
        exporter.lost_record_count += log.lost_record_count;
        exporter.lost_log_record_count += log.lost_log_record_count;
      }
    }
  }
  return exporters;
}

void to_json(nlohmann::json& output, const ExporterStatus& exporter) {
  output = {{"name", exporter.name},
            {"state", exporter.is_running ? "running" : "stopped"},
            {"buffer_used_fraction", exporter.buffer_used_fraction},
            {"buffered_record_count", exporter.buffered_record_count},
            {"lost_record_count", exporter.lost_record_count},
            {"lost_log_record_count", exporter.lost_log_record_count}};
}

void check_exporters(const ClusterStatus& status, std::vector<HealthProblem>& problems) {
  constexpr double kWarningFraction = 0.5;
  // A record that does not fit leaves a few bytes unused.
  constexpr double kFullFraction = 0.99;
  for (const ExporterStatus& exporter : summarize_exporters(status)) {
    const auto add_problem = [&](HealthState severity, std::string_view kind, std::string message) {
      problems.push_back({severity, kind, std::move(message), {{"exporter", exporter.name}}});
    };
    const std::string remedy =
        exporter.is_running
            ? "divide its work with `flowring export --share`, or speed up its output"
            : fmt::format(
                  "it is not running, or its output is blocked. Start it, or run `flowring "
                  "export forget {}`",
                  exporter.name);
    if (exporter.lost_record_count != 0 &&
        (exporter.has_recent_loss || exporter.buffer_used_fraction >= kFullFraction)) {
      add_problem(
          HealthState::kCritical, "flow_records_lost",
          fmt::format("the buffer of exporter {} has overflowed, and {} connections are "
                      "missing from its log: {}",
                      exporter.name, fmt::group_digits(exporter.lost_record_count), remedy));
    } else if (!exporter.is_running || exporter.buffer_used_fraction >= kWarningFraction) {
      add_problem(HealthState::kWarning, "exporter_behind",
                  fmt::format("{} records wait for exporter {}, in {:.0f}% of its buffer: {}",
                              fmt::group_digits(exporter.buffered_record_count), exporter.name,
                              100 * exporter.buffer_used_fraction, remedy));
    }
  }
}

}  // namespace flowring

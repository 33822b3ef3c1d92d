#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "admin/monitoring/health.h"

namespace flowring {

/// One exporter's flow log in the whole cluster. See FlowLogStatistics.
struct ExporterStatus {
  std::string name;
  bool is_running = false;
  bool has_recent_loss = false;
  /// Of the fullest card.
  double buffer_used_fraction = 0;
  std::uint64_t buffered_record_count = 0;
  std::uint64_t lost_record_count = 0;
  std::uint64_t lost_log_record_count = 0;
};

std::vector<ExporterStatus> summarize_exporters(const ClusterStatus& status);

void to_json(nlohmann::json& output, const ExporterStatus& exporter);

/// Adds the problems of exporters that have stopped, fall behind or have lost records.
void check_exporters(const ClusterStatus& status, std::vector<HealthProblem>& problems);

}  // namespace flowring

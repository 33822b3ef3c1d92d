#pragma once

#include <atomic>
#include <filesystem>
#include <functional>

#include "cluster/flow_exporters.h"
#include "export/collector_output.h"

namespace flowring {

struct ExporterConfig {
  enum class Format : std::uint8_t { kJson, kIpfix, kSyslog };

  /// Has client.toml and cluster.key.
  std::filesystem::path directory;
  Format format = Format::kJson;
  /// For kJson.
  std::filesystem::path output_path;
  /// For the other formats.
  CollectorConfig collector;
  /// The process reads part `share_index`, from 0, of `share_count` equal parts of the ring.
  std::uint32_t share_index = 0;
  std::uint32_t share_count = 1;
};

/// Writes the flow log to the output until `is_stopped`, and returns the number of records. It
/// calls `register_exporter` once the output is open. Throws std::exception.
std::uint64_t run_exporter(const ExporterConfig& config,
                           const std::function<ExporterId()>& register_exporter,
                           const std::atomic<bool>& is_stopped);

}  // namespace flowring

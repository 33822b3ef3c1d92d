#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <string>

#include "base/text_file.h"

namespace flowring {

/// Has the last `start_generation` with which a controller has seen the cluster run.
inline constexpr const char* kStartRecordFileName = "started-generation";

/// Exists while the launcher keeps this host's etcd member stopped. See cli/launcher/etcd_start.h.
inline constexpr const char* kEtcdWaitFileName = "processes/etcd-wait.json";

/// `restart --without-peer` holds an exclusive flock(2) on it, so the override ends with that
/// process, however it exits.
inline constexpr const char* kEtcdOverrideFileName = "processes/etcd-override.lock";

inline bool has_start_record(const std::filesystem::path& data_directory,
                             std::uint64_t generation) {
  const std::filesystem::path path = data_directory / kStartRecordFileName;
  return std::filesystem::exists(path) && read_text_file(path) == std::to_string(generation) + "\n";
}

/// Returns 0 without a record.
inline std::uint64_t read_start_record(const std::filesystem::path& data_directory) {
  std::uint64_t generation = 0;
  std::ifstream(data_directory / kStartRecordFileName) >> generation;
  return generation;
}

inline void write_start_record(const std::filesystem::path& data_directory,
                               std::uint64_t generation) {
  write_text_file(data_directory / kStartRecordFileName, std::to_string(generation) + "\n");
  sync_directory(data_directory);
}

}  // namespace flowring

#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "base/device_path.h"
#include "conntrack/record_summary.h"
#include "flowring/verdict.h"

namespace flowring {

class Policy;

/// Decides loaded records: a cluster, or a policy alone in a dry run. Not thread-safe. Its
/// functions throw std::runtime_error if the cluster does not answer, or has no room for a path.
class LoadTarget {
 public:
  virtual ~LoadTarget() = default;

  /// Returns the `device_path_id` for records with these devices.
  std::uint8_t find_or_add_path(const DevicePath& path);
  /// Indexed by `device_path_id`.
  const std::vector<DevicePath>& get_paths() const { return paths_; }

  /// Returns the verdicts of kLoadRecord commands: see run_record_commands().
  virtual std::vector<Verdict> load_records(std::span<const RecordSummary> records) = 0;

 private:
  /// `path` gets the next id unless this throws.
  virtual void register_path(const DevicePath& /*path*/) {}

  std::vector<DevicePath> paths_{kUnnamedDevicePath};
};

/// Connects to the cluster whose client.toml and cluster.key are in `directory`.
std::unique_ptr<LoadTarget> make_cluster_target(const std::filesystem::path& directory);

/// Stores nothing, and answers as an empty cluster with `policy` and enough capacity does.
std::unique_ptr<LoadTarget> make_dry_run_target(std::shared_ptr<const Policy> policy);

}  // namespace flowring

#pragma once

#include <filesystem>
#include <functional>

#include "traffic/generator/report.h"
#include "traffic/generator/worker_process.h"

namespace flowring::generator {

/// Called in the parent process, while the workers run.
struct RunCallbacks {
  /// Returning true ends the load early. The final probe still runs.
  std::function<bool()> is_stop_requested;
  std::function<void()> handle_measurement_start;
  std::function<void()> handle_measurement_end;
};

/// Runs the generator against the cluster in `cluster_directory`, and prints its progress on
/// standard error. It forks, so the caller must have no other threads. Throws std::exception on
/// invalid options or if a worker fails; wrong verdicts are part of the report.
Report run_generator(GeneratorOptions options, const std::filesystem::path& cluster_directory,
                     const RunCallbacks& callbacks);

/// As run_generator(), with any environment. `options` must be valid and have a worker count.
/// Divides `cpus` among the workers. If there are too few, no worker is pinned.
Report run_workers(const GeneratorOptions& options, const WorkerConfig& config,
                   const std::vector<int>& cpus, const RunCallbacks& callbacks);

}  // namespace flowring::generator

#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "traffic/generator/environment.h"
#include "traffic/generator/options.h"
#include "traffic/generator/shared_state.h"

namespace flowring::generator {

struct WorkerContext;

/// Returns an environment that submits descriptors to the cluster through a Client.
std::unique_ptr<Environment> create_client_environment(const WorkerContext& context);

struct WorkerConfig {
  std::filesystem::path cluster_directory;
  std::uint32_t worker_index = 0;
  /// CPUs that no card or other worker uses. If empty, the worker is not pinned and yields.
  std::vector<int> cpus;
  /// Open with O_APPEND, or -1.
  int history_descriptor = -1;
  /// Runs in the worker process.
  std::function<std::unique_ptr<Environment>(const WorkerContext&)> create_environment =
      create_client_environment;
};

struct WorkerContext {
  const GeneratorOptions& options;
  const WorkerConfig& config;
  const RunControl& control;
  WorkerOutput& output;
};

/// A child process that calls run_worker() on its own Environment. It is killed if this object is
/// destroyed, or the parent exits, first. The parent must have no other threads when it forks.
class WorkerProcess {
 public:
  /// Throws std::system_error.
  WorkerProcess(const GeneratorOptions& options, const WorkerConfig& config,
                const RunControl& control, WorkerOutput& output);
  ~WorkerProcess();
  WorkerProcess(const WorkerProcess&) = delete;
  WorkerProcess& operator=(const WorkerProcess&) = delete;

  /// Does not block. Throws std::runtime_error with the worker's message if it has failed.
  bool has_finished();

 private:
  const WorkerOutput& output_;
  /// 0 after the process was reaped.
  pid_t pid_ = 0;
};

}  // namespace flowring::generator

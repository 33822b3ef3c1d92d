#pragma once

#include "simulation/runtime/environment.h"

namespace flowring::simulation {

struct SeedOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  std::uint32_t job_count = 1;
  /// No further seed starts after this many failures.
  std::size_t max_failure_count = 20;
  int trace_level = 0;
  /// One or more clients of each seed steer their own packets.
  bool has_embedded_clients = false;
  /// The hosts are in failure domains, which fail as a whole.
  bool has_failure_domains = false;
  /// Exporters read the flow log, and restart or crash.
  bool has_flow_log = false;
};

struct SeedResults {
  std::uint64_t run_count = 0;
  /// The error message of each failed seed.
  std::map<std::uint64_t, std::string> failures;
  ProbeCounts probe_counts;
};

/// Runs run_random_simulation() for consecutive seeds on `job_count` threads.
SeedResults run_seeds(const SeedOptions& options);

}  // namespace flowring::simulation

#include <CLI/CLI.hpp>
#include <ctime>

#include "simulation/random/seed_runner.h"

int main(int argc, char** argv) {
  flowring::simulation::SeedOptions options;
  bool prints_probes = false;
  CLI::App app("Runs Flowring's state machines under seeded random faults");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.first_seed, "The first seed");
  app.add_option("--count", options.seed_count, "The number of seeds")->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "The number of threads")->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber);
  app.add_flag("--embedded", options.has_embedded_clients, "Let some clients steer their packets");
  app.add_flag("--domains", options.has_failure_domains, "Group the hosts into failure domains");
  app.add_flag("--flow-log", options.has_flow_log, "Run exporters, and check their records");
  app.add_flag("--trace", options.trace_level,
               "Print faults, log entries and packets; if given twice, messages too");
  app.add_flag("--probes", prints_probes, "Print how often each rare event occurred");
  CLI11_PARSE(app, argc, argv);

  const flowring::simulation::SeedResults results = run_seeds(options);
  if (prints_probes) {
    for (const auto& [name, count] : results.probe_counts) {
      fmt::print("{:>12} {}\n", count, name);
    }
  }
  for (const auto& [seed, error_message] : results.failures) {
    fmt::print("seed {}: {}\n", seed, error_message);
  }
  const double cpu_ms = 1e3 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  fmt::print("{} of {} seeds failed; {:.1f} ms of CPU per seed\n", results.failures.size(),
             results.run_count, cpu_ms / static_cast<double>(results.run_count));
  return results.failures.empty() ? 0 : 1;
}

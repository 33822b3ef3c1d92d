#include "simulation/random/seed_runner.h"

#include <mutex>
#include <thread>

#include "simulation/random/random_run.h"

namespace flowring::simulation {
namespace {

constexpr std::uint64_t kProgressInterval = 10'000;

/// Returns the error message, or an empty string.
std::string run_seed(Environment& environment, const SeedOptions& options) {
  try {
    run_random_simulation(environment, options.has_embedded_clients, options.has_failure_domains,
                          options.has_flow_log);
    return {};
  } catch (const std::exception& error) {
    return fmt::format("{} (at {:.3f} ms)", error.what(), to_milliseconds(environment.get_time()));
  }
}

}  // namespace

SeedResults run_seeds(const SeedOptions& options) {
  SeedResults results;
  std::mutex mutex;
  const auto run_job = [&] {
    std::unique_lock lock(mutex);
    while (results.run_count < options.seed_count &&
           results.failures.size() < options.max_failure_count) {
      const std::uint64_t seed = options.first_seed + results.run_count++;
      if (results.run_count % kProgressInterval == 0) {
        fmt::print(stderr, "{} seeds, {} failed\n", results.run_count, results.failures.size());
      }
      lock.unlock();
      Environment environment(seed, options.trace_level);
      const std::string error_message = run_seed(environment, options);
      lock.lock();
      if (!error_message.empty()) {
        results.failures[seed] = error_message;
      }
      for (const auto& [name, count] : environment.probe_counts) {
        results.probe_counts[name] += count;
      }
    }
  };
  std::vector<std::jthread> threads(options.job_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread(run_job);
  }
  threads.clear();
  return results;
}

}  // namespace flowring::simulation

#include "traffic/generator/generator.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cmath>
#include <list>
#include <span>
#include <thread>

#include "client/client_config.h"
#include "traffic/generator/history.h"
#include "traffic/generator/worker_process.h"
#include "transport/file_descriptor.h"

namespace flowring::generator {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 5ms;
constexpr Duration kProgressInterval = 2s;
/// Lets every worker read the start time before its first packet is due.
constexpr Duration kStartDelay = 20ms;

/// Returns `count` default values in memory that forked processes share.
template <typename Value>
std::shared_ptr<Value> allocate_shared_values(std::size_t count) {
  static_assert(std::is_trivially_destructible_v<Value>);
  const std::size_t byte_count = count * sizeof(Value);
  void* memory =
      mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    throw std::bad_alloc();
  }
  std::uninitialized_default_construct_n(static_cast<Value*>(memory), count);
  return {static_cast<Value*>(memory), [byte_count](Value* values) { munmap(values, byte_count); }};
}

std::uint32_t select_worker_count(const GeneratorOptions& options, const ClientConfig& config) {
  constexpr double kPacketRatePerWorker = 10e6;
  constexpr double kConnectionsPerWorker = 2e6;
  constexpr std::size_t kMaxWorkerCount = 8;
  const double required_count =
      std::ceil(std::max((options.packet_rate + 3 * options.flood_rate) / kPacketRatePerWorker,
                         static_cast<double>(options.connection_count) / kConnectionsPerWorker));
  const std::size_t cpu_count = config.client_cpus.empty() ? std::thread::hardware_concurrency() / 8
                                                           : config.client_cpus.size();
  const std::size_t max_count =
      options.is_embedded ? cpu_count
                          : std::min({cpu_count, config.interface_cards.size(), kMaxWorkerCount});
  return static_cast<std::uint32_t>(
      std::max(1.0, std::min(required_count, static_cast<double>(max_count))));
}

FileDescriptor create_history_file(const std::string& path) {
  const std::string operation = "cannot write --history=" + path;
  FileDescriptor file(check_system_call(
      open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, 0666), operation));
  check_system_call(write(file.get(), kHistoryHeader.data(), kHistoryHeader.size()), operation);
  return file;
}

/// Starts the workers, synchronizes the start of their load and prints their progress.
class Supervisor {
 public:
  Supervisor(const GeneratorOptions& options, const RunCallbacks& callbacks)
      : options_(options),
        callbacks_(callbacks),
        output_memory_(allocate_shared_values<WorkerOutput>(options.worker_count)),
        outputs_(output_memory_.get(), options.worker_count) {}

  void start_workers(WorkerConfig config, const std::vector<int>& cpus) {
    const auto cpus_per_worker = static_cast<std::ptrdiff_t>(cpus.size() / outputs_.size());
    for (WorkerOutput& output : outputs_) {
      const auto first_cpu = cpus.begin() + config.worker_index * cpus_per_worker;
      config.cpus.assign(first_cpu, first_cpu + cpus_per_worker);
      workers_.emplace_back(options_, config, *control_, output);
      ++config.worker_index;
    }
  }

  Report run_phases() {
    Report report;
    report.options = options_;
    wait_until("opening", [&] {
      return std::all_of(outputs_.begin(), outputs_.end(), [](const WorkerOutput& output) {
        return output.has_opened_sessions.load();
      });
    });
    report.opening_duration = Clock::now() - start_;

    control_->load_start = Clock::now() + kStartDelay;
    report.measurement_start = control_->load_start.load() + to_duration(options_.warm_up_s);
    wait_for_deadline("warm-up", report.measurement_start);
    callbacks_.handle_measurement_start();
    fmt::print(stderr, "measuring\n");
    wait_for_deadline("load", report.measurement_start + to_duration(options_.duration_s));
    callbacks_.handle_measurement_end();
    fmt::print(stderr, "probing\n");
    wait_until("probe", [] { return false; });

    for (const WorkerOutput& output : outputs_) {
      report.statistics->merge_from(output.statistics);
    }
    return report;
  }

 private:
  /// Also returns once every worker has finished.
  void wait_until(std::string_view phase_name, const std::function<bool()>& is_complete) {
    while (!workers_.empty() && !is_complete()) {
      std::this_thread::sleep_for(kPollInterval);
      control_->is_stop_requested = callbacks_.is_stop_requested();
      workers_.remove_if([](WorkerProcess& worker) { return worker.has_finished(); });
      if (Clock::now() - last_progress_time_ >= kProgressInterval) {
        print_progress(phase_name);
      }
    }
  }

  /// Also returns if the load ends early.
  void wait_for_deadline(std::string_view phase_name, TimePoint deadline) {
    wait_until(phase_name, [&] {
      return Clock::now() >= deadline ||
             std::all_of(outputs_.begin(), outputs_.end(), [](const WorkerOutput& output) {
               return output.phase >= Phase::kDraining;
             });
    });
  }

  void print_progress(std::string_view phase_name) {
    Counters totals;
    std::uint64_t timeout_count = 0;
    for (const WorkerOutput& output : outputs_) {
      for (std::size_t index = 0; index < Counters::kIndexCount; ++index) {
        totals.values[index] += output.totals[index];
      }
      timeout_count += output.timeout_count;
    }
    const TimePoint now = Clock::now();
    const double packet_rate =
        static_cast<double>(totals[Counters::kCorrect] - last_correct_count_) /
        to_seconds(now - last_progress_time_);
    fmt::print(
        stderr,
        "{:5.0f} s {}: {} packets/s, opened {}, probed {}, refused {}, timeouts {}, wrong {}\n",
        to_seconds(now - start_), phase_name, format_count(packet_rate),
        format_count(static_cast<double>(totals[Counters::kOpenedSession])),
        format_count(static_cast<double>(totals[Counters::kProbedSession])),
        totals[Counters::kRefusedSavedPacket] + totals[Counters::kRefusedConnection], timeout_count,
        totals[Counters::kWrongVerdict]);
    last_progress_time_ = now;
    last_correct_count_ = totals[Counters::kCorrect];
  }

  const GeneratorOptions& options_;
  const RunCallbacks& callbacks_;
  std::shared_ptr<RunControl> control_ = allocate_shared_values<RunControl>(1);
  std::shared_ptr<WorkerOutput> output_memory_;
  std::span<WorkerOutput> outputs_;
  /// The workers that have not finished.
  std::list<WorkerProcess> workers_;
  TimePoint start_ = Clock::now();
  TimePoint last_progress_time_ = start_;
  std::uint64_t last_correct_count_ = 0;
};

}  // namespace

Report run_generator(GeneratorOptions options, const std::filesystem::path& cluster_directory,
                     const RunCallbacks& callbacks) {
  validate_options(options);
  const ClientConfig client_config = load_client_config(cluster_directory);
  if (options.worker_count == 0) {
    options.worker_count = select_worker_count(options, client_config);
  }
  options.timeline_interval_s = std::max(options.timeline_interval_s,
                                         options.duration_s / (Statistics::kMaxIntervalCount - 1));
  const FileDescriptor history_file =
      options.history_path.empty() ? FileDescriptor() : create_history_file(options.history_path);
  return run_workers(options,
                     {.cluster_directory = cluster_directory,
                      .cpus = {},
                      .history_descriptor = history_file.get()},
                     client_config.client_cpus, callbacks);
}

Report run_workers(const GeneratorOptions& options, const WorkerConfig& config,
                   const std::vector<int>& cpus, const RunCallbacks& callbacks) {
  fmt::print(stderr, "opening {} connections (--workers {} --seed {} --run-id {})\n",
             options.connection_count, options.worker_count, options.seed, options.run_id);
  Supervisor supervisor(options, callbacks);
  supervisor.start_workers(config, cpus);
  Report report = supervisor.run_phases();
  if (report.statistics->has_exceeded_idle_limit) {
    fmt::print(stderr,
               "warning: keepalives were late, so connections idled for more than half of "
               "--udp-timeout or --tcp-timeout and may have expired\n");
  }
  return report;
}

}  // namespace flowring::generator

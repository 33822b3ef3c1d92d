#include "traffic/generator/worker_process.h"

#include <fmt/core.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/heap_reserve.h"
#include "base/session_priority.h"
#include "flowring/client.h"
#include "traffic/generator/device_paths.h"
#include "traffic/generator/packet.h"
#include "traffic/generator/process_environment.h"
#include "traffic/generator/worker.h"
#include "transport/file_descriptor.h"

namespace flowring::generator {
namespace {

/// A sleep may last this much longer than requested, so the worker polls for the rest of a wait.
constexpr Duration kWakeUpMargin = std::chrono::microseconds(200);
/// At a lower rate, and in a closed loop, a failover leaves few packets pending.
constexpr double kMinRateForHeapReserve = 5e6;

class ClientEnvironment final : public ProcessEnvironment {
 public:
  explicit ClientEnvironment(const WorkerContext& context)
      : ProcessEnvironment(context),
        is_pinned_(!context.config.cpus.empty()),
        client_(context.config.cluster_directory,
                {.max_pending_packet_count =
                     get_load_window_size(context.options) + PacketBatch::kCapacity,
                 .has_dedicated_core = is_pinned_,
                 .prefers_local_cards = context.options.prefers_local_cards},
                context.options.is_embedded ? Steering::kEmbedded : Steering::kStandalone) {
    client_.enable_replies();
    if (const DevicePair& devices = context.options.devices; devices != DevicePair{}) {
      const DeviceIdentity inside{devices.input_name, devices.input_group};
      const DeviceIdentity outside{devices.output_name, devices.output_group};
      path_indexes_ = {client_.register_device_path(outside, inside),
                       client_.register_device_path(inside, outside)};
    }
    if (context.options.is_embedded && !client_.is_steering()) {
      fmt::print(
          stderr,
          "warning: a worker uses the standalone interface cards until a controller admits it\n");
    }
  }

  std::size_t get_ingress_count() override { return client_.get_ingress_count(); }

  std::size_t submit(std::size_t ingress_index, std::span<const Ipv4Descriptor> descriptors,
                     std::uint64_t first_packet_id) override {
    return submit_descriptors(ingress_index, descriptors, first_packet_id);
  }
  std::size_t submit(std::size_t ingress_index, std::span<const Ipv6Descriptor> descriptors,
                     std::uint64_t first_packet_id) override {
    return submit_descriptors(ingress_index, descriptors, first_packet_id);
  }

  std::uint32_t compute_syn_cookie(const Ipv4Descriptor& syn) override {
    return client_.compute_syn_cookie(syn);
  }
  std::uint32_t compute_syn_cookie(const Ipv6Descriptor& syn) override {
    return client_.compute_syn_cookie(syn);
  }

  std::size_t receive_results(std::span<ResultGroup> results, Duration max_wait) override {
    if (max_wait > kWakeUpMargin) {
      return client_.wait(results, max_wait - kWakeUpMargin);
    }
    const std::size_t result_count = client_.poll(results);
    if (result_count == 0 && !is_pinned_) {
      sched_yield();
    }
    return result_count;
  }

 private:
  template <typename Address>
  std::size_t submit_descriptors(std::size_t ingress_index,
                                 std::span<const Descriptor<Address>> descriptors,
                                 std::uint64_t first_packet_id) {
    if (!path_indexes_) {
      return client_.submit(ingress_index, descriptors, first_packet_id);
    }
    return submit_by_side(descriptors, [&](bool is_from_inside, auto run, std::size_t offset) {
      client_.select_device_path((*path_indexes_)[is_from_inside ? 1 : 0]);
      return client_.submit(ingress_index, run, first_packet_id + offset);
    });
  }

  bool is_pinned_;
  Client client_;
  /// Of the packets from outside and from inside, if the options name a device.
  std::optional<std::array<std::size_t, 2>> path_indexes_;
};

void configure_process(const std::vector<int>& cpus, pid_t parent_pid) {
  // The parent turns these signals into a stop request.
  std::signal(SIGINT, SIG_IGN);
  std::signal(SIGTERM, SIG_IGN);
  check_system_call(prctl(PR_SET_PDEATHSIG, SIGKILL), "prctl(PR_SET_PDEATHSIG)");
  if (getppid() != parent_pid) {
    _exit(EXIT_FAILURE);  // The parent exited before prctl().
  }
  if (!cpus.empty()) {
    cpu_set_t cpu_set{};
    for (const int cpu : cpus) {
      CPU_SET(cpu, &cpu_set);
    }
    check_system_call(sched_setaffinity(0, sizeof(cpu_set), &cpu_set),
                      "cannot pin a worker to client_cpus of client.toml");
    // Workers that share a session share its weight, so other processes would prefer their CPUs.
    raise_session_priority(check_system_call(setsid(), "setsid"));
  }
}

}  // namespace

std::unique_ptr<Environment> create_client_environment(const WorkerContext& context) {
  return std::make_unique<ClientEnvironment>(context);
}

WorkerProcess::WorkerProcess(const GeneratorOptions& options, const WorkerConfig& config,
                             const RunControl& control, WorkerOutput& output)
    : output_(output) {
  const pid_t parent_pid = getpid();
  pid_ = fork();
  check_system_call(pid_, "cannot start a worker process");
  if (pid_ > 0) {
    return;
  }
  try {
    configure_process(config.cpus, parent_pid);
    retain_freed_heap();
    if (options.packet_rate >= kMinRateForHeapReserve && options.packet_rate != kMaxRate) {
      prefault_heap(kMaxHeapReserveSize, /*uses_huge_pages=*/true);
    }
    const auto environment = config.create_environment({options, config, control, output});
    run_worker(options, config.worker_index, *environment, output.statistics);
  } catch (const std::exception& error) {
    std::string_view(error.what())
        .copy(output.error_message.data(), output.error_message.size() - 1);
    _exit(EXIT_FAILURE);
  }
  _exit(EXIT_SUCCESS);
}

WorkerProcess::~WorkerProcess() {
  if (pid_ > 0) {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }
}

bool WorkerProcess::has_finished() {
  int status = 0;
  if (pid_ > 0 && waitpid(pid_, &status, WNOHANG) == 0) {
    return false;
  }
  pid_ = 0;
  if (WIFSIGNALED(status)) {
    throw std::runtime_error(fmt::format("a worker was terminated by signal {}", WTERMSIG(status)));
  }
  if (output_.error_message.front() != '\0') {
    throw std::runtime_error(output_.error_message.data());
  }
  return true;
}

}  // namespace flowring::generator

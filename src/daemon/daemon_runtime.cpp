#include "daemon/daemon_runtime.h"

#include <spdlog/async.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <csignal>

#include "base/background_thread.h"
#include "daemon/process_handle.h"
#include "daemon/process_resources.h"

namespace flowring {
namespace {

// The signal handler's state.
std::atomic<bool> is_stop_requested;
std::atomic<Transport*> polled_transport;

void handle_stop_signal(int /*signal_number*/) {
  is_stop_requested = true;
  if (Transport* transport = polled_transport) transport->interrupt_wait();
}

}  // namespace

void start_logging(const DaemonConfig& config) {
  const std::size_t queue_capacity = config.role == MemberRole::kController ? 8192 : 128;
  spdlog::init_thread_pool(queue_capacity, 1);
  spdlog::set_default_logger(spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>("daemon"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::from_str(config.log_level));
  spdlog::cfg::load_env_levels();
}

DaemonRuntime::DaemonRuntime(const DaemonConfig& config)
    : config_(config),
      key_(load_identity_key(config.key_file)),
      node_id_(generate_node_id()),
      transport_({.node_id = node_id_,
                  .address = config.address,
                  .cluster_key = key_,
                  .key_file = config.key_file,
                  .uses_shared_memory = config.transport == "auto",
                  .mtu = config.mtu,
                  .relay_port = config.relay_port,
                  .relay_count = config.relay_count,
                  .sends_urgent_messages = config.role == MemberRole::kController,
                  .answers_probes = config.role == MemberRole::kController,
                  .has_long_cycles = config.role == MemberRole::kInterfaceCard,
                  .log_warning = [](const std::string& message) { spdlog::warn(message); }}) {
  if (!config.background_cpus.empty()) {
    set_thread_cpus(config.background_cpus);
    record_background_cpus();
  }
  raise_open_file_limit();
  start_logging(config);
  polled_transport = &transport_;
  for (const int signal_number : {SIGTERM, SIGINT}) std::signal(signal_number, handle_stop_signal);
  for (const int signal_number : {SIGPIPE, SIGHUP}) std::signal(signal_number, SIG_IGN);
}

DaemonRuntime::~DaemonRuntime() {
  polled_transport = nullptr;
  spdlog::info("{} {} stopped", to_string(config_.role), config_.id);
}

MemberConfig DaemonRuntime::make_member_config() {
  MemberConfig member;
  member.node_id = node_id_;
  member.card_id = config_.id;
  member.role = config_.role;
  member.address = transport_.get_address();
  member.pid = static_cast<std::uint32_t>(::getpid());
  member.failure_domain = config_.failure_domain;
  member.weight = config_.weight;
  member.record_limit = config_.role == MemberRole::kServiceCard ? config_.record_limit : 0;
  if (config_.role == MemberRole::kServiceCard) {
    member.host_memory_bytes = host_memory_.read_memory().available_bytes;
  }
  member.controller_addresses = config_.controllers;
  member.min_start_settings = config_.min_start_settings;
  member.is_restart = config_.is_restart && config_.role != MemberRole::kController;
  member.expected_cluster_id = parse_cluster_id(config_.cluster_id);
  member.expected_generation = config_.is_restart ? 0 : config_.expected_generation;
  member.fill_process_statistics = [this](CardStatistics& statistics) {
    fill_process_statistics(statistics);
  };
  return member;
}

void DaemonRuntime::run_polling_loop(StateMachine& state_machine,
                                     const std::function<bool()>& finish_cycle) {
  placement_.emplace(config_);
  const NodeAddress& address = transport_.get_address();
  spdlog::info("{} {} started: pid={} node_id={:016x} host={} ip_address={} port={} cpus=[{}]",
               to_string(config_.role), config_.id, ::getpid(), node_id_, address.host,
               address.ip_address, address.port, fmt::join(config_.cpus, ","));
  cpu_wait_meter_.emplace();
  duty_cycle_.emplace(transport_, state_machine,
                      IdleConfig{.has_dedicated_core = config_.dedicated_cpu,
                                 .polling_interval_factor = config_.polling_interval_factor});
  while (!is_stop_requested && finish_cycle()) {
    const Duration busy_time = duty_cycle_->get_busy_time();
    if (duty_cycle_->run_or_wait_until(TimePoint::max())) {
      placement_->record_cycle(duty_cycle_->get_busy_time() - busy_time,
                               duty_cycle_->get_yield_time(), duty_cycle_->get_time());
    }
  }
}

void DaemonRuntime::finish_output(const std::function<bool()>& is_done, Duration timeout) {
  // An acknowledgement is no input of the state machine, so it does not end a wait.
  constexpr Duration kCheckInterval = std::chrono::microseconds(200);
  const TimePoint deadline = Clock::now() + timeout;
  while ((!is_done() || transport_.has_unacknowledged_data()) && Clock::now() < deadline) {
    duty_cycle_->run_or_wait_until(Clock::now() + kCheckInterval);
  }
}

void DaemonRuntime::fill_process_statistics(CardStatistics& statistics) {
  if (duty_cycle_ && cpu_wait_meter_) {
    statistics.busy_seconds = to_seconds(duty_cycle_->get_busy_time());
    statistics.cpu_wait_seconds =
        to_seconds(cpu_wait_meter_->measure_wait_time(duty_cycle_->get_yield_times()));
  }
  if (statistics.is_detailed) {
    statistics.cpu_seconds = read_process_cpu_seconds();
    statistics.resident_bytes = read_resident_bytes();
    statistics.counters["stall_move_count"] = placement_ ? placement_->get_stall_move_count() : 0;
    statistics.counters.merge(transport_.get_counters());
    statistics.gauges.merge(transport_.get_gauges());
    statistics.gauges["private_bytes"] = read_private_bytes(::getpid());
    if (config_.role == MemberRole::kServiceCard) {
      const HostMemory memory = host_memory_.read_memory();
      statistics.gauges["host_available_bytes"] = memory.available_bytes;
      // A version 1 cgroup without a limit has nearly INT64_MAX.
      if (memory.limit_bytes < INT64_MAX / 2) {
        statistics.gauges["host_limit_bytes"] = memory.limit_bytes;
      }
    }
    // A supervisor and its guard restart each other.
    const auto names_running_process = [](const std::string& path) {
      return is_running(read_pid_file(path));
    };
    if (!config_.supervisor_pid_files.empty() &&
        std::ranges::none_of(config_.supervisor_pid_files, names_running_process)) {
      statistics.gauges["supervisor_down"] = 1;
    }
  }
}

}  // namespace flowring

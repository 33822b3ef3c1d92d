#include "daemon/cpu_placement.h"

#include <spdlog/spdlog.h>

#include "daemon/cpu_load_segment.h"
#include "daemon/process_resources.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSharedCpuStallTimeout = 3ms;
/// Longer than a scheduler tick, because the thread then has to share a CPU that is never yielded.
constexpr Duration kDedicatedCpuStallTimeout = 6ms;
/// Usually the kernel moves the thread back sooner, when the dedicated CPU becomes idle.
constexpr Duration kReturnTimeout = 30ms;

}  // namespace

CpuPlacement::CpuPlacement(const DaemonConfig& config)
    : config_(config),
      fallback_cpus_(config.shared_cpus.empty() ? get_thread_cpus() : config.shared_cpus) {
  if (config.cpus.empty()) return;
  set_thread_cpus(config.cpus);
  if (!config.shared_cpus.empty()) {
    cpu_loads_ = attach_cpu_load_table(config.cpu_load_file);
    balancer_.emplace(*cpu_loads_, config.shared_cpus, config.cpus.front(),
                      config.role == MemberRole::kInterfaceCard);
  }
  // Background work already uses the interface cards' CPUs, and clients avoid a stalled one.
  const bool is_dedicated_service_card =
      config.dedicated_cpu && config.role == MemberRole::kServiceCard;
  if ((balancer_ || is_dedicated_service_card) && config.cpus.size() == 1 &&
      fallback_cpus_.size() > 1) {
    watchdog_.emplace(balancer_ ? kSharedCpuStallTimeout : kDedicatedCpuStallTimeout);
    move_to_cpus(config.cpus);
  }
}

void CpuPlacement::record_cycle(Duration busy_time, Duration wait_time, TimePoint now) {
  if (const auto cpu = watchdog_ ? watchdog_->record_progress(now) : std::nullopt) {
    handle_stall_move(*cpu, now);
  }
  if (const auto cpu =
          balancer_ ? balancer_->record_cycle(busy_time, wait_time, now) : std::nullopt) {
    move_to_cpus({*cpu});
  }
  if (return_time_ && (now >= *return_time_ || ::sched_getcpu() == config_.cpus.front())) {
    return_time_.reset();
    move_to_cpus(config_.cpus);
  }
}

void CpuPlacement::handle_stall_move(int cpu, TimePoint now) {
  ++stall_move_count_;
  if (balancer_) {
    balancer_->set_cpu(cpu);
    move_to_cpus({cpu});
  } else {
    return_time_ = now + kReturnTimeout;
    move_to_cpus({cpu, config_.cpus.front()});
  }
}

void CpuPlacement::move_to_cpus(const std::vector<int>& cpus) {
  try {
    if (watchdog_) {
      std::vector<int> other_cpus = fallback_cpus_;
      std::erase(other_cpus, cpus.front());
      watchdog_->set_target_cpus(other_cpus);
    }
    set_thread_cpus(cpus);
  } catch (const std::system_error& error) {
    spdlog::warn("the card no longer moves between CPUs: {}", error.what());
    balancer_.reset();
    watchdog_.reset();
  }
}

}  // namespace flowring

#include "traffic/bridge/forwarder_pool.h"

#include <sched.h>

#include <algorithm>
#include <stdexcept>

#include <fmt/core.h>

#include "transport/file_descriptor.h"

namespace flowring::bridge {
namespace {

void pin_thread(int cpu) {
  cpu_set_t cpu_set{};
  CPU_SET(cpu, &cpu_set);
  check_system_call(::sched_setaffinity(0, sizeof cpu_set, &cpu_set),
                    fmt::format("cannot run on CPU {} of --cpus", cpu));
}

}  // namespace

ForwarderPool::ForwarderPool(const BridgeOptions& options, Backend& backend)
    : options_(options), backend_(backend) {
  std::map<std::size_t, std::vector<QueueAssignment>> queues_by_thread;
  for (const QueueAssignment& assignment : backend.get_queues()) {
    queues_by_thread[assignment.thread_index].push_back(assignment);
  }
  if (!options.cpus.empty() && options.cpus.size() != queues_by_thread.size()) {
    throw std::invalid_argument(fmt::format("--cpus must name {} CPUs, one for each thread, not {}",
                                            queues_by_thread.size(), options.cpus.size()));
  }
  const std::array device_names = {backend.get_link(0).get_name(), backend.get_link(1).get_name()};
  for (const auto& [thread_index, queues] : queues_by_thread) {
    forwarders_.emplace_back(options, device_names, queues, thread_index);
  }
}

void ForwarderPool::start_threads() {
  for (std::size_t index = 0; index < forwarders_.size(); ++index) {
    threads_.push_back(std::async(std::launch::async, [this, index] {
      if (!options_.cpus.empty()) {
        pin_thread(options_.cpus[index]);
      }
      backend_.prepare_thread();
      forwarders_[index].forward_frames(is_stopped_);
    }));
  }
}

bool ForwarderPool::has_failed() const {
  return std::any_of(threads_.begin(), threads_.end(), [](const auto& thread) {
    return thread.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  });
}

void ForwarderPool::stop_threads() {
  is_stopped_ = true;
  for (std::future<void>& thread : threads_) {
    thread.get();
  }
}

std::string ForwarderPool::get_outage_reason() const {
  for (const Forwarder& forwarder : forwarders_) {
    if (std::string reason = forwarder.get_outage_reason(); !reason.empty()) {
      return reason;
    }
  }
  return {};
}

BridgeReport ForwarderPool::add_statistics(BridgeReport report) {
  report.uptime_seconds = to_seconds(Clock::now() - start_time_);
  for (const Forwarder& forwarder : forwarders_) {
    forwarder.add_statistics(report);
  }
  for (std::size_t index = 0; index < report.devices.size(); ++index) {
    FrameCounts counts;
    counts.add_count(Outcome::kSocketOverflow, backend_.read_overflow_count(index));
    counts.add_to_totals(report.devices[index].frame_counts);
  }
  return report;
}

}  // namespace flowring::bridge

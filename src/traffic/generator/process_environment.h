#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <ctime>

#include "traffic/generator/environment.h"
#include "traffic/generator/worker_process.h"
#include "transport/file_descriptor.h"

namespace flowring::generator {

/// The clocks of a worker process, and its connection to the parent. A subclass carries the
/// packets.
class ProcessEnvironment : public Environment {
 public:
  explicit ProcessEnvironment(const WorkerContext& context)
      : config_(context.config), control_(context.control), output_(context.output) {}

  TimePoint get_time() final { return Clock::now(); }
  double get_cpu_seconds() final { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

  std::optional<TimePoint> poll_load_start() final {
    output_.has_opened_sessions = true;
    const TimePoint start = control_.load_start;
    return start == TimePoint() ? std::nullopt : std::optional(start);
  }

  OverduePackets* find_overdue_packets(bool is_ipv6) final {
    return &control_.overdue_packets[is_ipv6 ? 1 : 0];
  }

  bool is_stop_requested() final { return control_.is_stop_requested; }

  void publish_progress(Phase phase, const Counters& totals) final {
    output_.phase = phase;
    std::copy(totals.values.begin(), totals.values.end(), output_.totals.begin());
    output_.timeout_count = totals.get_action_count(Action::kTimeout);
  }

  void report_wrong_verdict(std::string_view description) final {
    fmt::print(stderr, "wrong verdict: {}\n", description);
  }

  void write_history(std::string_view lines) final {
    while (!lines.empty()) {
      const ssize_t byte_count = write(config_.history_descriptor, lines.data(), lines.size());
      check_system_call(byte_count, "cannot write the --history file");
      lines.remove_prefix(byte_count);
    }
  }

 private:
  const WorkerConfig& config_;
  const RunControl& control_;
  WorkerOutput& output_;
};

}  // namespace flowring::generator

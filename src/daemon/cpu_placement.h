#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "daemon/cpu_balancer.h"
#include "daemon/daemon_config.h"
#include "daemon/stall_watchdog.h"

namespace flowring {

/// Pins the polling thread, which creates it, and moves it away from a saturated or stalled CPU.
/// Not thread-safe.
class CpuPlacement {
 public:
  /// `config` must outlive the placement. Throws std::system_error.
  explicit CpuPlacement(const DaemonConfig& config);

  /// Records a cycle that took `busy_time`, after other threads had the CPU for `wait_time`.
  /// After a failed move the thread stays where it is, because an exit would lose a copy.
  void record_cycle(Duration busy_time, Duration wait_time, TimePoint now);

  std::uint64_t get_stall_move_count() const { return stall_move_count_; }

 private:
  void handle_stall_move(int cpu, TimePoint now);
  /// The thread is expected to run on the first of `cpus`.
  void move_to_cpus(const std::vector<int>& cpus);

  const DaemonConfig& config_;
  /// The CPUs that the thread may use while its own is stalled.
  const std::vector<int> fallback_cpus_;
  std::shared_ptr<CpuLoadTable> cpu_loads_;
  std::optional<CpuBalancer> balancer_;
  std::optional<StallWatchdog> watchdog_;
  /// While the thread is away from its dedicated CPU: the latest time to return.
  std::optional<TimePoint> return_time_;
  std::uint64_t stall_move_count_ = 0;
};

}  // namespace flowring

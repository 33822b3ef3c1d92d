#pragma once

#include <pthread.h>

#include <atomic>
#include <optional>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "transport/file_descriptor.h"

namespace flowring {

/// Moves a busy polling thread to another CPU when it has waited too long for its own. Kernel
/// threads can keep a CPU for tens of milliseconds, and the kernel never moves a pinned thread.
/// See journal/decisions/failover-stalls.md. Only the polling thread, which creates it, calls its
/// methods.
class StallWatchdog {
 public:
  /// Throws std::system_error.
  explicit StallWatchdog(Duration timeout);
  ~StallWatchdog();

  /// The thread may be moved to any of `cpus`, which must exclude its own. Throws
  /// std::system_error if none is available.
  void set_target_cpus(const std::vector<int>& cpus);

  /// Call after each cycle with work. Returns the CPU to which the thread has been pinned, if any.
  std::optional<int> record_progress(TimePoint now) {
    return now - restart_time_ < kRestartInterval ? std::nullopt : restart_timer(now);
  }

 private:
  static constexpr Duration kRestartInterval = std::chrono::milliseconds(1);
  static constexpr int kNoCpu = -1;

  std::optional<int> restart_timer(TimePoint now);
  void set_timer(Duration delay) const;
  void handle_timeouts(const std::stop_token& stop_token);
  bool is_waiting_for_cpu() const;

  const Duration timeout_;
  const pthread_t polling_thread_ = ::pthread_self();
  const pid_t polling_thread_id_ = ::gettid();
  const FileDescriptor timer_;
  TimePoint restart_time_{};
  /// Since this time, no interval between two cycles has reached `timeout_`.
  TimePoint busy_start_time_{};
  TimePoint watch_end_time_{};
  /// From this time, a whole burst of moves is allowed again.
  TimePoint budget_refill_time_{};
  std::atomic<int> target_cpu_ = kNoCpu;
  std::atomic<int> remaining_check_count_ = 0;
  std::jthread thread_;
};

}  // namespace flowring

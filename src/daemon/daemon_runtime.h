#pragma once

#include <functional>
#include <optional>

#include "cluster/member_config.h"
#include "daemon/cpu_placement.h"
#include "daemon/cpu_wait_meter.h"
#include "daemon/daemon_config.h"
#include "daemon/host_memory.h"
#include "transport/duty_cycle.h"

namespace flowring {

inline std::int64_t read_unix_time_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

/// Another thread writes the log. If it falls behind, the oldest messages are dropped.
void start_logging(const DaemonConfig& config);

/// What every daemon has: a new incarnation, its transport, logging, signal handling and the
/// polling loop. A process has at most one. Not thread-safe, except for interrupt_wait().
class DaemonRuntime {
 public:
  /// `config` must outlive the runtime. Throws if the key is unreadable or the port is in use.
  explicit DaemonRuntime(const DaemonConfig& config);
  ~DaemonRuntime();

  const ClusterKey& get_key() const { return key_; }
  MessageSink& get_sink() { return transport_; }
  /// Polling thread only.
  void transmit_output() { transport_.transmit_output(Clock::now()); }
  MemberConfig make_member_config();
  void interrupt_wait() { transport_.interrupt_wait(); }

  /// Pins the calling thread and polls until SIGTERM or SIGINT arrives, or `finish_cycle`, which
  /// runs between duty cycles, returns false.
  void run_polling_loop(StateMachine& state_machine, const std::function<bool()>& finish_cycle);
  /// Call after run_polling_loop(). Polls until `is_done` and the peers have acknowledged all data,
  /// or for `timeout`.
  void finish_output(const std::function<bool()>& is_done, Duration timeout);

 private:
  void fill_process_statistics(CardStatistics& statistics);

  const DaemonConfig& config_;
  ClusterKey key_;
  NodeId node_id_;
  Transport transport_;
  HostMemoryReader host_memory_;
  std::optional<DutyCycle> duty_cycle_;
  std::optional<CpuPlacement> placement_;
  std::optional<CpuWaitMeter> cpu_wait_meter_;
};

}  // namespace flowring

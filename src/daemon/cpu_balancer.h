#pragma once

#include <sched.h>

#include <array>
#include <atomic>
#include <optional>
#include <vector>

#include "base/clock.h"

namespace flowring {

/// What the cards on one CPU publish about it. All zero bytes are an unused CPU.
struct alignas(128) CpuLoad {
  /// How long one duty cycle of each of its cards takes. It grows without bound near saturation.
  std::atomic<Duration> round_time;
  std::atomic<TimePoint> update_time;
  /// Until then no card may leave or enter, so that `round_time` reflects the previous move.
  std::atomic<TimePoint> lock_end_time;
  /// The last update by an interface card.
  std::atomic<TimePoint> interface_update_time;
};

/// Indexed by CPU, and shared by the cards of one host.
using CpuLoadTable = std::array<CpuLoad, CPU_SETSIZE>;

/// Decides when a card leaves a saturated CPU for a less loaded one. The kernel cannot do that,
/// because a polling thread always appears fully busy. See journal/decisions/cpu-balancing.md.
///
/// An interface card needs most of a core, and would saturate any other that it moved to. So it
/// leaves only to separate from another interface card, and otherwise its neighbours leave.
///
/// Performs no I/O. Not thread-safe, but any number of balancers may share `loads`.
class CpuBalancer {
 public:
  /// `loads` must outlive the balancer. The card starts on `cpu`, and may use any of `shared_cpus`.
  CpuBalancer(CpuLoadTable& loads, std::vector<int> shared_cpus, int cpu, bool is_interface_card)
      : loads_(loads),
        shared_cpus_(std::move(shared_cpus)),
        cpu_(cpu),
        is_interface_card_(is_interface_card) {}

  /// Records a cycle that took `busy_time`, after other threads had the CPU for `wait_time`.
  /// Returns the CPU to which the caller must move, if any.
  std::optional<int> record_cycle(Duration busy_time, Duration wait_time, TimePoint now);
  /// Records a move to `cpu`.
  void set_cpu(int cpu) {
    cpu_ = cpu;
    mean_wait_time_ = {};
  }

 private:
  /// Returns true if another interface card has run on this CPU since the last call.
  bool record_interface_cycle(TimePoint now);
  std::optional<int> find_target_cpu(TimePoint now) const;

  CpuLoadTable& loads_;
  std::vector<int> shared_cpus_;
  int cpu_;
  bool is_interface_card_;
  TimePoint interface_cycle_time_{};
  Duration mean_wait_time_{};
  TimePoint next_search_time_{};
};

}  // namespace flowring

#pragma once

#include <algorithm>

#include "service/scheduling/background_task.h"
#include "service/scheduling/cpu_meter.h"
#include "service/scheduling/queue_delay_monitor.h"

namespace flowring {

/// Divides a service card's time between its packets and its background tasks. Not thread-safe.
///
/// A task that is within its limit runs if it has not had its guaranteed share, or if no packets
/// queue and the duty cycle's budget is not used up. A cycle without a due task reads no clock.
class BackgroundScheduler {
 public:
  /// Both arguments must outlive the scheduler.
  BackgroundScheduler(CpuMeter& meter, const QueueDelayMonitor& queue_delay)
      : meter_(meter), queue_delay_(queue_delay) {}

  /// Call once in each duty cycle, with the tasks in descending priority. Returns the latest time
  /// for the next call.
  template <typename... Tasks>
  TimePoint run_tasks(TimePoint now, Tasks&... tasks) {
    Cycle cycle{now};
    // The elements of a braced list are evaluated in order.
    const TimePoint deadline = std::min({poll_task(tasks, cycle)...});
    previous_cycle_time_ = now;
    return deadline;
  }

  /// Returns the total time of all steps.
  Duration get_used_time() const { return used_time_; }

 private:
  struct Cycle {
    TimePoint now;
    /// The cost of its steps so far, and the part of that which has elapsed.
    Duration charged_time{};
    Duration used_time{};
  };

  /// A template, so that get_demand() of a final class is inlined.
  template <typename Task>
  TimePoint poll_task(Task& task, Cycle& cycle) {
    const TaskDemand demand = task.get_demand(cycle.now);
    return cycle.now < demand.due_time ? demand.wake_up_time : run_due_task(task, cycle);
  }
  TimePoint run_due_task(BackgroundTask& task, Cycle& cycle);
  int compute_limit_percent(const TaskDemand& demand, TimePoint now) const;

  CpuMeter& meter_;
  const QueueDelayMonitor& queue_delay_;
  TimePoint previous_cycle_time_{};
  Duration used_time_{};
};

}  // namespace flowring

#include "service/scheduling/background_scheduler.h"

#include <optional>
#include <utility>

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// The nominal cost of a step, and the budget of a cycle on a dedicated core.
constexpr Duration kCycleBudget = 20us;
/// On a shared core the cycles are far apart. So a card counts as entitled to the time between two
/// of them over this divisor, up to kMaxEntitledTime.
constexpr int kSharedCoreDivisor = 4;
constexpr Duration kMaxEntitledTime = 1ms;
constexpr Duration kMaxCycleBudget = 200us;
/// A limit applies to the mean over this duration.
constexpr Duration kLimitWindow = 2ms;
/// A longer step was probably preempted.
constexpr Duration kMaxChargedStepTime = 1ms;
constexpr Duration kDelayedRetryInterval = 100us;
/// See TaskDemand::paced_entry_count. A small job ends sooner.
constexpr Duration kPacedJobDuration = 1s;
constexpr int kMinPacedPercent = 2;

}  // namespace

int BackgroundScheduler::compute_limit_percent(const TaskDemand& demand, TimePoint now) const {
  if (!queue_delay_.has_traffic(now)) {
    return demand.share->idle_limit_percent;
  }
  const Duration job_cost = demand.paced_entry_count * meter_.get_entry_cost();
  return demand.paced_entry_count == 0 ? demand.share->limit_percent
                                       : static_cast<int>(std::clamp<std::int64_t>(
                                             1 + 100 * job_cost / kPacedJobDuration,
                                             kMinPacedPercent, demand.share->limit_percent));
}

TimePoint BackgroundScheduler::run_due_task(BackgroundTask& task, Cycle& cycle) {
  const TimePoint now = cycle.now;
  TaskDemand demand = task.get_demand(now);
  const int limit_percent = compute_limit_percent(demand, now);
  const Duration refill_duration =
      std::min<Duration>(now - std::exchange(task.refill_time_, now), 1h);
  task.limit_balance_ = std::min(task.limit_balance_ + refill_duration * limit_percent / 100,
                                 kLimitWindow * limit_percent / 100);
  const auto get_refill_time = [&] {
    return now + (1ns - task.limit_balance_) * 100 / limit_percent;
  };
  if (task.limit_balance_ < Duration{}) {
    return get_refill_time();
  }

  Duration cycle_time = meter_.measure_cycle_time(now);
  const Duration message_time = cycle_time - cycle.used_time;
  const Duration interval = now - previous_cycle_time_;
  const Duration entitled_time =
      std::min(std::max(message_time, interval / kSharedCoreDivisor), kMaxEntitledTime);
  task.guaranteed_balance_ = std::min(task.guaranteed_balance_, Duration{}) +
                             entitled_time * demand.share->guaranteed_percent / 100;
  const bool is_delayed = queue_delay_.are_packets_delayed(now);
  const Duration budget =
      std::clamp((interval - message_time) / kSharedCoreDivisor, kCycleBudget, kMaxCycleBudget);
  const auto entry_limit = static_cast<std::uint32_t>(1 + kCycleBudget / meter_.get_entry_cost());

  for (; demand.due_time <= now; demand = task.get_demand(now)) {
    const bool is_guaranteed = task.guaranteed_balance_ >= Duration{};
    if (task.limit_balance_ < Duration{}) {
      return get_refill_time();
    }
    if (!is_guaranteed && (is_delayed || cycle.charged_time >= budget)) {
      return is_delayed ? now + kDelayedRetryInterval : now;
    }
    const StepWork work = task.run_step(entry_limit, now);
    meter_.record_visited_entries(work.visited_entry_count);
    const Duration step_time = meter_.measure_cycle_time(now) - cycle_time;
    cycle_time += step_time;
    cycle.used_time += step_time;
    used_time_ += step_time;

    const Duration cost = std::min(step_time, kMaxChargedStepTime) +
                          work.requested_entry_count * meter_.get_entry_cost();
    cycle.charged_time += cost;
    task.limit_balance_ -= cost;
    // Steps in spare time do not add up to a debt against later guarantees.
    task.guaranteed_balance_ = std::max(task.guaranteed_balance_, Duration{}) - cost;
  }
  return demand.wake_up_time;
}

}  // namespace flowring

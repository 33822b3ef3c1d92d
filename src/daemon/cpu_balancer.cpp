#include "daemon/cpu_balancer.h"

#include <algorithm>
#include <utility>

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// A card that waits less than this for its turn stays. A move costs it about 150 us, so with a
/// lower limit the delays of moves cause further moves.
constexpr Duration kMinWaitTime = 150us;
/// A longer yield has run another thread.
constexpr Duration kMaxUnsharedWaitTime = 5us;
/// The round time of a target CPU, relative to the card's present waiting time.
constexpr int kMaxTargetPercent = 60;
constexpr Duration kLockDuration = 700us;
/// Limits a sample, because one stall of the host is no reason to move.
constexpr Duration kMaxSampleTime = 1ms;
constexpr int kMeanSampleCount = 8;
constexpr Duration kSearchInterval = 500us;
/// A CPU without an update is taken to be stalled, and much later to have no busy card.
constexpr Duration kStallTimeout = 500us;
constexpr Duration kUnusedTimeout = 100ms;
/// A CPU counts as having an interface card for this long after one has run there.
constexpr Duration kInterfaceTimeout = 10ms;

Duration estimate_round_time(const CpuLoad& load, TimePoint now) {
  const Duration age = now - load.update_time.load(std::memory_order_relaxed);
  if (now < load.lock_end_time.load(std::memory_order_relaxed) ||
      (age > kStallTimeout && age < kUnusedTimeout)) {
    return Duration::max();
  }
  return age < kUnusedTimeout ? load.round_time.load(std::memory_order_relaxed) : Duration{};
}

bool try_lock_cpu(CpuLoad& load, TimePoint now) {
  TimePoint end_time = load.lock_end_time.load();
  return now >= end_time &&
         load.lock_end_time.compare_exchange_strong(end_time, now + kLockDuration);
}

Duration update_mean(Duration mean, Duration sample) {
  return mean + (std::min(sample, kMaxSampleTime) - mean) / kMeanSampleCount;
}

}  // namespace

std::optional<int> CpuBalancer::record_cycle(Duration busy_time, Duration wait_time,
                                             TimePoint now) {
  CpuLoad& load = loads_[cpu_];
  // An interface card has several turns in a round, so only its neighbours can measure one.
  if (!is_interface_card_ || wait_time <= kMaxUnsharedWaitTime) {
    load.round_time.store(
        update_mean(load.round_time.load(std::memory_order_relaxed), busy_time + wait_time),
        std::memory_order_relaxed);
  }
  load.update_time.store(now, std::memory_order_relaxed);
  mean_wait_time_ = update_mean(mean_wait_time_, wait_time);
  const bool may_leave = !is_interface_card_ || record_interface_cycle(now);
  if (!may_leave || std::min(mean_wait_time_, wait_time) < kMinWaitTime ||
      now < next_search_time_) {
    return std::nullopt;
  }
  next_search_time_ = now + kSearchInterval;
  const std::optional<int> target = find_target_cpu(now);
  if (!target || !try_lock_cpu(load, now) || !try_lock_cpu(loads_[*target], now)) {
    return std::nullopt;
  }
  set_cpu(*target);
  return target;
}

bool CpuBalancer::record_interface_cycle(TimePoint now) {
  std::atomic<TimePoint>& update_time = loads_[cpu_].interface_update_time;
  const TimePoint last_update_time = update_time.load(std::memory_order_relaxed);
  update_time.store(now, std::memory_order_relaxed);
  return last_update_time > std::exchange(interface_cycle_time_, now);
}

std::optional<int> CpuBalancer::find_target_cpu(TimePoint now) const {
  std::optional<int> target;
  Duration min_round_time = mean_wait_time_ * kMaxTargetPercent / 100;
  for (const int cpu : shared_cpus_) {
    const Duration round_time = estimate_round_time(loads_[cpu], now);
    const bool is_excluded =
        cpu == cpu_ ||
        (is_interface_card_ && now - loads_[cpu].interface_update_time.load() < kInterfaceTimeout);
    if (!is_excluded && round_time < min_round_time) {
      min_round_time = round_time;
      target = cpu;
    }
  }
  return target;
}

}  // namespace flowring

#pragma once

#include <chrono>
#include <cstdint>

#include "base/clock.h"

namespace flowring {

struct IdleConfig {
  /// If true, the thread polls without yielding its core. Otherwise it yields after every cycle.
  bool has_dedicated_core = false;
  /// The longest time to keep polling without input before sleeping. The actual time adapts to
  /// the traffic, so that occasional heartbeats cause almost no polling.
  Duration max_polling_time = std::chrono::milliseconds(2);
  /// Multiplies the polling times, and the duration from which a yield counts as slow, because a
  /// round of many cards on one CPU takes milliseconds. See journal/decisions/crowded-hosts.md.
  std::uint32_t polling_interval_factor = 1;
};

/// The total duration of a thread's yields. A slow one has run a thread that does not yield.
struct YieldTimes {
  Duration fast{};
  Duration slow{};
};

/// Decides what a thread does between duty cycles. Performs no I/O.
class IdleStrategy {
 public:
  enum class Action : std::uint8_t { kSpin, kYield, kSleep };

  explicit IdleStrategy(const IdleConfig& config) : config_(config) {}

  /// Returns the action after a cycle without work.
  Action get_idle_action(TimePoint now) const;
  bool should_yield_after_work(TimePoint now) const;

  /// Records messages on the data channel. Control messages never start polling.
  void record_data_input(TimePoint now);
  /// Records whether the last cycle used most of its input budget.
  void set_backlog(bool has_backlog) { has_backlog_ = has_backlog; }
  void record_yield(TimePoint start_time, TimePoint end_time);
  void record_sleep(TimePoint end_time) { run_start_time_ = end_time; }
  const YieldTimes& get_yield_times() const { return yield_times_; }

 private:
  IdleConfig config_;
  Duration polling_time_{};
  TimePoint data_input_time_{};
  TimePoint run_start_time_{};
  /// Until then, the core is assumed to be shared with a process that never yields. A yield gives
  /// such a process a whole time slice, whereas a thread that wakes from sleep preempts it.
  TimePoint contention_deadline_{};
  Duration excess_yield_time_{};
  /// After a slow yield, a thread with a backlog keeps the core until then. It would otherwise get
  /// one cycle per time slice of the other process.
  TimePoint backlog_deadline_{};
  bool has_backlog_ = false;
  YieldTimes yield_times_;
};

}  // namespace flowring

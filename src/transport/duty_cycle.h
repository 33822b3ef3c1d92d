#pragma once

#include <atomic>

#include "base/clock.h"
#include "transport/idle_strategy.h"
#include "transport/transport.h"
#include "wire/state_machine.h"

namespace flowring {

/// Drives a StateMachine from a Transport and the monotonic clock. Both must outlive it.
/// Not thread-safe; other threads call Transport::interrupt_wait().
class DutyCycle {
 public:
  DutyCycle(Transport& transport, StateMachine& state_machine, const IdleConfig& config = {});

  /// Runs one cycle without blocking. Returns whether it had input or work remains.
  bool run_once();

  /// Applies the idle strategy (spin, yield or sleep) and runs cycles until one has work, a timer
  /// of the state machine is due, Transport::interrupt_wait() is called, or `deadline` passes.
  /// Runs at least one cycle before it sleeps. Returns whether the last cycle had work.
  bool run_or_wait_until(TimePoint deadline);

  /// Runs until `is_stopped` is true. Whoever sets it then calls Transport::interrupt_wait().
  void run_until_stopped(const std::atomic<bool>& is_stopped);

  /// Returns the total duration of the cycles that had work.
  Duration get_busy_time() const { return busy_time_; }

  /// Returns how long other threads ran during the last yield, or 0 after a sleep.
  Duration get_yield_time() const { return yield_time_; }
  const YieldTimes& get_yield_times() const { return idle_strategy_.get_yield_times(); }

  /// Returns the last reading of the clock.
  TimePoint get_time() const { return now_; }

 private:
  /// Runs one cycle that starts at `now_`.
  bool run_cycle();
  void yield_core();

  Transport& transport_;
  StateMachine& state_machine_;
  IdleStrategy idle_strategy_;
  TimePoint now_;
  /// The result of the last StateMachine::process_timeouts().
  TimePoint timer_deadline_ = TimePoint::max();
  bool was_timer_due_ = false;
  /// Whether the last cycle ended a run_or_wait_until() with work.
  bool has_returned_work_ = false;
  Duration busy_time_{};
  Duration yield_time_{};
};

}  // namespace flowring

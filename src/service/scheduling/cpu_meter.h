#pragma once

#include <cstdint>

#include "base/clock.h"

namespace flowring {

/// The source of CPU time for a BackgroundScheduler. A simulation overrides every method.
class CpuMeter {
 public:
  virtual ~CpuMeter() = default;

  /// Returns the time used by the duty cycle that started at `now`.
  virtual Duration measure_cycle_time(TimePoint now) const { return Clock::now() - now; }
  /// Returns the nominal time to send or to store one entry.
  virtual Duration get_entry_cost() const { return std::chrono::nanoseconds(75); }
  /// Called after each step, before it is measured.
  virtual void record_visited_entries(std::uint32_t /*entry_count*/) {}
};

}  // namespace flowring

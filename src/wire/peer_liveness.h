#pragma once

#include "wire/silence_timer.h"

namespace flowring {

/// For how many SilenceTimer ticks a process has waited for one peer without any progress.
class PeerLiveness {
 public:
  /// Also call when nothing is awaited.
  void record_progress() { silent_tick_count_ = 0; }
  void record_silent_tick() { ++silent_tick_count_; }

  std::uint32_t get_silent_tick_count() const { return silent_tick_count_; }
  /// Returns whether the silence has lasted the timer's timeout over `divisor`. The first tick can
  /// follow the start of the silence immediately, so it does not count.
  bool is_overdue(std::uint32_t divisor = 1) const {
    return silent_tick_count_ > SilenceTimer::kTicksPerTimeout / divisor;
  }

 private:
  std::uint32_t silent_tick_count_ = 0;
};

}  // namespace flowring

#pragma once

#include <cstdint>

#include "base/clock.h"

namespace flowring {

/// Divides the suspicion timeout into ticks, in which PeerLiveness counts the silence of each peer.
/// A stall of this process counts as one tick however long it lasts, so it implicates no peer.
class SilenceTimer {
 public:
  static constexpr std::uint32_t kTicksPerTimeout = 8;

  /// Returns whether a tick is due, and if so schedules the next one.
  bool consume_tick(TimePoint now, Duration suspicion_timeout) {
    if (now < next_tick_time_) {
      return false;
    }
    next_tick_time_ = now + suspicion_timeout / kTicksPerTimeout;
    return true;
  }

  TimePoint get_next_tick_time() const { return next_tick_time_; }

 private:
  TimePoint next_tick_time_ = TimePoint::min();
};

}  // namespace flowring

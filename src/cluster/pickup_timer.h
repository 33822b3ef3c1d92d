#pragma once

#include <utility>

#include "cluster/settings.h"

namespace flowring {

/// Times Settings::tcp_pickup_duration from when this process saw it change. Each service card has
/// one, so pickup ends without a controller. The leader then resets the setting for later cards.
class PickupTimer {
 public:
  /// Call after every change of `settings`. Returns when pickup ends, which can be in the past.
  TimePoint update_end_time(const Settings& settings, TimePoint now) {
    if (std::exchange(duration_, settings.tcp_pickup_duration) != settings.tcp_pickup_duration) {
      end_time_ = now + duration_;
    }
    return end_time_;
  }

 private:
  Duration duration_{};
  TimePoint end_time_ = TimePoint::min();
};

}  // namespace flowring

#pragma once

#include <algorithm>

#include "base/clock.h"

namespace flowring {

/// The tokens that a token bucket lacks. The caller has its rate and its size.
struct LeakyBucket {
  /// The result is negative if the bucket has been full for some time.
  double get_level(double tokens_per_second, TimePoint now) const {
    return level - tokens_per_second * to_seconds(now - time);
  }

  /// A `packet_time` before that of an earlier call counts as equal to it.
  void take_token(double tokens_per_second, TimePoint packet_time) {
    packet_time = std::max(packet_time, time);
    *this = {std::max(get_level(tokens_per_second, packet_time), 0.0) + 1, packet_time};
  }

  double level = 0;
  TimePoint time{};
};

}  // namespace flowring

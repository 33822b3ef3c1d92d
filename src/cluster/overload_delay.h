#pragma once

#include <algorithm>

#include "base/clock.h"

namespace flowring {

/// Returns the queueing delay from which a card refuses new connections whatever their addresses,
/// so that packets of saved connections do not wait for `max_hold`.
///
/// A shorter delay is no evidence of overload, even while it grows: the windows of clients in a
/// closed loop accumulate at the slowest card. See journal/decisions/closed-loop-refusals.md.
constexpr Duration get_overload_delay(Duration max_hold) {
  return std::min<Duration>(std::chrono::milliseconds(250), max_hold / 4);
}

}  // namespace flowring

#pragma once

#include <chrono>
#include <cstdint>

namespace flowring {

/// The monotonic clock. State machines never read it: they receive the time as an argument.
/// Time points of different hosts are not comparable.
using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;
using Duration = Clock::duration;

/// Returns `time` in milliseconds, modulo 2^32. Subtract two ticks as unsigned integers.
constexpr std::uint32_t to_tick_ms(TimePoint time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / std::chrono::milliseconds(1));
}

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace flowring

#pragma once

#include <chrono>
#include <cstdint>

namespace flowring {

/// CLOCK_BOOTTIME. Unlike std::chrono::steady_clock it runs while the machine is suspended, so a
/// lease expires then too. State machines never read it: they receive the time as an argument.
/// Time points of different hosts are not comparable. The kernel's timeouts count on
/// CLOCK_MONOTONIC, so pass them a Duration, never a TimePoint.
struct Clock {
  // NOLINTBEGIN(readability-identifier-naming): the standard's names.
  using duration = std::chrono::nanoseconds;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<Clock>;
  static constexpr bool is_steady = true;
  // NOLINTEND(readability-identifier-naming)

  static time_point now() noexcept;
};
using TimePoint = Clock::time_point;
using Duration = Clock::duration;

/// Returns `time` in milliseconds, modulo 2^32. Subtract two ticks as unsigned integers.
constexpr std::uint32_t to_tick_ms(TimePoint time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / std::chrono::milliseconds(1));
}

/// Returns `time` on CLOCK_MONOTONIC, for reports. A suspend after the first call shifts the
/// result.
std::int64_t to_monotonic_ns(TimePoint time);

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace flowring

#pragma once

#include <fmt/core.h>

#include <functional>
#include <map>
#include <random>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/clock.h"

namespace flowring::simulation {

using namespace std::chrono_literals;

/// How often each named rare event occurred.
using ProbeCounts = std::map<std::string, std::uint64_t>;

/// The product broke a promise or an invariant.
class Violation : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit Violation(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

/// Avoids the standard distributions, whose results differ between standard libraries.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_bits() { return engine_(); }
  /// Both bounds are inclusive.
  std::uint32_t draw_integer(std::size_t low, std::size_t high) {
    return static_cast<std::uint32_t>(low + engine_() % (high - low + 1));
  }
  bool draw_boolean(double probability) {
    return static_cast<double>(engine_() >> 11U) * 0x1p-53 < probability;
  }
  Duration draw_duration(Duration low, Duration high) {
    return low + Duration(engine_() % static_cast<std::uint64_t>((high - low).count() + 1));
  }
  template <typename Values>
  auto draw_element(const Values& values) {
    return values[draw_integer(0, values.size() - 1)];
  }

 private:
  std::mt19937_64 engine_;
};

inline double to_milliseconds(TimePoint time) { return to_seconds(time.time_since_epoch()) * 1e3; }

/// The simulated time, event queue, randomness and diagnostics of one run. Not thread-safe.
class Environment {
 public:
  explicit Environment(std::uint64_t seed, int trace_level = 0)
      : random(seed), trace_level(trace_level) {}

  TimePoint get_time() const { return now_; }
  /// Events with equal times run in the order in which they were scheduled.
  void schedule_event(Duration delay, std::function<void()> action);
  void run_for(Duration duration);
  /// Returns false if `condition`, which is polled, is still false after `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout);

  void count_probe(const std::string& name, std::uint64_t count = 1) {
    probe_counts[name] += count;
  }

  template <typename... Arguments>
  void write_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (trace_level > 0) {
      fmt::print("{:10.3f} {}\n", to_milliseconds(now_),
                 fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }

  Random random;
  /// 1 prints faults, log entries and packets; 2 also prints messages.
  int trace_level;
  ProbeCounts probe_counts;

 private:
  struct Event {
    TimePoint time;
    std::uint64_t sequence;
    std::function<void()> action;

    bool operator>(const Event& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };

  TimePoint now_;
  std::uint64_t next_sequence_ = 0;
  std::vector<Event> event_heap_;
};

}  // namespace flowring::simulation

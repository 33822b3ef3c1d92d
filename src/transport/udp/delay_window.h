#pragma once

#include <algorithm>

#include "transport/udp/stream.h"

namespace flowring {

/// The latest measurement of a queueing delay.
struct DelaySample {
  /// Returns 0 when a next sample is long overdue: the path is then idle or cut, not congested.
  Duration get_current_delay(TimePoint now) const {
    constexpr Duration kMaxAge = std::chrono::seconds(1);
    return now - time < std::min(3 * delay, kMaxAge) ? delay : Duration{};
  }

  Duration delay{};
  TimePoint time{};
};

/// Limits a link's data in flight by the queueing delay of its path.
///
/// A deep network queue loses nothing, but delays leases and probes until healthy cards are
/// suspected. This window keeps the backlog at the sender, where control messages overtake it.
class DelayWindow {
 public:
  struct Limits {
    Duration target_delay;
    std::size_t min_size;
    std::size_t initial_size;
  };

  /// `limits` must outlive the window.
  explicit DelayWindow(const Limits& limits) : limits_(&limits), size_(limits.initial_size) {}

  std::size_t get_size() const { return size_; }
  /// Returns whether the window has yet to recover from a reduction.
  bool is_reduced() const { return size_ < limits_->initial_size; }
  /// Returns whether the delay is over the target although the window can shrink no further.
  bool is_exhausted() const {
    return size_ == limits_->min_size && excess_time_ != TimePoint::max();
  }

  /// `in_flight_size` includes `acknowledged_size`.
  void record_acknowledgement(Duration queueing_delay, std::size_t acknowledged_size,
                              std::size_t in_flight_size, TimePoint now) {
    if (queueing_delay <= limits_->target_delay) {
      excess_time_ = TimePoint::max();
      if (2 * in_flight_size >= size_) {
        const std::size_t divisor = queueing_delay > limits_->target_delay / 2 ? 8 : 1;
        size_ = std::min<std::size_t>(size_ + acknowledged_size / divisor, kStreamWindowSize);
      }
    } else if (now - queueing_delay >= excess_time_) {
      // Data sent after `excess_time_` was delayed too, so the cause is a queue and not a stall.
      size_ = std::max(std::min(size_, in_flight_size) * 2 / 3, limits_->min_size);
      excess_time_ = now;
    } else {
      excess_time_ = std::min(excess_time_, now);
    }
  }

 private:
  const Limits* limits_;
  std::size_t size_;
  /// While the delay is over the target: when that was first seen, or last caused a reduction.
  TimePoint excess_time_ = TimePoint::max();
};

}  // namespace flowring

#pragma once

#include <algorithm>

#include "transport/udp/stream.h"

namespace flowring {

/// Limits a link's data in flight by the queueing delay of its path.
///
/// A deep network queue loses nothing, but delays leases and probes until healthy cards are
/// suspected. This window keeps the backlog at the sender, where control messages overtake it.
class DelayWindow {
 public:
  std::size_t get_size() const { return size_; }
  /// Returns whether the window has yet to recover from a reduction.
  bool is_reduced() const { return size_ < kInitialSize; }

  /// `in_flight_size` includes `acknowledged_size`.
  void record_acknowledgement(Duration round_trip, std::size_t acknowledged_size,
                              std::size_t in_flight_size, TimePoint now) {
    update_base_round_trip(round_trip, now);
    const Duration queueing_delay = round_trip - base_round_trip_;
    if (queueing_delay > kTargetDelay) {
      if (now - round_trip >= reduction_time_) {  // The segment was sent after the last reduction.
        size_ = std::max(std::min(size_, in_flight_size) * 2 / 3, kMinSize);
        reduction_time_ = now;
      }
    } else if (2 * in_flight_size >= size_) {
      const std::size_t divisor = queueing_delay > kTargetDelay / 2 ? 8 : 1;
      size_ = std::min<std::size_t>(size_ + acknowledged_size / divisor, kStreamWindowSize);
    }
  }

 private:
  static constexpr Duration kTargetDelay = std::chrono::milliseconds(30);
  /// A host has thousands of links, so their minimums add up to megabytes.
  static constexpr std::size_t kMinSize = 2048;
  static constexpr std::size_t kInitialSize = std::size_t{32} * 1024;

  /// The minimum round trip. It rises by 1 ms per second, so that it follows a change of route.
  void update_base_round_trip(Duration round_trip, TimePoint now) {
    base_round_trip_ = std::min(round_trip, base_round_trip_ + (now - sample_time_) / 1000);
    sample_time_ = now;
  }

  std::size_t size_ = kInitialSize;
  Duration base_round_trip_ = std::chrono::hours(1);
  TimePoint sample_time_{};
  TimePoint reduction_time_{};
};

}  // namespace flowring

#pragma once

#include <algorithm>
#include <utility>

#include "traffic/bridge/backend.h"

namespace flowring::bridge {

/// The most frames that a queue transmits in one call. It exceeds kBurstSize, so a backlog shrinks
/// under any load, but only slightly, so reception keeps most of its share of the thread's time.
inline constexpr std::size_t kMaxTransmitCount = kBurstSize + kBurstSize / 4;

/// Decides when the frames that wait for a device expire. Those that a failover has held arrive at
/// once, and then their backlog shrinks. That of a congested device does not. Not thread-safe.
class TransmitBacklog {
 public:
  static constexpr std::chrono::milliseconds kCheckInterval{100};

  /// Call when the oldest frames are transmitted or discarded.
  void remove_frames(std::size_t count) { old_frame_count_ -= std::min(old_frame_count_, count); }

  /// Call in place of take_expired_count() if the device has taken all frames that it was offered.
  /// The others then wait for the thread, and that time is no congestion.
  void skip_interval(TimePoint now) { last_call_time_ = now; }

  /// Returns how many of the oldest of `waiting_count` frames are to be discarded, and removes
  /// them: those that have waited for a whole interval, unless the backlog shrank during it.
  std::size_t take_expired_count(std::size_t waiting_count, TimePoint now) {
    elapsed_time_ += std::min<Duration>(now - std::exchange(last_call_time_, now), kMaxCallGap);
    if (elapsed_time_ < kCheckInterval) {
      return 0;
    }
    elapsed_time_ = {};
    const std::size_t expired_count = waiting_count < previous_count_ ? 0 : old_frame_count_;
    old_frame_count_ = previous_count_ = waiting_count - expired_count;
    return expired_count;
  }

 private:
  /// A longer gap between two calls is a stall of the thread, and not of the device.
  static constexpr std::chrono::milliseconds kMaxCallGap{5};

  /// The frames that were waiting after the last check, and those of them that still are.
  std::size_t previous_count_ = 0;
  std::size_t old_frame_count_ = 0;
  /// Since the last check.
  Duration elapsed_time_{};
  TimePoint last_call_time_;
};

}  // namespace flowring::bridge

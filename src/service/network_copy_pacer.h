#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace flowring {

/// Spaces a card's backfill requests so that they use only the bandwidth that packets leave. It
/// has no effect until a link queues, and settles where one request in twelve meets a queue.
class NetworkCopyPacer {
 public:
  bool may_copy(TimePoint now) const { return now >= next_copy_time_; }

  /// `queueing_delay` is that of the link to the source of the `entry_count` entries.
  void record_copy(std::uint32_t entry_count, Duration queueing_delay, TimePoint now) {
    entry_interval_ = queueing_delay > kTargetDelay
                          ? std::clamp(2 * entry_interval_, kMinEntryInterval, kMaxEntryInterval)
                          : entry_interval_ * 15 / 16;
    next_copy_time_ = std::max(next_copy_time_, now - kMaxCredit) + entry_count * entry_interval_;
  }

 private:
  static constexpr Duration kTargetDelay = std::chrono::milliseconds(15);
  /// The first reaction to a queue is about 30 MB/s, and the slowest rate about 1.4 MB/s.
  static constexpr Duration kMinEntryInterval = std::chrono::microseconds(2);
  static constexpr Duration kMaxEntryInterval = std::chrono::microseconds(40);
  static constexpr Duration kMaxCredit = std::chrono::milliseconds(1);

  Duration entry_interval_{};
  TimePoint next_copy_time_ = TimePoint::min();
};

}  // namespace flowring

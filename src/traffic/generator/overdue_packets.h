#pragma once

#include <atomic>

#include "traffic/generator/packet_schedule.h"

namespace flowring::generator {

/// The next `packet_count` due times of `schedule`.
struct ScheduleSegment {
  PacketSchedule schedule;
  std::uint32_t packet_count = 0;
};

/// One segment that a lagging worker offers to the others, in memory that they share. Cores differ
/// in speed, so the slowest worker would otherwise delay packets while the others idle.
/// Thread-safe, and never blocks.
class alignas(64) OverduePackets {
 public:
  /// Returns the first due time of the offered segment, or a time in the far future.
  TimePoint get_due_time() const { return due_time_.load(std::memory_order_relaxed); }

  /// Returns false if another segment is on offer.
  bool offer_segment(const ScheduleSegment& segment, TimePoint now) {
    if (!try_lock(kEmpty)) {
      return false;
    }
    segment_ = segment;
    due_time_ = segment.schedule.get_due_time(0, now);
    return true;
  }

  /// Returns an empty segment if none is on offer.
  ScheduleSegment take_segment() {
    if (const TimePoint due_time = get_due_time(); due_time >= kLocked || !try_lock(due_time)) {
      return {};
    }
    const ScheduleSegment segment = segment_;
    due_time_ = kEmpty;
    return segment;
  }

 private:
  static constexpr TimePoint kEmpty = TimePoint::max();
  static constexpr TimePoint kLocked = kEmpty - Duration(1);

  bool try_lock(TimePoint expected) {
    return get_due_time() == expected && due_time_.compare_exchange_strong(expected, kLocked);
  }

  std::atomic<TimePoint> due_time_ = kEmpty;
  ScheduleSegment segment_;
};

}  // namespace flowring::generator

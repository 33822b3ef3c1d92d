#include "controller/placement/rebalance_history.h"

#include <algorithm>
#include <utility>

namespace flowring {

// Heartbeats report the copied records late, so they count until the next rebalance.
void RebalanceHistory::close_intervals(std::uint64_t copied_record_count) {
  for (Interval& interval : intervals_) {
    if (!std::exchange(interval.is_closed, true)) {
      interval.end.copied_record_count = copied_record_count;
    }
  }
}

void RebalanceHistory::start_interval(const RebalanceCheckpoint& checkpoint) {
  constexpr std::size_t kMaxIntervalCount = 1024;
  if (intervals_.size() == kMaxIntervalCount) {
    intervals_.pop_front();
  }
  intervals_.push_back({checkpoint, checkpoint});
}

void RebalanceHistory::extend_intervals(const RebalanceCheckpoint& checkpoint) {
  for (auto interval = intervals_.rbegin(); interval != intervals_.rend() && !interval->is_closed;
       ++interval) {
    interval->end = checkpoint;
  }
}

const RebalanceHistory::Interval* RebalanceHistory::find_interval(RingVersion first_version) const {
  const auto match = std::ranges::find_if(intervals_, [&](const Interval& interval) {
    return first_version == 0 ? !interval.is_closed : interval.start.version >= first_version;
  });
  if (match != intervals_.end()) {
    return &*match;
  }
  return !intervals_.empty() && intervals_.back().end.version >= first_version ? &intervals_.back()
                                                                               : nullptr;
}

}  // namespace flowring

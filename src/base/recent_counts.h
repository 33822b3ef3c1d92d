#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "base/clock.h"

namespace flowring {

inline constexpr std::chrono::seconds kRecentDuration{10};

/// Derives from totals how much they rose in the last kRecentDuration. Not thread-safe.
template <typename Key>
class RecentCounts {
 public:
  using Counts = std::map<Key, std::uint64_t>;

  /// Returns the positive increments. Call it at least once a second; the first call sets the
  /// baseline.
  Counts record_totals(const Counts& totals, TimePoint now) {
    if (samples_.empty() || now - samples_.back().time >= kSampleInterval) {
      samples_.push_back({now, totals});
    }
    while (samples_.size() > 1 && now - samples_[1].time >= kRecentDuration) {
      samples_.pop_front();
    }
    Counts increments;
    for (const auto& [key, total] : totals) {
      if (const std::uint64_t old_total = samples_.front().totals[key]; total > old_total) {
        increments[key] = total - old_total;
      }
    }
    return increments;
  }

 private:
  static constexpr std::chrono::milliseconds kSampleInterval{500};

  struct Sample {
    TimePoint time;
    Counts totals;
  };

  std::deque<Sample> samples_;
};

}  // namespace flowring

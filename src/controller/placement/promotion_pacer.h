#pragma once

#include <algorithm>
#include <map>

#include "base/clock.h"
#include "wire/node.h"

namespace flowring {

/// Spaces each card's transfers to long-standing replicas on other hosts. Such a transfer sends
/// every record's idle age while packets wait, so the card cannot pace it. Not thread-safe.
class PromotionPacer {
 public:
  /// Call before planning an entry. A card may then use the time since the previous call.
  void advance_time(TimePoint now) {
    credit_start_time_ = std::max(now_, now - kMaxCredit);
    now_ = now;
    std::erase_if(end_times_, [&](const auto& item) { return item.second < credit_start_time_; });
  }

  /// Returns false while the earlier transfers of `sender` have yet to take their `duration`.
  bool try_reserve_time(NodeId sender, Duration duration) {
    TimePoint& end_time = end_times_.try_emplace(sender, credit_start_time_).first->second;
    if (end_time > now_) {
      deferral_end_time_ = std::max(deferral_end_time_, end_time);
      return false;
    }
    end_time += duration;
    return true;
  }

  bool has_deferred_transfer(TimePoint now) const { return now < deferral_end_time_; }

 private:
  /// Exceeds the time between two entries with 1,000 cards.
  static constexpr Duration kMaxCredit = std::chrono::milliseconds(80);

  TimePoint now_{};
  TimePoint credit_start_time_{};
  TimePoint deferral_end_time_{};
  std::map<NodeId, TimePoint> end_times_;
};

}  // namespace flowring

#pragma once

#include <map>
#include <vector>

#include "cluster/reports.h"

namespace flowring {

/// Finds the service cards for whose replies packets keep waiting. Not thread-safe.
class SlowLinkMonitor {
 public:
  /// Call periodically for each link whose oldest unanswered packet arrived at `arrival_time`.
  void record_oldest_packet(NodeId service_card, TimePoint arrival_time, TimePoint now) {
    if (now - arrival_time > kSlowLinkDelay) {
      periods_.try_emplace(service_card, Period{now, now}).first->second.end_time = now;
    }
  }

  /// Ends the periods that had no further delay for a second.
  void remove_ended_periods(TimePoint now) {
    std::erase_if(periods_,
                  [&](const auto& item) { return now - item.second.end_time > kMinDuration; });
  }

  /// Returns the cards whose delays have recurred for over a second, unlike those of a failover.
  std::vector<NodeId> list_slow_peers() const {
    std::vector<NodeId> nodes;
    for (const auto& [node, period] : periods_) {
      if (period.end_time - period.start_time > kMinDuration) {
        nodes.push_back(node);
      }
    }
    return nodes;
  }

 private:
  static constexpr Duration kMinDuration = std::chrono::seconds(1);

  struct Period {
    TimePoint start_time;
    TimePoint end_time;
  };

  std::map<NodeId, Period> periods_;
};

}  // namespace flowring

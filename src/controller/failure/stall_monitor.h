#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "cluster/cluster_state.h"

namespace flowring {

/// Measures the stalls that the members share, as on busy CPUs or on guests with steal time. A
/// failover does not help against those. Not thread-safe.
class StallMonitor {
 public:
  /// `state` must outlive the monitor.
  explicit StallMonitor(const ClusterState& state) : state_(state) {}

  /// Records that the member `node` has run a timer `duration` late, by its own clock.
  void record_stall(NodeId node, Duration duration, TimePoint now) {
    std::vector<Stall>& stalls = stalls_[node];
    std::erase_if(stalls, [&](const Stall& stall) { return stall.duration <= duration; });
    stalls.push_back({now, duration});
  }

  /// Returns the longest stall that over a quarter of the unsuspected members, and at least two,
  /// have had within `heartbeat_timeout`.
  Duration measure_common_stall(TimePoint now) {
    std::erase_if(stalls_, [&](const auto& item) { return !state_.is_reachable(item.first); });
    std::vector<Duration> durations;
    for (auto& [node, stalls] : stalls_) {
      std::erase_if(stalls, [&](const Stall& stall) {
        return stall.end_time < now - state_.get_settings().heartbeat_timeout;
      });
      durations.push_back(stalls.empty() ? Duration{} : stalls.front().duration);
    }
    const std::size_t rank = std::max<std::size_t>(durations.size() / 4, 1);
    std::ranges::sort(durations, std::greater{});
    return rank < durations.size() ? durations[rank] : Duration{};
  }

 private:
  struct Stall {
    TimePoint end_time;
    Duration duration;
  };

  const ClusterState& state_;
  /// Each is later and shorter than its predecessor.
  std::map<NodeId, std::vector<Stall>> stalls_;
};

}  // namespace flowring

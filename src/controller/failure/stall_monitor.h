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

  /// Returns the longest stall that over a quarter of the unsuspected members have had within
  /// `heartbeat_timeout`. That takes at least two members, and two hosts if there are several.
  Duration measure_common_stall(TimePoint now) {
    std::erase_if(stalls_, [&](const auto& item) { return !state_.is_reachable(item.first); });
    std::vector<Duration> durations;
    std::map<std::string_view, Duration> host_durations;
    for (auto& [node, stalls] : stalls_) {
      std::erase_if(stalls, [&](const Stall& stall) {
        return stall.end_time < now - state_.get_settings().heartbeat_timeout;
      });
      durations.push_back(stalls.empty() ? Duration{} : stalls.front().duration);
      Duration& host_duration = host_durations[state_.find_member(node)->address.host];
      host_duration = std::max(host_duration, durations.back());
    }
    const std::ptrdiff_t rank = std::max<std::ptrdiff_t>(std::ssize(durations) / 4, 1);
    std::ranges::sort(durations, std::greater{});
    const auto is_shared = [&](Duration duration) {
      return host_durations.size() == 1 ||
             std::ranges::count_if(host_durations,
                                   [&](const auto& item) { return item.second >= duration; }) >= 2;
    };
    const auto common = std::find_if(durations.begin() + std::min(rank, std::ssize(durations)),
                                     durations.end(), is_shared);
    return common == durations.end() ? Duration{} : *common;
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

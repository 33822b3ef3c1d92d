#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "cluster/control_channel.h"

namespace flowring {

/// Finds a path between two hosts that is too narrow for their replicated writes. Only the packets
/// that change a record wait for it, so its cards have no backlog at the interface cards.
/// Not thread-safe.
class SlowPathMonitor {
 public:
  /// The hosts of the owners, and of their replicas.
  using Path = std::pair<std::string, std::string>;

  /// `state` must outlive the monitor.
  explicit SlowPathMonitor(const ClusterState& state) : state_(state) {}

  /// Records that the writes of `owner` wait for `replica`.
  void record_report(const Member& owner, const Member& replica, bool is_severe, TimePoint now);

  /// Returns the path whose backlog has stayed severe, if writes have lately waited on no other.
  /// A slow card, a slow host or an overload delays them on several.
  std::optional<Path> find_slow_path(TimePoint now) const;

 private:
  struct Reports {
    TimePoint last_time = TimePoint::min();
    /// Of the latest uninterrupted severe ones.
    TimePoint first_severe_time = TimePoint::min();
    TimePoint last_severe_time = TimePoint::min();
  };

  const ClusterState& state_;
  std::map<Path, Reports> reports_;
};

}  // namespace flowring

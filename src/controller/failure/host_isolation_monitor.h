#pragma once

#include <set>

#include "cluster/control_channel.h"
#include "controller/membership/peer_record_table.h"

namespace flowring {

/// Detects that the leader's own host is cut off from the others. Its store may still work, as when
/// only its relay has failed, and its cards then report every remote card. Not thread-safe.
class HostIsolationMonitor {
 public:
  /// The references must outlive the monitor.
  HostIsolationMonitor(NodeId self, const ClusterState& state, const PeerRecordTable& peers,
                       ControlChannel& channel)
      : self_(self), state_(state), peers_(peers), channel_(channel) {}

  /// Returns true if two or more other hosts have unsuspected members, not all of them
  /// `drained_cards`, and none has answered a probe within `suspicion_timeout`. Their other
  /// messages cross a one-way cut.
  bool detect_isolation(const MemberTable& members, const std::set<NodeId>& drained_cards,
                        TimePoint now);

 private:
  NodeId self_;
  const ClusterState& state_;
  const PeerRecordTable& peers_;
  ControlChannel& channel_;
  TimePoint probe_time_ = TimePoint::min();
};

}  // namespace flowring

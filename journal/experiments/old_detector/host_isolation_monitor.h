#pragma once

#include <map>
#include <string>

#include "cluster/control_channel.h"
#include "controller/failure/detection_timeouts.h"
#include "controller/membership/peer_record_table.h"

namespace flowring {

/// Finds the hosts that have lately been cut off, whose waits are no evidence against other hosts.
/// It probes one member of every other host all the time, because a cut can be too brief for any
/// report, and other messages cross a one-way cut. Not thread-safe.
class HostIsolationMonitor {
 public:
  /// The references must outlive the monitor. Any other host may have been cut off until `now`.
  HostIsolationMonitor(NodeId self, const ClusterState& state, const PeerRecordTable& peers,
                       ControlChannel& channel, const DetectionTimeouts& timeouts, TimePoint now)
      : self_(self),
        state_(state),
        peers_(peers),
        channel_(channel),
        timeouts_(timeouts),
        start_time_(now) {}

  /// Starts a round of probes if one is due, and returns the time of the next. A host that has not
  /// answered in the last round is cut off. If a third of the hosts are, and they are neither one
  /// host nor in one other failure domain, no single fault of theirs explains it. The leader's host
  /// is then cut off instead, with the rest of its domain if no other domain answers.
  TimePoint process_timeouts(TimePoint now);
  void record_own_isolation(TimePoint now) { own_isolation_time_ = now; }
  /// Returns whether the host of the member `node` was cut off in the recovery timeout before
  /// `now`, or later.
  bool was_cut_off(NodeId node, TimePoint now) const;

 private:
  struct Host {
    /// The member that was heard last, which is the least likely to have failed.
    NodeId probed_node = kNoNode;
    TimePoint isolation_time;
  };

  const std::string& get_host(NodeId node) const { return state_.find_member(node)->address.host; }

  NodeId self_;
  const ClusterState& state_;
  const PeerRecordTable& peers_;
  ControlChannel& channel_;
  const DetectionTimeouts& timeouts_;
  TimePoint start_time_;
  /// The other hosts that have an unsuspected member.
  std::map<std::string, Host> hosts_;
  TimePoint probe_time_ = TimePoint::min();
  TimePoint own_isolation_time_ = TimePoint::min();
};

}  // namespace flowring

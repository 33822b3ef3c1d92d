#pragma once

#include <map>
#include <string>

#include "cluster/control_channel.h"
#include "controller/failure/detection_timeouts.h"
#include "controller/membership/peer_record_table.h"

namespace flowring {

/// Returns a probe whose id is its send time.
proto::ControlMessage make_probe(TimePoint now);

/// Finds the hosts that are distant or have lately been cut off. It probes one member of every
/// other host all the time, because a cut can be too brief for any report, and other messages cross
/// a one-way cut. Each `node` must be a member. Not thread-safe.
class HostMonitor {
 public:
  /// The references must outlive the monitor.
  HostMonitor(NodeId self, const ClusterState& state, const PeerRecordTable& peers,
              ControlChannel& channel, const DetectionTimeouts& timeouts)
      : self_(self), state_(state), peers_(peers), channel_(channel), timeouts_(timeouts) {}

  /// Starts a round of probes if one is due, and returns the time of the next.
  TimePoint process_timeouts(TimePoint now);
  void handle_probe_reply(NodeId node, TimePoint send_time, TimePoint now);
  void record_own_isolation(TimePoint now) { own_isolation_time_ = now; }
  /// Call when service cards are failed over, and when every partition has two copies again.
  void record_failover(TimePoint now);
  void record_repair_end() { failover_time_ = TimePoint::min(); }

  /// Returns whether the host of `node` was cut off in the recovery timeout before `now`, or later.
  bool was_cut_off(NodeId node, TimePoint now) const;
  /// Returns whether the host of `node` is heard, but answers every probe `slow_delay` later than
  /// its link's queue explains. If all of several other hosts do, the leader's host is the distant
  /// one.
  bool is_distant(NodeId node, TimePoint now) const;
  /// Returns the stall that `node` may have if it runs on another host, where the leader cannot see
  /// its process. A failover's entry makes all survivors busy at once, so they get more.
  Duration get_stall_allowance(NodeId node, TimePoint now) const;

 private:
  struct Host {
    TimePoint isolation_time;
    TimePoint prompt_reply_time;
    TimePoint reply_time = TimePoint::min();
    /// The member that was heard last, which is the least likely to have failed.
    NodeId probed_node = kNoNode;
    bool has_missed_round = false;
    bool is_late = false;
    /// It answered at the time of the last failover.
    bool is_survivor = false;
  };

  const std::string& get_host_name(NodeId node) const {
    return state_.find_member(node)->address.host;
  }
  /// Returns nullptr for the leader's host.
  const Host* find_host(NodeId node) const;
  void end_round(TimePoint now);
  bool is_own_isolation() const;
  void start_round(TimePoint now);

  NodeId self_;
  const ClusterState& state_;
  const PeerRecordTable& peers_;
  ControlChannel& channel_;
  const DetectionTimeouts& timeouts_;
  /// The other hosts that have a live member. A new one may have been cut off until then.
  std::map<std::string, Host> hosts_;
  bool is_own_host_distant_ = false;
  TimePoint probe_time_ = TimePoint::min();
  TimePoint own_isolation_time_ = TimePoint::min();
  TimePoint failover_time_ = TimePoint::min();
};

}  // namespace flowring

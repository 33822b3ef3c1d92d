#pragma once

#include <map>

#include "cluster/entry_builder.h"
#include "controller/failure/host_monitor.h"
#include "controller/failure/suspicions.h"
#include "controller/membership/peer_record_table.h"

namespace flowring {

/// Decides when a suspected member rejoins. Not thread-safe.
class RejoinPolicy {
 public:
  /// The references must outlive the policy.
  RejoinPolicy(const ClusterState& state, const PeerRecordTable& peers, const HostMonitor& hosts)
      : state_(state), peers_(peers), hosts_(hosts) {}

  void record_overdue_report(NodeId reporter, TimePoint now) {
    histories_[reporter].symptom_time = now;
  }

  /// Lets the suspected member `node` rejoin as soon as it is current.
  void waive_backoff(NodeId node) { histories_[node].is_backoff_waived = true; }

  /// Adds the rejoins that are due. Until the log has them, each call adds them again.
  void add_rejoins(EntryBuilder& builder, TimePoint now);

  /// Returns the latest suspicion of a service card that was heard again at the last add_rejoins(),
  /// or 0. Slow cards do not count.
  RingVersion get_refuted_suspicion_version() const { return refuted_suspicion_version_; }

  /// Returns when the member `node` was last suspected, or has rejoined.
  TimePoint get_transition_time(NodeId node) const {
    return histories_.contains(node) ? histories_.at(node).transition_time : TimePoint::min();
  }
  /// Returns whether the unsuspected member `node` has lately rejoined after a failover for
  /// slowness.
  bool was_recently_slow(NodeId node, TimePoint now) const;

 private:
  struct History {
    /// When it last reported a peer, or answered probes late.
    TimePoint symptom_time = TimePoint::min();
    bool is_suspected = false;
    /// The last change of `is_suspected`.
    TimePoint transition_time = TimePoint::min();
    RingVersion transition_version = 0;
    /// The minimum duration of the latest suspicion.
    Duration backoff{};
    bool is_backoff_waived = false;
    bool was_slow = false;
  };

  const History& track_suspicion(const Member& member, TimePoint now);
  bool has_backoff_elapsed(const History& history, TimePoint now) const;

  const ClusterState& state_;
  const PeerRecordTable& peers_;
  const HostMonitor& hosts_;
  RingVersion refuted_suspicion_version_ = 0;
  std::map<NodeId, History> histories_;
};

}  // namespace flowring

#pragma once

#include <map>

#include "cluster/entry_builder.h"
#include "controller/failure/slow_card_monitor.h"
#include "controller/failure/suspicions.h"
#include "controller/membership/peer_record_table.h"

namespace flowring {

/// Decides when a suspected member rejoins. Not thread-safe.
class RejoinPolicy {
 public:
  /// The references must outlive the policy.
  RejoinPolicy(const ClusterState& state, const PeerRecordTable& peers,
               const SlowCardMonitor& slow_card_monitor)
      : state_(state), peers_(peers), slow_card_monitor_(slow_card_monitor) {}

  void record_overdue_report(NodeId reporter, TimePoint now) {
    histories_[reporter].symptom_time = now;
  }

  /// Adds the rejoins that are due. Until the log has them, each call adds them again.
  void add_rejoins(EntryBuilder& builder, TimePoint now);

  /// Returns the latest suspicion of a service card that was heard again at the last add_rejoins(),
  /// or 0. Slow cards do not count.
  RingVersion get_refuted_suspicion_version() const { return refuted_suspicion_version_; }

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
  };

  const History& track_suspicion(const Member& member, TimePoint now);
  bool has_later_slow_part(const Member& member, const MemberTable& members) const;
  bool has_backoff_elapsed(const History& history, TimePoint now) const;

  const ClusterState& state_;
  const PeerRecordTable& peers_;
  const SlowCardMonitor& slow_card_monitor_;
  RingVersion refuted_suspicion_version_ = 0;
  std::map<NodeId, History> histories_;
};

}  // namespace flowring

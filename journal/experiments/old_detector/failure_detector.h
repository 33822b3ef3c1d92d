#pragma once

#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "controller/failure/rejoin_policy.h"
#include "controller/failure/report_verifier.h"

namespace flowring {

/// Turns exits, overdue reports, probes and heartbeats into deaths, suspicions and rejoins. Only
/// the leader has one. docs/control-plane.md describes the rules.
class FailureDetector {
 public:
  /// The references must outlive the detector. Silence before `now` does not count.
  FailureDetector(NodeId self, const ClusterState& state, const PeerRecordTable& peers,
                  ControlChannel& channel, ProcessStateReader read_process_state, TimePoint now)
      : self_(self),
        state_(state),
        peers_(peers),
        host_monitor_(self, state, peers, channel, timeouts_, now),
        slow_card_monitor_(self, state, channel),
        rejoin_policy_(state, peers, slow_card_monitor_),
        verifier_(self, state, peers, timeouts_, host_monitor_, channel,
                  std::move(read_process_state)),
        leadership_time_(now),
        observation_time_(now) {}

  /// Call for every control message.
  void handle_message(NodeId sender, const proto::ControlMessage& message, TimePoint now);
  /// Returns the time of the next call. Unlike update_members(), it does not wait for the store.
  TimePoint process_timeouts(TimePoint now) { return host_monitor_.process_timeouts(now); }
  /// Discounts the silence during `stall_duration`, in which the controller did not run.
  void handle_own_stall(Duration stall_duration, TimePoint now);
  /// Lowers the timeouts' back-off as the cluster recovers. Call before update_members().
  void handle_rebalance_progress(bool is_degraded, bool is_rebalancing);

  /// Adds the member updates that are due. Until the log has them, each call adds them again.
  void update_members(EntryBuilder& builder, TimePoint now);
  /// Returns the first probe deadline after `now`.
  TimePoint get_next_deadline(TimePoint now) const { return verifier_.get_next_deadline(now); }
  /// Returns MemberStatus::slowness_reason.
  std::string describe_slowness(const Member& member, TimePoint now) const;

 private:
  struct History {
    TimePoint first_seen_time;
    /// Since this time it has not heard the leader, although most cards have.
    std::optional<TimePoint> leader_loss_time = std::nullopt;
  };

  void handle_overdue_report(NodeId reporter, NodeId peer, TimePoint now);
  void update_histories(TimePoint now);
  void add_deaths(EntryBuilder& builder) const;
  Suspicions find_suspicions(const MemberTable& members, TimePoint now);
  /// Returns 1 if the silent cards are explained by the failure of a single host.
  double compute_heard_fraction(const MemberTable& members, TimePoint now) const;
  void find_missing_heartbeats(const MemberTable& members, TimePoint now, Suspicions& suspicions);
  void find_one_way_members(const MemberTable& members, TimePoint now, Suspicions& suspicions);

  NodeId self_;
  const ClusterState& state_;
  const PeerRecordTable& peers_;
  DetectionTimeouts timeouts_{state_};
  HostIsolationMonitor host_monitor_;
  SlowCardMonitor slow_card_monitor_;
  RejoinPolicy rejoin_policy_;
  ReportVerifier verifier_;
  TimePoint leadership_time_;
  /// Since this time the controller has led without a long stall.
  TimePoint observation_time_;
  std::map<NodeId, History> histories_;
};

}  // namespace flowring

#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "cluster/control_channel.h"
#include "cluster/entry_builder.h"
#include "controller/host_isolation_monitor.h"
#include "controller/peer_record_table.h"

namespace flowring {

/// Turns exits, overdue reports, probes and heartbeats into deaths, suspicions and rejoins. Only
/// the leader has one. docs/protocol.md describes the rules.
class FailureDetector {
 public:
  /// The references must outlive the detector. Silence before `now` does not count.
  FailureDetector(NodeId self, const ClusterState& state, const PeerRecordTable& peers,
                  ControlChannel& channel, std::function<bool(const Member&)> is_runnable,
                  TimePoint now)
      : self_(self),
        state_(state),
        peers_(peers),
        channel_(channel),
        is_runnable_(std::move(is_runnable)),
        observation_time_(now) {}

  /// Probes both cards.
  void handle_overdue_report(NodeId reporter, NodeId peer, TimePoint now);
  void handle_probe_reply(NodeId sender, std::uint64_t probe_id, TimePoint now);
  /// Discounts the silence during `stall_duration`, in which the controller did not run.
  void handle_own_stall(Duration stall_duration, TimePoint now);
  /// Lowers the stall allowance as the cluster recovers. Call before update_members().
  void handle_rebalance_progress(bool is_degraded, bool is_rebalancing);

  /// Adds the member updates that are due. Until the log has them, each call adds them again.
  void update_members(EntryBuilder& builder, TimePoint now);
  /// Returns the first probe deadline after `now`.
  TimePoint get_next_deadline(TimePoint now) const;

 private:
  struct Probe {
    std::uint64_t id = 0;
    TimePoint send_time;
    TimePoint deadline;
    int extension_count = 0;
    Duration runnable_extension{};
    /// The other cards of its host were probed at the same time.
    bool includes_siblings = false;
  };
  struct OverdueLink {
    TimePoint first_report_time;
    TimePoint last_report_time = first_report_time;
    /// When both cards had answered a probe.
    std::optional<TimePoint> answer_time = std::nullopt;
  };
  struct History {
    TimePoint first_seen_time;
    TimePoint probe_reply_time = TimePoint::min();
    /// The last probe reply that took so long that the member itself had stalled.
    TimePoint late_reply_time = TimePoint::min();
    TimePoint overdue_report_time = TimePoint::min();
    /// Since this time it has not heard the leader, although most cards have.
    std::optional<TimePoint> leader_loss_time = std::nullopt;
    bool is_suspected = false;
    /// The last change of `is_suspected`.
    TimePoint transition_time = TimePoint::min();
    RingVersion transition_version = 0;
    int backoff_exponent = 0;
    /// Its latest suspicion was for silence, not for a failed link.
    bool was_silent = false;
  };
  using Suspicions = std::map<NodeId, std::string>;

  History& get_history(NodeId node, TimePoint now);
  void start_probe(NodeId node, Duration timeout, TimePoint now);
  /// Returns the other unsuspected cards of the host of `node`, unless this controller is there.
  std::vector<NodeId> list_remote_siblings(NodeId node) const;
  /// Returns whether `reporter` has overdue links to so many hosts that its own is the likely
  /// cause.
  bool reports_many_hosts(NodeId reporter) const;
  bool is_stale(const OverdueLink& link, TimePoint now) const;
  void remove_stale_evidence(TimePoint now);
  void update_answer_times(TimePoint now);
  void track_suspicion(const Member& member, TimePoint now);
  /// Returns whether `node` and this controller hear each other.
  bool is_following(NodeId node, TimePoint now) const;
  bool has_recovered(const Member& member, TimePoint now);
  bool has_backoff_elapsed(const Member& member, TimePoint now);
  void raise_stall_allowance(const History& history);
  void extend_runnable_probes(TimePoint now);
  void add_deaths(EntryBuilder& builder) const;
  void add_rejoins(EntryBuilder& builder, TimePoint now);
  Suspicions find_suspicions(const MemberTable& members, TimePoint now);
  double compute_heard_fraction(const MemberTable& members, TimePoint now) const;
  void find_unanswered_probes(const MemberTable& members, TimePoint now,
                              Suspicions& suspicions) const;
  void find_silent_siblings(NodeId node, const MemberTable& members, Suspicions& suspicions) const;
  void find_missing_heartbeats(const MemberTable& members, TimePoint now, Suspicions& suspicions);
  void find_one_way_members(const MemberTable& members, TimePoint now, Suspicions& suspicions);
  bool has_stalled(NodeId node, TimePoint now);
  void find_failed_links(const MemberTable& members, TimePoint now, Suspicions& suspicions);
  Duration compute_congestion_allowance() const;

  NodeId self_;
  const ClusterState& state_;
  const PeerRecordTable& peers_;
  ControlChannel& channel_;
  std::function<bool(const Member&)> is_runnable_;
  HostIsolationMonitor host_monitor_{self_, state_, peers_, channel_};
  /// Since this time the controller has led without a long stall.
  TimePoint observation_time_;
  /// Since this time the controller has heard too few cards to act on reports.
  std::optional<TimePoint> isolation_time_;
  /// After an isolation, reports cause no suspicion before this time.
  TimePoint report_acceptance_time_ = TimePoint::min();
  /// Added to every timeout after a silent service card has returned. Repairs stall the cards, and
  /// more so with each retired copy, so with fixed timeouts wrong suspicions cause further ones.
  Duration stall_allowance_{};
  /// Suspicions up to this version were made with a lower allowance.
  RingVersion allowance_version_ = 0;
  /// A service card that was silent waits for the end of its back-off.
  bool has_returned_card_ = false;
  /// How often failed links caused suspicions since no partition was degraded.
  int link_suspicion_round_count_ = 0;
  std::map<NodeId, History> histories_;
  /// The unanswered probes.
  std::map<NodeId, Probe> probes_;
  std::uint64_t last_probe_id_ = 0;
  /// By (reporter, peer).
  std::map<std::pair<NodeId, NodeId>, OverdueLink> links_;
};

}  // namespace flowring

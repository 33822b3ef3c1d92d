#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "cluster/control_channel.h"
#include "controller/failure/detection_timeouts.h"
#include "controller/failure/host_isolation_monitor.h"
#include "controller/failure/link_cover.h"
#include "controller/failure/process_state.h"
#include "controller/failure/suspicions.h"
#include "controller/membership/peer_record_table.h"

namespace flowring {

/// Probes both ends of each link that a card reports as overdue, and finds the end that has failed.
/// Not thread-safe.
class ReportVerifier {
 public:
  /// The references must outlive the verifier.
  ReportVerifier(NodeId self, const ClusterState& state, const PeerRecordTable& peers,
                 const DetectionTimeouts& timeouts, const HostIsolationMonitor& host_monitor,
                 ControlChannel& channel, ProcessStateReader read_process_state)
      : self_(self),
        state_(state),
        peers_(peers),
        timeouts_(timeouts),
        host_monitor_(host_monitor),
        channel_(channel),
        read_process_state_(std::move(read_process_state)) {}

  /// `reporter` and `peer` must be two unsuspected members. With `is_peer_slow`,
  /// its backlog explains the report, so its probe gets the whole `suspicion_timeout`.
  void handle_overdue_report(NodeId reporter, NodeId peer, bool is_peer_slow, TimePoint now);
  void handle_probe_reply(NodeId sender, std::uint64_t probe_id, TimePoint now);
  /// Extends the probes after `stall_duration`, in which the controller did not run.
  void handle_own_stall(Duration stall_duration);

  /// Call before the methods below.
  void update_evidence(TimePoint now);
  /// Returns whether `card`, which has waited `wait_fraction` of the time for a CPU, lacks CPU
  /// time, and many of the cards that would take over its load have lately had little more.
  bool shares_cpu_shortage(const Member& card, double wait_fraction, TimePoint now) const;
  /// Returns whether a cut between the hosts of two members has lately taken cards of `peer`'s.
  bool is_behind_cut(NodeId reporter, NodeId peer) const;
  bool has_unanswered_probe(NodeId node) const { return probes_.contains(node); }
  void find_unanswered_probes(const MemberTable& members, TimePoint now,
                              Suspicions& suspicions) const;
  /// Covers the links that `suspicions` does not explain yet. A card for which `is_slow` holds
  /// explains its own for a while.
  void find_failed_links(const MemberTable& members, TimePoint now,
                         const std::function<bool(NodeId)>& is_slow, Suspicions& suspicions);
  /// Returns the first probe deadline after `now`.
  TimePoint get_next_deadline(TimePoint now) const;

 private:
  /// In ascending order.
  using SidePair = std::pair<std::string, std::string>;
  struct Probe {
    std::uint64_t id = 0;
    TimePoint send_time;
    TimePoint deadline = send_time;
    /// Of the first credible report. The probe may be older, if the card was itself a reporter.
    std::optional<TimePoint> report_time = std::nullopt;
    /// The longest since `send_time`: a reply is still late after the queue has drained.
    Duration queueing_delay{};
    /// The card or the controller was seen waiting for a CPU, so a reply may be on its way.
    bool has_seen_stall = false;
    TimePoint stall_end_time = TimePoint::min();
    /// The other cards of its host were probed at the same time.
    bool includes_siblings = false;
  };
  struct OverdueLink {
    TimePoint first_report_time;
    TimePoint last_report_time = first_report_time;
    /// When both cards had answered a probe.
    std::optional<TimePoint> answer_time = std::nullopt;
  };
  /// The latest suspicion of a card for its links between two hosts alone.
  struct Cut {
    TimePoint time;
    std::string suspected_side;
  };
  struct Replies {
    TimePoint last_time = TimePoint::min();
    /// The last one that took so long that the member itself had stalled.
    TimePoint last_late_time = TimePoint::min();
    /// When it had last missed a heartbeat.
    TimePoint last_silence_time = TimePoint::min();
  };

  Probe& start_probe(NodeId node, TimePoint now);
  /// Returns the other unsuspected cards within `max_separation` of `node`, unless the leader is.
  std::vector<NodeId> list_remote_siblings(NodeId node, Separation max_separation) const;
  std::vector<NodeId> list_probed_siblings(NodeId node) const;
  /// Returns whether `reporter` has overdue links to so many hosts that its own is the likely
  /// cause.
  bool reports_many_hosts(NodeId reporter) const;
  bool is_stale(const OverdueLink& link, TimePoint now) const;
  void remove_stale_evidence(TimePoint now);
  void update_answer_times();
  bool is_starved(NodeId node, double min_wait_fraction, TimePoint now) const;
  bool are_successors_starved(const std::string& host, double min_wait_fraction,
                              TimePoint now) const;
  void update_stall_limit(TimePoint now);
  void update_deadline(NodeId node, Probe& probe, TimePoint now);
  void find_silent_siblings(NodeId node, const MemberTable& members, Suspicions& suspicions) const;
  bool has_stalled(NodeId node, TimePoint now);
  /// Returns the two results of get_side_name(), in order.
  SidePair get_side_pair(NodeId first, NodeId second) const;
  const std::string& get_node_side(NodeId node, NodeId peer) const;
  void record_cut(const LinkSuspect& suspect, TimePoint now);

  NodeId self_;
  const ClusterState& state_;
  const PeerRecordTable& peers_;
  const DetectionTimeouts& timeouts_;
  const HostIsolationMonitor& host_monitor_;
  ControlChannel& channel_;
  ProcessStateReader read_process_state_;
  std::map<NodeId, Replies> replies_;
  /// The unanswered probes.
  std::map<NodeId, Probe> probes_;
  /// How long a lack of CPU time can delay a suspicion.
  Duration stall_limit_{};
  /// One has ended since the last update_evidence(), which then sets `own_stall_time_`.
  bool has_long_own_stall_ = false;
  TimePoint own_stall_time_ = TimePoint::min();
  std::uint64_t last_probe_id_ = 0;
  /// By (reporter, peer).
  std::map<std::pair<NodeId, NodeId>, OverdueLink> links_;
  std::map<SidePair, Cut> cuts_;
};

}  // namespace flowring

#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/control_channel.h"
#include "cluster/member_config.h"
#include "cluster/rule_hits.h"
#include "wire/state_machine.h"

namespace flowring {

/// A member's messages to the controllers: join requests, heartbeats, reports and probe replies.
/// They go to the leader that the log names, or to every controller while that one is silent, which
/// is what makes another controller take over. Not thread-safe.
class ControllerSession {
 public:
  using StatisticsFiller = std::function<void(CardStatistics&)>;

  /// The references must outlive the session.
  ControllerSession(const MemberConfig& config, const ClusterState& state, MessageSink& sink,
                    ControlChannel& channel, StatisticsFiller fill_statistics);

  /// Handles HeartbeatReply and Probe, and ignores other messages.
  void handle_message(NodeId sender, const proto::ControlMessage& message, TimePoint now);
  void handle_peer_event(const PeerEvent& event);
  void handle_state_change(const StateChange& change);
  TimePoint process_timeouts(TimePoint now);

  /// Returns false if the rate limit suppressed the report.
  bool report_overdue(NodeId peer, TimePoint now);
  void report_backlogs(std::span<const Backlog> backlogs);
  void request_heartbeat() { is_heartbeat_requested_ = true; }
  /// See Heartbeat::has_policy_sets.
  void set_has_policy_sets(bool has_policy_sets);
  /// Skips a controller whose link is full.
  void send_to_controllers(proto::ControlMessage& message);

  bool is_seeking_leader() const { return is_seeking_leader_; }
  CardStatistics collect_statistics(bool is_detailed) const;

 private:
  void handle_discovery(const PeerEvent& event);
  void send_heartbeat(TimePoint now);
  void send_failure_report();
  std::vector<NodeId> list_controllers() const;

  const MemberConfig& config_;
  const ClusterState& state_;
  MessageSink& sink_;
  ControlChannel& channel_;
  StatisticsFiller fill_statistics_;

  /// The incarnation at each of `config_.controller_addresses`, or kNoNode.
  std::vector<NodeId> discovered_controllers_;
  NodeId leader_ = kNoNode;
  bool is_seeking_leader_ = true;
  /// Heartbeats since the leader's last reply. A count, unlike a time, ignores this process's
  /// stalls.
  std::uint32_t unanswered_heartbeat_count_ = 0;
  TimePoint heartbeat_time_ = TimePoint::min();
  bool is_heartbeat_requested_ = false;
  RingVersion observed_version_ = 0;
  bool has_policy_sets_ = false;

  std::uint64_t withheld_report_count_ = 0;
  bool has_failure_to_report_ = false;
  std::vector<NodeId> overdue_nodes_;
  std::map<NodeId, TimePoint> overdue_report_times_;
  /// Reported with every heartbeat until the log confirms their death.
  std::set<NodeId> exited_nodes_;
  /// Members that `down` stops without a log entry. Only another host's `down` reads them.
  std::set<NodeId> stopping_nodes_;
  RuleHitEncoder rule_hit_encoder_;
};

}  // namespace flowring

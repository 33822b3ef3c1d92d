#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/control_channel.h"
#include "cluster/controller_session.h"
#include "controller/controller_context.h"
#include "controller/failure/failure_detector.h"
#include "controller/log/store_session.h"

namespace flowring {

/// Answers GetStatusCommand with statistics that each member collected after the command arrived.
/// One poll runs at a time, and serves all the commands that were waiting when it started.
class StatusPoller {
 public:
  /// The references must outlive the poller.
  StatusPoller(const ControllerContext& context,
               const std::optional<FailureDetector>& failure_detector,
               const ControllerSession& session, const StoreSession& store, ControlChannel& channel,
               Controller::Listener& listener)
      : context_(context),
        failure_detector_(failure_detector),
        session_(session),
        store_(store),
        channel_(channel),
        listener_(listener) {}

  void submit_command(AdminCommandId id) { waiting_ids_.push_back(id); }
  void cancel_command(AdminCommandId id);
  void handle_probe_reply(NodeId sender, const proto::ProbeReply& reply);
  TimePoint process_timeouts(TimePoint now);

 private:
  void start_poll(TimePoint now);
  /// Returns the log's members, with the failures that are not committed.
  MemberTable collect_known_members(TimePoint now) const;
  ClusterStatus make_status(TimePoint now) const;
  MemberStatus make_member_status(const Member& member, TimePoint now) const;
  std::string get_state_name(const Member& member, TimePoint now) const;

  const ControllerContext& context_;
  const std::optional<FailureDetector>& failure_detector_;
  const ControllerSession& session_;
  const StoreSession& store_;
  ControlChannel& channel_;
  Controller::Listener& listener_;

  std::vector<AdminCommandId> waiting_ids_;
  std::vector<AdminCommandId> polling_ids_;
  std::uint64_t poll_id_ = 0;
  TimePoint deadline_;
  TimePoint next_rule_hit_time_ = TimePoint::min();
  RuleHitTotals rule_hits_;
  std::set<NodeId> awaited_nodes_;
  std::map<NodeId, CardStatistics> statistics_by_node_;
};

}  // namespace flowring

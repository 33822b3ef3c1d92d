#pragma once

#include "controller/admin/event_history.h"
#include "controller/controller.h"

namespace flowring {

/// Describes committed changes for the controller's log and for the EventHistory, by comparing each
/// state with the previous one.
class EventReporter {
 public:
  /// The references must outlive the reporter.
  EventReporter(const ClusterState& state, EventHistory& history, Controller::Listener& listener)
      : state_(state), history_(history), listener_(listener) {}

  /// With `is_replay`, writes only to the history.
  void handle_state_change(const StateChange& change, bool is_replay);
  void handle_rebalance_progress(bool is_degraded, bool is_rebalancing);

 private:
  void report_changes(const StateChange& change);
  void report_api_token_changes();
  void report_named_callers();
  void report_member_changes();
  void report_member_change(const Member& old_member, const Member& member);
  void report_change(const std::string& text);
  void report_failure(const Member& old_member, const std::string& text);
  void log_event(ControllerEvent::Severity severity, const std::string& text);

  const ClusterState& state_;
  EventHistory& history_;
  Controller::Listener& listener_;
  bool is_replay_ = false;
  /// False for the first state of a start generation, which has no predecessor to compare with.
  bool has_previous_state_ = false;
  std::uint64_t start_generation_ = 0;
  MemberTable members_;
  CapacitySetting capacity_;
  ApiTokens api_tokens_;
  NodeId leader_ = kNoNode;
  RingVersion policy_version_ = 0;
  ProtocolVersion protocol_version_ = kFirstProtocolVersion;
  std::uint64_t lost_partition_count_ = 0;
  bool is_degraded_ = false;
  bool is_rebalancing_ = false;
};

}  // namespace flowring

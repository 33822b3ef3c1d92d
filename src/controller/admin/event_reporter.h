#pragma once

#include "controller/controller.h"

namespace flowring {

/// Describes committed changes as ControllerEvent, by comparing each state with the previous one.
class EventReporter {
 public:
  /// The references must outlive the reporter.
  EventReporter(const ClusterState& state, Controller::Listener& listener)
      : state_(state), listener_(listener) {}

  /// With `is_replay`, records the state without reporting.
  void handle_state_change(const StateChange& change, bool is_replay);
  void handle_rebalance_progress(bool is_degraded, bool is_rebalancing);

 private:
  void report_changes(const StateChange& change);
  void report_member_change(const Member& old_member, const Member& member);
  void report_event(ControllerEvent::Severity severity, const std::string& text);

  const ClusterState& state_;
  Controller::Listener& listener_;
  MemberTable members_;
  NodeId leader_ = kNoNode;
  RingVersion policy_version_ = 0;
  std::uint64_t lost_partition_count_ = 0;
  bool is_degraded_ = false;
  bool is_rebalancing_ = false;
};

}  // namespace flowring

#include "controller/admin/event_reporter.h"

#include <fmt/core.h>

namespace flowring {

using Severity = ControllerEvent::Severity;

void EventReporter::handle_state_change(const StateChange& change, bool is_replay) {
  if (!is_replay) {
    report_changes(change);
  }
  if (change.has_member_change) {
    members_ = state_.get_member_table();
  }
  leader_ = state_.get_leader();
  policy_version_ = state_.get_active_policy().version;
  lost_partition_count_ = state_.get_lost_partition_count();
}

void EventReporter::handle_rebalance_progress(bool is_degraded, bool is_rebalancing) {
  if (std::exchange(is_degraded_, is_degraded) && !is_degraded) {
    report_event(Severity::kInfo, "every partition has two complete copies");
  }
  if (std::exchange(is_rebalancing_, is_rebalancing) && !is_rebalancing) {
    report_event(Severity::kInfo, "rebalancing has ended");
  }
}

void EventReporter::report_changes(const StateChange& change) {
  if (change.has_member_change) {
    for (const Member& old_member : members_.get_all_members()) {
      if (state_.find_member(old_member.node_id) == nullptr) {
        report_event(Severity::kInfo, fmt::format("{} with pid={} was removed",
                                                  format_member_name(old_member), old_member.pid));
      }
    }
    for (const Member& member : state_.get_all_members()) {
      const Member* old_member = members_.find_member(member.node_id);
      if (old_member == nullptr) {
        report_event(Severity::kInfo,
                     fmt::format("{} joined with pid={} on host {}", format_member_name(member),
                                 member.pid, member.address.host));
      } else if (*old_member != member) {
        report_member_change(*old_member, member);
      }
    }
  }
  if (leader_ != state_.get_leader()) {
    report_event(Severity::kInfo,
                 format_member_name(*state_.find_member(state_.get_leader())) + " is the leader");
  }
  if (change.has_settings_change) {
    report_event(Severity::kInfo, "the settings changed");
  }
  if (policy_version_ != state_.get_active_policy().version) {
    report_event(Severity::kInfo,
                 fmt::format("policy_version={} is active", state_.get_active_policy().version));
  }
  if (state_.get_lost_partition_count() > lost_partition_count_) {
    report_event(Severity::kError,
                 fmt::format("{} partitions lost records: every card with a complete copy is dead",
                             state_.get_lost_partition_count() - lost_partition_count_));
  }
}

void EventReporter::report_member_change(const Member& old_member, const Member& member) {
  const std::string name = format_member_name(member);
  if (member.state == MemberState::kDead && old_member.state != MemberState::kDead) {
    report_event(Severity::kWarning, fmt::format("{} is dead: {}", name, member.failure_reason));
  } else if (member.state != old_member.state) {
    report_event(Severity::kInfo,
                 name + (member.state == MemberState::kDraining ? " is draining" : " was resumed"));
  }
  if (member.is_suspected && !old_member.is_suspected) {
    report_event(Severity::kWarning,
                 fmt::format("{} is suspected: {}", name, member.failure_reason));
  } else if (old_member.is_suspected && !member.is_suspected) {
    report_event(Severity::kInfo, name + " rejoined");
  }
  if (member.weight != old_member.weight) {
    report_event(Severity::kInfo, fmt::format("{} has weight={}", name, member.weight));
  }
}

void EventReporter::report_event(Severity severity, const std::string& text) {
  listener_.handle_event(
      {severity, fmt::format("ring_version={}: {}", state_.get_version(), text)});
}

}  // namespace flowring

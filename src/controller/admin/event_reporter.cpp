#include "controller/admin/event_reporter.h"

#include <algorithm>
#include <array>
#include <utility>

#include <fmt/core.h>

namespace flowring {

using Severity = ControllerEvent::Severity;

void EventReporter::handle_state_change(const StateChange& change, bool is_replay) {
  is_replay_ = is_replay;
  has_previous_state_ = std::exchange(start_generation_, state_.get_start_generation()) ==
                        state_.get_start_generation();
  if (!has_previous_state_ && std::ranges::all_of(state_.get_members(), [&](const Member& member) {
        return member.joined_version == state_.get_version();
      })) {
    history_.add_cluster_start();
  }
  report_changes(change);
  history_.finish_entry();
  is_replay_ = false;
  if (change.has_member_change) {
    members_ = state_.get_member_table();
  }
  leader_ = state_.get_leader();
  capacity_ = state_.get_capacity();
  policy_version_ = state_.get_active_policy().version;
  protocol_version_ = state_.get_protocol_version();
  lost_partition_count_ = state_.get_lost_partition_count();
}

void EventReporter::handle_rebalance_progress(bool is_degraded, bool is_rebalancing) {
  if (std::exchange(is_degraded_, is_degraded) && !is_degraded) {
    log_event(Severity::kInfo, "every partition has two complete copies");
  }
  if (std::exchange(is_rebalancing_, is_rebalancing) && !is_rebalancing) {
    log_event(Severity::kInfo, "rebalancing has ended");
  }
}

void EventReporter::report_changes(const StateChange& change) {
  report_named_callers();
  if (api_tokens_ != state_.get_api_tokens()) {
    report_api_token_changes();
  }
  if (change.has_member_change) {
    report_member_changes();
  }
  if (leader_ != state_.get_leader()) {
    report_change(format_member_name(*state_.find_member(state_.get_leader())) + " is the leader");
  }
  if (protocol_version_ != state_.get_protocol_version()) {
    report_change(fmt::format("protocol version {} is active", state_.get_protocol_version()));
  } else if (change.has_settings_change) {
    report_change("the settings changed");
  }
  if (capacity_ != state_.get_capacity() && state_.get_capacity().unit_record_limit != 0) {
    report_change(fmt::format("the capacity was set to {} connections",
                              state_.get_capacity().connection_count));
  }
  if (policy_version_ != state_.get_active_policy().version) {
    report_change(fmt::format("policy version {} is active", state_.get_active_policy().version));
  }
  if (state_.get_lost_partition_count() > lost_partition_count_) {
    const std::uint64_t count = state_.get_lost_partition_count() - lost_partition_count_;
    log_event(Severity::kError, describe_loss(count));
    if (has_previous_state_) {
      history_.add_loss(count);
    }
  }
}

void EventReporter::report_named_callers() {
  constexpr std::array kScopeNames = {"the policy", "the settings", "cards or the capacity",
                                      "the reserved card ids"};
  const std::vector<CommandRecord>& records = state_.get_command_history().get_records();
  for (auto record = records.rbegin();
       record != records.rend() && record->commit_version == state_.get_version(); ++record) {
    if (!record->api_token_name.empty()) {
      report_change(fmt::format("API token {} changed {}", record->api_token_name,
                                kScopeNames.at(static_cast<std::size_t>(record->scope))));
    }
  }
}

void EventReporter::report_api_token_changes() {
  const ApiTokens old_tokens = std::exchange(api_tokens_, state_.get_api_tokens());
  listener_.handle_api_token_change(api_tokens_);
  for (const auto& [name, token] : old_tokens) {
    if (!api_tokens_.contains(name)) {
      report_change(fmt::format("API token {} was revoked", name));
    }
  }
  for (const auto& [name, token] : api_tokens_) {
    if (!old_tokens.contains(name)) {
      report_change(fmt::format("API token {} was created", name));
    }
  }
}

void EventReporter::report_member_changes() {
  // Programs with embedded cards start and exit often enough to evict the other events.
  const auto report_membership = [&](const Member& member, const std::string& text) {
    if (member.is_embedded()) {
      log_event(Severity::kInfo, text);
    } else {
      report_change(text);
    }
  };
  for (const Member& old_member : members_.get_all_members()) {
    if (state_.find_member(old_member.node_id) == nullptr) {
      report_membership(old_member, fmt::format("{} with pid={} was removed",
                                                format_member_name(old_member), old_member.pid));
    }
  }
  for (const Member& member : state_.get_all_members()) {
    const Member* old_member = members_.find_member(member.node_id);
    if (old_member == nullptr) {
      report_membership(member,
                        fmt::format("{} joined with pid={} on host {}", format_member_name(member),
                                    member.pid, member.address.host));
    } else if (*old_member != member) {
      report_member_change(*old_member, member);
    }
  }
}

void EventReporter::report_member_change(const Member& old_member, const Member& member) {
  const std::string name = format_member_name(member);
  if (member.state == MemberState::kDead && old_member.state != MemberState::kDead) {
    report_failure(old_member, fmt::format("{} is dead: {}", name, member.failure_reason));
  } else if (member.state != old_member.state) {
    report_change(name +
                  (member.state == MemberState::kDraining ? " is draining" : " was resumed"));
  }
  if (member.is_suspected && !old_member.is_suspected) {
    report_failure(old_member, fmt::format("{} is suspected: {}", name, member.failure_reason));
  } else if (old_member.is_suspected && member.is_reachable()) {
    report_change(name + " rejoined");
  }
  if (member.get_failure_domain() != old_member.get_failure_domain() && !member.is_embedded()) {
    report_change(fmt::format("{} has failure_domain={}", name, member.get_failure_domain()));
  }
  if (member.weight != old_member.weight) {
    report_change(fmt::format("{} has weight={}", name, member.weight));
  }
}

void EventReporter::report_change(const std::string& text) {
  log_event(Severity::kInfo, text);
  if (has_previous_state_) {
    history_.add_change(text);
  }
}

void EventReporter::report_failure(const Member& old_member, const std::string& text) {
  log_event(Severity::kWarning, text);
  if (old_member.is_reachable()) {
    history_.add_failure(text, old_member);
  } else {
    history_.add_change(text);  // The event of its suspicion has the outcome.
  }
}

void EventReporter::log_event(Severity severity, const std::string& text) {
  if (!is_replay_) {
    listener_.handle_event(
        {severity, fmt::format("ring_version={}: {}", state_.get_version(), text)});
  }
}

}  // namespace flowring

#include "controller/admin/admin_queue.h"

#include <utility>

namespace flowring {

AdminResult make_redirect_result(AdminCommandId id, CardId leader_card_id) {
  AdminResult result;
  result.id = id;
  result.outcome = AdminResult::Outcome::kNotLeader;
  result.error_message = "controller " + std::to_string(leader_card_id) + " is the leader";
  result.leader_card_id = leader_card_id;
  return result;
}

template <typename Processor>
void AdminQueue::process_commands(Processor process) {
  for (auto command = commands_.begin(); command != commands_.end();) {
    std::optional<AdminResult> result;
    try {
      result = process(*command);
    } catch (const std::invalid_argument& error) {
      result.emplace();
      result->outcome = AdminResult::Outcome::kRefused;
      result->error_message = error.what();
    }
    if (result) {
      result->id = command->id;
      command = commands_.erase(command);
      listener_.handle_admin_result(std::move(*result));
    } else {
      ++command;
    }
  }
}

void AdminQueue::submit_command(AdminCommandId id, AdminCommand command) {
  const bool is_policy_load = std::holds_alternative<LoadPolicyCommand>(command);
  commands_.push_back({id, make_admin_operation(std::move(command), context_), is_policy_load});
}

void AdminQueue::cancel_command(AdminCommandId id) {
  commands_.remove_if([&](const PendingCommand& command) { return command.id == id; });
}

void AdminQueue::add_changes(EntryBuilder& builder, TimePoint now) {
  // A load can wait for a recovery that needs a forced removal, so it delays only other loads.
  bool has_uncommitted_load = false;
  bool has_other_uncommitted_command = false;
  process_commands([&](PendingCommand& command) {
    bool& is_blocked =
        command.is_policy_load ? has_uncommitted_load : has_other_uncommitted_command;
    if (!command.is_committed && !is_blocked) {
      command.is_committed = command.operation->add_changes(builder, now);
      is_blocked = !command.is_committed;
    }
    return std::nullopt;
  });
}

void AdminQueue::finish_complete_commands(TimePoint now) {
  process_commands([&](PendingCommand& command) {
    std::optional<AdminResult> result;
    if (command.is_committed) {
      if (const std::optional<RebalanceSummary> summary = command.operation->poll_completion(now)) {
        result.emplace().rebalance = *summary;
      }
    }
    return result;
  });
}

void AdminQueue::redirect_commands(CardId leader_card_id) {
  process_commands([&](const PendingCommand& command) {
    return make_redirect_result(command.id, leader_card_id);
  });
}

std::set<NodeId> AdminQueue::list_stopped_nodes(TimePoint now) {
  std::set<NodeId> nodes;
  process_commands([&](const PendingCommand& command) {
    nodes.merge(command.operation->list_stopped_nodes(now));
    return std::nullopt;
  });
  return nodes;
}

}  // namespace flowring

#include "controller/admin/admin_queue.h"

#include <utility>

#include <fmt/core.h>

#include "controller/admin/policy_rollout.h"

namespace flowring {
namespace {

using TokenState = CommandHistory::TokenState;

std::optional<FencingToken> get_token(const AdminCommand& command) {
  return std::visit(
      [](const auto& alternative) -> std::optional<FencingToken> {
        if constexpr (requires { alternative.token; }) {
          return alternative.token;
        }
        return std::nullopt;
      },
      command);
}

}  // namespace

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

void AdminQueue::submit_command(AdminCommandId id, AdminCommand command,
                                std::string api_token_name) {
  const std::optional<FencingToken> token = get_token(command);
  commands_.push_back(
      {id, make_admin_operation(std::move(command), context_),
       token.value_or(FencingToken{context_.config.member.node_id, ++last_token_sequence_}),
       token.has_value(), std::move(api_token_name)});
}

void AdminQueue::cancel_command(AdminCommandId id) {
  commands_.remove_if([&](const PendingCommand& command) { return command.id == id; });
}

void AdminQueue::reject_outdated_commands() {
  process_commands([&](const PendingCommand& command) {
    std::optional<AdminResult> result;
    const std::optional<CommandScope> scope = command.operation->get_scope();
    if (!scope || !command.is_fenced || command.is_committed) {
      return result;
    }
    const TokenState state =
        context_.state.get_command_history().classify_token(command.token, *scope);
    if (state == TokenState::kExpired) {
      throw std::invalid_argument(fmt::format(
          "{} later commands have run, so it is unknown whether this one took effect before them",
          CommandHistory::kMaxRecordCountPerScope));
    }
    if (state == TokenState::kStale) {
      result.emplace().outcome = AdminResult::Outcome::kStaleToken;
    }
    return result;
  });
}

bool AdminQueue::commit_command(const PendingCommand& command, EntryBuilder& builder,
                                TimePoint now) const {
  const std::optional<CommandScope> scope = command.operation->get_scope();
  if (!scope) {
    return true;
  }
  const CommandRecord* record = context_.state.get_command_history().find_record(command.token);
  if (record == nullptr) {
    if (command.operation->add_changes(builder, now)) {
      // A command that changes nothing is recorded too, since no earlier one may follow it.
      builder.record_command(command.token, *scope, command.api_token_name);
    }
    return false;
  }
  if (record->state == CommandRecord::State::kStaged) {
    return false;
  }
  if (record->state == CommandRecord::State::kDiscarded) {
    if (context_.state.get_latest_policy().version > record->commit_version) {
      throw std::invalid_argument("a later command replaced the policy before it became active");
    }
    throw std::invalid_argument("the policy was discarded, and the old one stays active: " +
                                describe_outage(context_));
  }
  command.operation->handle_commit(record->commit_version);
  return true;
}

void AdminQueue::add_changes(EntryBuilder& builder, TimePoint now) {
  reject_outdated_commands();
  // A load can wait for a recovery that needs a forced removal, so it delays only other loads.
  bool has_uncommitted_load = false;
  bool has_other_uncommitted_command = false;
  process_commands([&](PendingCommand& command) {
    bool& is_blocked = command.operation->get_scope() == CommandScope::kPolicy
                           ? has_uncommitted_load
                           : has_other_uncommitted_command;
    if (!command.is_committed && !is_blocked) {
      command.is_committed = commit_command(command, builder, now);
      is_blocked = !command.is_committed;
    }
    return std::nullopt;
  });
}

void AdminQueue::finish_complete_commands(TimePoint now) {
  process_commands([&](PendingCommand& command) {
    return command.is_committed ? command.operation->poll_completion(now) : std::nullopt;
  });
}

void AdminQueue::redirect_commands(CardId leader_card_id) {
  process_commands([&](const PendingCommand& command) {
    return make_redirect_result(command.id, leader_card_id);
  });
}

std::set<NodeId> AdminQueue::list_stopped_nodes(TimePoint now) {
  reject_outdated_commands();
  std::set<NodeId> nodes;
  process_commands([&](const PendingCommand& command) {
    if (context_.state.get_command_history().find_record(command.token) == nullptr) {
      nodes.merge(command.operation->list_stopped_nodes(now));
    }
    return std::nullopt;
  });
  return nodes;
}

}  // namespace flowring

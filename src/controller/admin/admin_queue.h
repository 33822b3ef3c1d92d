#pragma once

#include <list>

#include "controller/admin/admin_operation.h"

namespace flowring {

/// The unfinished admin commands. They change the log one at a time, in the order of submission, so
/// each is checked against the effects of the earlier ones. They then wait concurrently.
class AdminQueue {
 public:
  /// The references must outlive the queue.
  AdminQueue(const ControllerContext& context, Controller::Listener& listener)
      : context_(context), listener_(listener) {}

  bool is_empty() const { return commands_.empty(); }
  void submit_command(AdminCommandId id, AdminCommand command, std::string api_token_name);
  void cancel_command(AdminCommandId id);

  /// Adds the changes of at most one policy load and one other command.
  void add_changes(EntryBuilder& builder, TimePoint now);
  /// Passes the result of each complete command to the listener.
  void finish_complete_commands(TimePoint now);
  /// Ends every command with kNotLeader.
  void redirect_commands(CardId leader_card_id);
  /// Returns the members that forced removals assert to be dead.
  std::set<NodeId> list_stopped_nodes(TimePoint now);

 private:
  struct PendingCommand {
    AdminCommandId id = 0;
    std::unique_ptr<AdminOperation> operation;
    FencingToken token;
    /// False if the queue issued `token`, which then only identifies the command.
    bool is_fenced = false;
    std::string api_token_name;
    bool is_committed = false;
  };

  /// Ends the commands whose tokens are stale or expired.
  void reject_outdated_commands();
  /// Adds the changes of `command` unless the log has them. Returns whether they are in effect.
  bool commit_command(const PendingCommand& command, EntryBuilder& builder, TimePoint now) const;

  /// Calls `process` for each command. A command ends if that returns a result or refuses it.
  template <typename Processor>
  void process_commands(Processor process);

  const ControllerContext& context_;
  Controller::Listener& listener_;
  std::list<PendingCommand> commands_;
  std::uint64_t last_token_sequence_ = 0;
};

/// Returns the kNotLeader result of command `id`.
AdminResult make_redirect_result(AdminCommandId id, CardId leader_card_id);

}  // namespace flowring

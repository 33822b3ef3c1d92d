#pragma once

#include <memory>
#include <set>

#include "controller/controller_context.h"

namespace flowring {

/// The progress of one admin command: it changes the log, then waits for the effect.
class AdminOperation {
 public:
  virtual ~AdminOperation() = default;

  /// Returns nothing if the command only waits.
  virtual std::optional<CommandScope> get_scope() const = 0;

  /// Adds all the command's changes to `builder` and returns true, or adds none and returns false
  /// if it must wait. It is called again if that entry is not committed, and never once one is.
  /// Throws std::invalid_argument, before adding anything, to refuse the command.
  virtual bool add_changes(EntryBuilder& builder, TimePoint now) = 0;

  /// Called once, when the changes of entry `commit_version` are in effect. That entry may be of an
  /// earlier attempt, in which case add_changes() was not called.
  virtual void handle_commit(RingVersion commit_version) = 0;

  /// Called after handle_commit(). Returns a value once the command is complete.
  virtual std::optional<AdminResult> poll_completion(TimePoint now) = 0;

  /// Returns the members that the operator asserts to be dead.
  virtual std::set<NodeId> list_stopped_nodes(TimePoint /*now*/) const { return {}; }
};

/// Returns whether every reachable card has sent a heartbeat at `version` or later. A heartbeat,
/// unlike other messages, also brings the card's counts at that version.
bool has_heartbeats_from(RingVersion version, const ControllerContext& context);

/// `command` is not a GetStatusCommand. `context` must outlive the result.
std::unique_ptr<AdminOperation> make_admin_operation(AdminCommand command,
                                                     const ControllerContext& context);

}  // namespace flowring

#pragma once

#include <memory>
#include <set>

#include "controller/controller_context.h"

namespace flowring {

/// The progress of one admin command: it changes the log, then waits for the effect.
class AdminOperation {
 public:
  virtual ~AdminOperation() = default;

  /// Adds to `builder` what the log still lacks. Returns true, and adds nothing, once the log has
  /// it all. Throws std::invalid_argument, before adding anything, to refuse the command.
  virtual bool add_changes(EntryBuilder& builder, TimePoint now) = 0;

  /// Called after add_changes() returned true. Returns a value once the command is complete.
  virtual std::optional<RebalanceSummary> poll_completion(TimePoint now) = 0;

  /// Returns the members that the operator asserts to be dead.
  virtual std::set<NodeId> list_stopped_nodes(TimePoint /*now*/) const { return {}; }
};

/// `command` is not a GetStatusCommand. `context` must outlive the result.
std::unique_ptr<AdminOperation> make_admin_operation(AdminCommand command,
                                                     const ControllerContext& context);

}  // namespace flowring

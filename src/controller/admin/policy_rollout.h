#pragma once

#include "controller/controller_context.h"

namespace flowring {

/// Returns whether every reachable service card has compiled the policy `policy_version`.
bool is_policy_compiled(RingVersion policy_version, const ControllerContext& context);

/// Returns whether no service card can answer without having applied entry `version`.
bool is_version_enforced(RingVersion version, const ControllerContext& context);

/// Activates the staged policy when the cards are ready for it, and have deleted every record that
/// the active policy denies. Not thread-safe.
class PolicyActivator {
 public:
  explicit PolicyActivator(const ControllerContext& context) : context_(context) {}

  /// Call regularly while this controller leads. Returns true if the activation waits only for the
  /// cards' sweeps, which each transfer prolongs.
  bool add_activation(EntryBuilder& builder);

 private:
  bool poll_sweeps();

  const ControllerContext& context_;
  /// The last policy whose sweeps were seen to be finished. No later failure undoes a deletion.
  RingVersion swept_policy_version_ = 0;
};

}  // namespace flowring

#pragma once

#include <optional>
#include <string>

#include "controller/controller_context.h"

namespace flowring {

/// Returns whether every reachable service card has compiled the policy `policy_version`.
bool is_policy_compiled(RingVersion policy_version, const ControllerContext& context);

/// Returns whether no service card can answer without having applied entry `version`.
bool is_version_enforced(RingVersion version, const ControllerContext& context);

/// Limits how long a policy load waits while some partition has no reachable, complete owner, which
/// takes two failures.
class OutageTimer {
 public:
  static constexpr Duration kTimeout = std::chrono::seconds(10);

  /// Call regularly. Returns whether the outage has lasted for kTimeout.
  bool poll_expiry(const ClusterState& state, TimePoint now);

 private:
  std::optional<TimePoint> start_time_;
};

/// Names the cards that an outage waits for, and the remedy.
std::string describe_outage(const ControllerContext& context);

/// Activates the staged policy when the cards are ready for it, and have deleted every record that
/// the active policy denies. Discards it if an outage prevents that, or its sets are lost. Not
/// thread-safe.
class PolicyActivator {
 public:
  explicit PolicyActivator(const ControllerContext& context) : context_(context) {}

  /// Call regularly while this controller leads. Returns true if the activation waits only for the
  /// cards' sweeps, which each transfer prolongs.
  bool add_activation(EntryBuilder& builder, TimePoint now);

 private:
  bool poll_sweeps();

  const ControllerContext& context_;
  /// The last policy whose sweeps were seen to be finished. No later failure undoes a deletion.
  RingVersion swept_policy_version_ = 0;
  /// The staged policy that `outage_timer_` belongs to.
  RingVersion timed_policy_version_ = 0;
  OutageTimer outage_timer_;
};

}  // namespace flowring

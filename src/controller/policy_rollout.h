#pragma once

#include "controller/controller_context.h"

namespace flowring {

/// Returns whether every reachable service card has compiled the policy `policy_version`.
bool is_policy_compiled(RingVersion policy_version, const ControllerContext& context);

/// Returns whether no service card can answer without having applied entry `version`.
bool is_version_enforced(RingVersion version, const ControllerContext& context);

}  // namespace flowring

#include "controller/policy_rollout.h"

#include <algorithm>

namespace flowring {

bool is_policy_compiled(RingVersion policy_version, const ControllerContext& context) {
  const std::vector<Member>& members = context.state.get_members();
  return std::all_of(members.begin(), members.end(), [&](const Member& member) {
    return member.role != MemberRole::kServiceCard || !member.is_reachable() ||
           context.peers.get_record(member.node_id).statistics.compiled_policy_version >=
               policy_version;
  });
}

bool is_version_enforced(RingVersion version, const ControllerContext& context) {
  // A suspected owner can hold a lease until its retired copies are dropped (rule 3).
  const auto& usage_by_node = context.rebalancer.get_summary().usage_by_node;
  return std::all_of(usage_by_node.begin(), usage_by_node.end(), [&](const auto& item) {
    const auto& [node, usage] = item;
    return usage.owned_count + usage.open_transfer_count + usage.retired_owner_count == 0 ||
           context.state.is_confirmed_dead(node) ||
           context.peers.get_record(node).ring_version >= version;
  });
}

}  // namespace flowring

#include "steering/cluster_view.h"

#include <map>

namespace flowring {
namespace {

ClusterView::CardStatus get_card_status(const Member& member) {
  if (member.is_suspected) {
    return ClusterView::CardStatus::kSuspected;
  }
  return member.is_available() ? ClusterView::CardStatus::kAvailable
                               : ClusterView::CardStatus::kDraining;
}

}  // namespace

ClusterView make_cluster_view(const MemberAgent& agent) {
  const ClusterState& state = agent.get_state();
  std::map<CardId, const Member*> members;
  for (const Member& member : state.get_members()) {
    if (member.role == MemberRole::kInterfaceCard && member.state != MemberState::kDead) {
      members[member.card_id] = &member;
    }
  }
  ClusterView view{state.get_settings().suspicion_timeout,
                   state.get_settings().max_hold,
                   {},
                   state.get_cluster_id(),
                   agent.get_config().controller_addresses,
                   state.get_settings().tcp_pickup_duration != Duration::zero(),
                   state.get_protocol_version()};
  for (const auto& [card_id, member] : members) {
    view.cards.push_back({member->node_id, member->address, get_card_status(*member)});
  }
  return view;
}

}  // namespace flowring

#include "cluster/member_table.h"

#include <algorithm>
#include <utility>

namespace flowring {

void MemberTable::update_member(Member member) {
  if (member.state == MemberState::kDead) {
    live_nodes_.erase(member.node_id);
  } else {
    live_nodes_.insert(member.node_id);
  }
  const auto [position, is_new] = indexes_by_node_.try_emplace(member.node_id, members_.size());
  if (is_new) {
    indexes_by_card_[member.card_id] = members_.size();
    members_.push_back(std::move(member));
  } else {
    members_[position->second] = std::move(member);
  }
}

void MemberTable::remove_members(std::span<const NodeId> node_ids) {
  if (node_ids.empty()) {
    return;
  }
  indexes_by_node_.clear();
  indexes_by_card_.clear();
  live_nodes_.clear();
  for (Member& member : std::exchange(members_, {})) {
    if (std::find(node_ids.begin(), node_ids.end(), member.node_id) == node_ids.end()) {
      update_member(std::move(member));
    }
  }
}

}  // namespace flowring

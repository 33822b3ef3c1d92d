#include "cluster/member_table.h"

#include <algorithm>
#include <utility>

namespace flowring {

const Member* MemberTable::find_embedded_member(NodeId node_id) const {
  const auto found = embedded_indexes_by_node_.find(node_id);
  return found == embedded_indexes_by_node_.end() ? nullptr : &embedded_members_[found->second];
}

void MemberTable::update_member(Member member) {
  if (member.state == MemberState::kDead) {
    live_nodes_.erase(member.node_id);
  } else {
    live_nodes_.insert(member.node_id);
  }
  std::vector<Member>& members = member.is_embedded() ? embedded_members_ : members_;
  auto& indexes = member.is_embedded() ? embedded_indexes_by_node_ : indexes_by_node_;
  const auto [position, is_new] = indexes.try_emplace(member.node_id, members.size());
  if (!is_new) {
    members[position->second] = std::move(member);
    return;
  }
  if (!member.is_embedded()) {
    indexes_by_card_[member.card_id] = members.size();
  }
  members.push_back(std::move(member));
}

void MemberTable::remove_members(std::span<const NodeId> node_ids) {
  if (node_ids.empty()) {
    return;
  }
  const MemberTable previous = std::exchange(*this, {});
  for (const Member& member : previous.get_all_members()) {
    if (std::find(node_ids.begin(), node_ids.end(), member.node_id) == node_ids.end()) {
      update_member(member);
    }
  }
}

}  // namespace flowring

#pragma once

#include <span>
#include <vector>

#include <boost/range/join.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "cluster/member.h"

namespace flowring {

/// The members in the order in which they joined. A change invalidates all references.
class MemberTable {
 public:
  /// Omits the embedded interface cards, so that no quorum or command waits for an application.
  const std::vector<Member>& get_members() const { return members_; }
  const std::vector<Member>& get_embedded_members() const { return embedded_members_; }
  auto get_all_members() const { return boost::join(members_, embedded_members_); }

  /// Returns nullptr if `node_id` is not a member.
  const Member* find_member(NodeId node_id) const {
    const auto found = indexes_by_node_.find(node_id);
    return found == indexes_by_node_.end() ? find_embedded_member(node_id)
                                           : &members_[found->second];
  }
  /// Returns the newest incarnation of `card_id`, or nullptr. It finds no embedded card.
  const Member* find_card(CardId card_id) const {
    const auto found = indexes_by_card_.find(card_id);
    return found == indexes_by_card_.end() ? nullptr : &members_[found->second];
  }
  /// Also true for a node that is not a member: the log removes only those that answer nothing.
  bool is_confirmed_dead(NodeId node_id) const { return !live_nodes_.contains(node_id); }
  bool is_reachable(NodeId node_id) const {
    const Member* member = find_member(node_id);
    return member != nullptr && member->is_reachable();
  }

  /// Replaces the member with the same node id, or appends `member`.
  void update_member(Member member);
  void remove_members(std::span<const NodeId> node_ids);

 private:
  const Member* find_embedded_member(NodeId node_id) const;

  std::vector<Member> members_;
  boost::unordered_flat_map<NodeId, std::size_t> indexes_by_node_;
  boost::unordered_flat_map<CardId, std::size_t> indexes_by_card_;
  std::vector<Member> embedded_members_;
  boost::unordered_flat_map<NodeId, std::size_t> embedded_indexes_by_node_;
  /// The members that are not dead. Cards consult it for every message, without loading a Member.
  boost::unordered_flat_set<NodeId> live_nodes_;
};

}  // namespace flowring

#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/entry_builder.h"
#include "controller/membership/peer_record_table.h"
#include "controller/placement/assignment_summary.h"

namespace flowring {

/// Admits joining processes, and removes the members that are no longer needed.
class Membership {
 public:
  /// The references must outlive this object.
  Membership(const ClusterState& state, const PeerRecordTable& peers)
      : state_(state), peers_(peers) {}

  void handle_member_change(TimePoint now);

  void admit_joiners(EntryBuilder& builder, TimePoint now) const;
  /// Returns why `joiner` can never be admitted, or an empty string.
  std::string find_join_refusal(const PeerRecord& joiner) const;

  /// Returns whether a repair with `members` would leave no replica, although a drained service
  /// card has just stopped and its next incarnation is expected.
  bool is_awaiting_restart(const MemberTable& members, TimePoint now) const;

  /// Returns whether a draining member has no partitions or clients left.
  bool is_drained(const Member& member, const AssignmentSummary& summary, TimePoint now) const;
  bool has_draining_member() const;
  void remove_unused_members(const AssignmentSummary& summary, EntryBuilder& builder,
                             TimePoint now) const;

 private:
  struct Transition {
    MemberState state{};
    TimePoint time;
  };

  bool can_replace(const Member& predecessor, const PeerRecord& joiner, TimePoint now) const;

  const ClusterState& state_;
  const PeerRecordTable& peers_;
  /// When each draining or dead member entered its state.
  std::map<NodeId, Transition> transitions_;
  /// The service cards that are draining but not leaving, or were when they died.
  std::set<NodeId> restarting_cards_;
};

}  // namespace flowring

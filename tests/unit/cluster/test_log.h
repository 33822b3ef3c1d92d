#pragma once

#include <functional>

#include "cluster/entry_builder.h"

namespace flowring::test {

inline constexpr NodeId kA = 1;
inline constexpr NodeId kB = 2;
inline constexpr NodeId kC = 3;
inline constexpr NodeId kD = 4;
inline constexpr NodeId kController = 9;
inline constexpr PartitionRange kAllPartitions{0, 16};

/// A log whose first entry assigns every partition to (A; B).
class TestLog {
 public:
  explicit TestLog(NodeId author = kController) : author_(author) {
    commit_entry([&](EntryBuilder& builder) {
      builder.start_cluster(1, kAllPartitions.end);
      for (const NodeId node : {kA, kB, kC, kD, author}) {
        builder.update_member({node,
                               static_cast<CardId>(node),
                               node == author ? MemberRole::kController : MemberRole::kServiceCard,
                               {}});
      }
      builder.add_step({StepKind::kAssign, kAllPartitions, kA, kB});
      builder.stage_policy("policy");
      builder.activate_policy();
    });
  }

  const ClusterState& get_state() const { return state_; }
  const std::string& get_entry(RingVersion version) const { return entries_.at(version - 1); }

  StateChange commit_entry(const std::function<void(EntryBuilder&)>& build) {
    EntryBuilder builder(state_, author_);
    build(builder);
    entries_.push_back(builder.serialize_entry());
    return state_.apply_entry(entries_.back());
  }

  void commit_step(StepKind kind, NodeId node = kNoNode, NodeId new_replica = kNoNode) {
    commit_entry([&](EntryBuilder& builder) {
      builder.add_step({kind, kAllPartitions, node, new_replica});
    });
  }

  void commit_failure(NodeId node, MemberState state = MemberState::kActive) {
    Member member = *state_.find_member(node);
    member.is_suspected = true;
    member.state = state;
    commit_entry([&](EntryBuilder& builder) { builder.update_member(member); });
  }

 private:
  NodeId author_;
  ClusterState state_;
  std::vector<std::string> entries_;
};

}  // namespace flowring::test

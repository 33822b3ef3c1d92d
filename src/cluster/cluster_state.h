#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "cluster/assignment_table.h"
#include "cluster/member.h"
#include "cluster/settings.h"

namespace flowring {

/// A policy's text, named by the ring version of the entry that staged it.
struct VersionedPolicy {
  RingVersion version = 0;  ///< 0, with a null `text`, if there is no such policy.
  std::shared_ptr<const std::string> text;
};

/// What one log entry or snapshot changed.
struct StateChange {
  /// The ranges may overlap, and may include unchanged partitions.
  std::vector<PartitionRange> partitions;
  bool has_member_change = false;
  bool has_policy_change = false;
  bool has_settings_change = false;
};

/// An entry or snapshot is malformed or belongs to another history. The state is unchanged.
class LogError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The positions of each service card's virtual nodes.
using TokensByCard = std::map<CardId, std::vector<PartitionId>>;

/// The result of applying the cluster log up to one ring version. Not thread-safe. Applying an
/// entry or snapshot invalidates all references.
class ClusterState {
 public:
  RingVersion get_version() const { return version_; }
  /// Random, and fixed by the first entry.
  std::uint64_t get_cluster_id() const { return cluster_id_; }
  /// The hash of the last entry, which covers all earlier ones.
  std::uint64_t get_history_hash() const { return history_hash_; }
  /// See ControllerConfig::start_generation.
  std::uint64_t get_start_generation() const { return start_generation_; }

  /// 0 before the first entry, and constant afterwards.
  std::uint32_t get_partition_count() const { return assignments_.get_partition_count(); }
  const Assignment& get_assignment(PartitionId partition) const {
    return assignments_.get_run(partition).assignment;
  }
  const AssignmentTable& get_assignments() const { return assignments_; }
  std::uint64_t get_lost_partition_count() const { return lost_partition_count_; }
  const TokensByCard& get_tokens() const { return tokens_; }

  /// Returns the members in the order in which they joined.
  const std::vector<Member>& get_members() const { return members_; }
  /// Returns nullptr if `node_id` is not a member.
  const Member* find_member(NodeId node_id) const {
    const auto found = member_indexes_.find(node_id);
    return found == member_indexes_.end() ? nullptr : &members_[found->second];
  }
  /// Returns the newest incarnation of `card_id`, or nullptr. Linear in the member count.
  const Member* find_card(CardId card_id) const;
  /// Also true for a node that is not a member: the log removes only those that answer nothing.
  bool is_confirmed_dead(NodeId node_id) const {
    const Member* member = find_member(node_id);
    return member == nullptr || member->state == MemberState::kDead;
  }
  bool is_reachable(NodeId node_id) const {
    const Member* member = find_member(node_id);
    return member != nullptr && member->is_reachable();
  }
  /// The controller that committed the last entry.
  NodeId get_leader() const { return leader_; }

  const Settings& get_settings() const { return settings_; }
  const VersionedPolicy& get_active_policy() const { return active_policy_; }
  const VersionedPolicy& get_staged_policy() const { return staged_policy_; }

  /// Applies the serialized entry that follows get_version(). Throws LogError if it does not
  /// continue this history. A violated precondition is a controller bug and fails a check.
  StateChange apply_entry(std::string_view entry_bytes);

  std::string serialize_snapshot() const;
  /// Replaces the whole state. Throws LogError.
  StateChange apply_snapshot(std::string_view snapshot_bytes);

 private:
  friend class EntryApplier;

  void rebuild_member_indexes();

  RingVersion version_ = 0;
  AssignmentTable assignments_;
  std::uint64_t cluster_id_ = 0;
  std::uint64_t history_hash_ = 0;
  std::uint64_t start_generation_ = 0;
  std::uint64_t lost_partition_count_ = 0;
  NodeId leader_ = kNoNode;
  std::vector<Member> members_;
  boost::unordered_flat_map<NodeId, std::size_t> member_indexes_;
  TokensByCard tokens_;
  Settings settings_;
  VersionedPolicy active_policy_;
  VersionedPolicy staged_policy_;
};

}  // namespace flowring

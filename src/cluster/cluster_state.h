#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "base/device_path.h"
#include "base/device_path_id.h"
#include "cluster/api_token.h"
#include "cluster/assignment_table.h"
#include "cluster/capacity_setting.h"
#include "cluster/command_history.h"
#include "cluster/flow_exporters.h"
#include "cluster/member_table.h"
#include "cluster/settings.h"
#include "policy/stored_set.h"

namespace flowring {

/// A policy's text, named by the ring version of the entry that staged it.
struct VersionedPolicy {
  RingVersion version = 0;  ///< 0, with a null `text`, if there is no such policy.
  std::shared_ptr<const std::string> text;
  /// Without their bytes, which a ChunkCache has.
  StoredSets sets = {};
  /// The `version` of the load that has its rules. Changes of elements keep it, and the rule hits.
  RingVersion load_version = version;
};

/// All are 0 outside a rebalance.
struct RebalanceProgress {
  std::uint32_t total_partition_count = 0;
  std::uint32_t moved_partition_count = 0;
  bool is_load_shift = false;
};

/// What the leader knew when it built an entry. It is shown to operators, and decides nothing.
struct EntryAnnotation {
  std::int64_t unix_time_ms = 0;
  RebalanceProgress rebalance;
};

/// What the log had of a start generation when the next one replaced it.
struct EarlierStart {
  std::uint64_t generation = 0;
  RingVersion last_version = 0;
};

/// A card that an operator removed. Its host may still have its files.
struct RemovedCard {
  CardId card_id = 0;
  std::string host;

  auto operator<=>(const RemovedCard&) const = default;  // NOLINT(modernize-use-nullptr)
};

/// What one log entry or snapshot changed.
struct StateChange {
  /// The ranges may overlap, and may include unchanged partitions.
  std::vector<PartitionRange> partitions;
  bool has_member_change = false;
  bool has_policy_change = false;
  bool has_settings_change = false;  ///< Also for a new protocol version.
};

/// An entry or snapshot is malformed or belongs to another history. The state is unchanged.
class LogError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The log has a later protocol version than this release supports.
class UnsupportedProtocolError : public LogError {
 public:
  using LogError::LogError;
};

namespace proto {
class LogEntry;
}

/// The result of applying the cluster log up to one ring version. Not thread-safe. Applying an
/// entry or snapshot invalidates all references.
class ClusterState {
 public:
  /// Receives the sets of a policy that is about to become active. If it throws, the state stays
  /// unchanged.
  using ActivationCheck = std::function<void(const StoredSets&)>;

  ClusterState() = default;
  /// The state refuses log data after the activation of a version above `supported_protocols`.
  explicit ClusterState(ProtocolRange supported_protocols)
      : supported_protocols_(supported_protocols) {}

  RingVersion get_version() const { return version_; }
  /// Random, and fixed by the first entry.
  std::uint64_t get_cluster_id() const { return cluster_id_; }
  /// The hash of the last entry, which covers all earlier ones.
  std::uint64_t get_history_hash() const { return history_hash_; }
  /// See ControllerConfig::start_generation.
  std::uint64_t get_start_generation() const { return start_generation_; }
  /// False until the first start: the entries before it only reserve card ids.
  bool has_table() const { return start_generation_ != 0; }
  /// Of the controller that `up` ran for the last start. The others have the next ids. 0 if
  /// unknown.
  CardId get_first_controller_id() const { return first_controller_id_; }
  /// The latest ones, oldest first.
  const std::vector<EarlierStart>& get_earlier_starts() const { return earlier_starts_; }

  /// The active one, which every live member supports. It never decreases.
  ProtocolVersion get_protocol_version() const { return protocol_version_; }
  /// Returns the one under which a live member built a message with `ring_version`, which is from 1
  /// to get_version().
  ProtocolVersion get_protocol_version_at(RingVersion ring_version) const {
    return ring_version >= protocol_activation_version_ ? protocol_version_
                                                        : previous_protocol_version_;
  }

  /// 0 before the first entry, and constant afterwards.
  std::uint32_t get_partition_count() const { return assignments_.get_partition_count(); }
  const Assignment& get_assignment(PartitionId partition) const {
    return assignments_.get_run(partition).assignment;
  }
  const AssignmentTable& get_assignments() const { return assignments_; }
  std::uint64_t get_lost_partition_count() const { return lost_partition_count_; }
  const std::vector<Token>& get_tokens() const { return tokens_; }
  /// Identifies the cards and options for which the tokens were planned.
  std::uint64_t get_ring_input_hash() const { return ring_input_hash_; }

  const MemberTable& get_member_table() const { return members_; }
  // Shorthands for the methods of MemberTable.
  const std::vector<Member>& get_members() const { return members_.get_members(); }
  const std::vector<Member>& get_embedded_members() const {
    return members_.get_embedded_members();
  }
  auto get_all_members() const { return members_.get_all_members(); }
  const Member* find_member(NodeId node_id) const { return members_.find_member(node_id); }
  const Member* find_card(CardId card_id) const { return members_.find_card(card_id); }
  bool is_confirmed_dead(NodeId node_id) const { return members_.is_confirmed_dead(node_id); }
  bool is_reachable(NodeId node_id) const { return members_.is_reachable(node_id); }
  /// The ids whose last incarnation an operator removed, also before the latest cluster start.
  const std::set<CardId>& get_removed_card_ids() const { return removed_card_ids_; }
  /// Unlike get_removed_card_ids(), keeps a card whose id another host has reused.
  const std::set<RemovedCard>& get_removed_cards() const { return removed_cards_; }
  /// The controller that committed the last entry.
  NodeId get_leader() const { return leader_; }

  /// The highest id that was reserved, or that a member other than an embedded card has had. A
  /// start keeps it, so an id names one card for the life of the log.
  CardId get_highest_card_id() const { return highest_card_id_; }
  const CommandHistory& get_command_history() const { return command_history_; }

  /// Of the last entry.
  const EntryAnnotation& get_annotation() const { return annotation_; }

  const Settings& get_settings() const { return settings_; }
  const CapacitySetting& get_capacity() const { return capacity_; }
  const ApiTokens& get_api_tokens() const { return api_tokens_; }
  /// A start of the cluster keeps them.
  const FlowExporters& get_flow_exporters() const { return flow_exporters_; }
  const VersionedPolicy& get_active_policy() const { return active_policy_; }
  const VersionedPolicy& get_staged_policy() const { return staged_policy_; }
  const VersionedPolicy& get_latest_policy() const {
    return staged_policy_.version != 0 ? staged_policy_ : active_policy_;
  }

  /// Indexed by DevicePathId. Records hold these ids, so only a start of the cluster removes a
  /// path.
  const std::vector<DevicePath>& get_device_paths() const { return device_paths_; }
  std::optional<DevicePathId> find_device_path_id(const DevicePath& path) const;

  /// Applies the serialized entry that follows get_version(). Throws LogError if it does not
  /// continue this history. A violated precondition is a controller bug and fails a check.
  StateChange apply_entry(std::string_view entry_bytes,
                          const ActivationCheck& check_activation = {});

  std::string serialize_snapshot() const;
  /// Replaces the whole state. Throws LogError.
  StateChange apply_snapshot(std::string_view snapshot_bytes,
                             const ActivationCheck& check_activation = {});

 private:
  void check_continuity(const proto::LogEntry& entry) const;
  void check_protocol_version(std::uint32_t protocol_version) const;
  void store_member(Member member);
  /// Call before `member` leaves the table. Has no effect unless an operator is removing its card.
  void record_removal(const Member& member);
  void start_cluster(std::uint64_t generation, std::uint32_t partition_count);
  void apply_policy_change(proto::LogEntry& entry, StoredSets staged_sets);

  RingVersion version_ = 0;
  AssignmentTable assignments_;
  std::uint64_t cluster_id_ = 0;
  std::uint64_t history_hash_ = 0;
  std::uint64_t start_generation_ = 0;
  CardId first_controller_id_ = 0;
  std::vector<EarlierStart> earlier_starts_;
  std::uint64_t lost_partition_count_ = 0;
  NodeId leader_ = kNoNode;
  EntryAnnotation annotation_;
  MemberTable members_;
  CardId highest_card_id_ = 0;
  CommandHistory command_history_;
  std::set<CardId> removed_card_ids_;
  std::set<RemovedCard> removed_cards_;
  std::vector<Token> tokens_;
  std::uint64_t ring_input_hash_ = 0;
  Settings settings_;
  CapacitySetting capacity_;
  ApiTokens api_tokens_;
  FlowExporters flow_exporters_;
  VersionedPolicy active_policy_;
  VersionedPolicy staged_policy_;
  std::vector<DevicePath> device_paths_{kUnnamedDevicePath};
  ProtocolRange supported_protocols_ = get_supported_protocols();
  ProtocolVersion protocol_version_ = kFirstProtocolVersion;
  ProtocolVersion previous_protocol_version_ = kFirstProtocolVersion;
  RingVersion protocol_activation_version_ = 0;
};

}  // namespace flowring

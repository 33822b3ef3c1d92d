#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_state.h"
#include "cluster/partition_step.h"

namespace flowring {

/// Collects the entry that follows a state, and checks each step before it can reach the log. The
/// state must outlive the builder and stay unchanged.
class EntryBuilder {
 public:
  EntryBuilder(const ClusterState& state, NodeId author) : state_(state), author_(author) {}

  RingVersion get_version() const { return state_.get_version() + 1; }
  /// Returns the members with this entry's updates, but without its removals. update_member()
  /// invalidates the result.
  const MemberTable& get_members() const {
    return members_ ? *members_ : state_.get_member_table();
  }
  bool has_member_update() const { return !updated_nodes_.empty(); }
  bool has_step(PartitionId partition) const { return !has_step_.empty() && has_step_[partition]; }
  bool is_empty() const;
  /// Returns the one that is active after this entry.
  ProtocolVersion get_protocol_version() const { return protocol_version_; }

  /// Discards all members, tokens and assignments. Must be the first change.
  void start_cluster(std::uint64_t generation, std::uint32_t partition_count,
                     CardId first_controller_id = 0);
  /// The author does not become the leader. For an entry between two tables.
  void keep_leader() { keeps_leader_ = true; }
  /// Adds or replaces a member. A new incarnation confirms that its predecessor is dead.
  void update_member(Member member);
  /// Requires that no assignment names `node_id`.
  void remove_member(NodeId node_id) { removed_nodes_.push_back(node_id); }
  /// Requires can_apply_step(), and that none of its partitions has a step in this entry. Update
  /// the members that it depends on first.
  void add_step(const PartitionStep& step);
  void set_tokens(std::vector<Token> tokens, std::uint64_t ring_input_hash);
  /// Requires that `version` is not below the active one, and that every live member supports it.
  void activate_protocol_version(ProtocolVersion version);
  void set_settings(const Settings& settings) { settings_ = settings; }
  void set_api_tokens(ApiTokens tokens) { api_tokens_ = std::move(tokens); }
  void set_flow_exporters(FlowExporters exporters) { flow_exporters_ = std::move(exporters); }
  void set_capacity(const CapacitySetting& capacity) { capacity_ = capacity; }
  /// Returns the setting after this entry.
  CapacitySetting get_capacity() const { return capacity_.value_or(state_.get_capacity()); }
  void stage_policy(std::string text, StoredSets sets = {}, bool changes_only_elements = false) {
    changes_only_elements_ = changes_only_elements;
    staged_policy_ = std::move(text);
    staged_sets_ = std::move(sets);
  }
  void activate_policy() { activates_policy_ = true; }
  void discard_staged_policy() { discards_staged_policy_ = true; }
  /// Has no effect if `path` has an id, or no id is free.
  void add_device_path(const DevicePath& path);
  /// Records that this entry has all the changes of a command. Call it after adding them.
  void record_command(const FencingToken& token, CommandScope scope,
                      const std::string& api_token_name = {});
  /// Raises ClusterState::get_highest_card_id() to `highest_card_id`, if it is lower.
  void reserve_card_ids(CardId highest_card_id);

  std::string serialize_entry(const EntryAnnotation& annotation = {}) const;

 private:
  void store_member(Member member);
  void check_step(const PartitionStep& step) const;

  const ClusterState& state_;
  NodeId author_;
  std::optional<std::uint64_t> start_generation_;
  CardId first_controller_id_ = 0;
  bool keeps_leader_ = false;
  std::vector<EarlierStart> earlier_starts_;
  std::uint32_t partition_count_ = state_.get_partition_count();
  std::optional<MemberTable> members_;
  std::vector<NodeId> updated_nodes_;
  std::vector<NodeId> removed_nodes_;
  std::vector<PartitionStep> steps_;
  std::vector<bool> has_step_;
  std::optional<std::vector<Token>> tokens_;
  std::uint64_t ring_input_hash_ = 0;
  std::optional<Settings> settings_;
  std::optional<CapacitySetting> capacity_;
  std::optional<ApiTokens> api_tokens_;
  std::optional<FlowExporters> flow_exporters_;
  std::optional<std::string> staged_policy_;
  StoredSets staged_sets_;
  bool activates_policy_ = false;
  std::vector<DevicePath> added_device_paths_;
  bool changes_only_elements_ = false;
  bool discards_staged_policy_ = false;
  std::vector<CommandRecord> commands_;
  CardId highest_reserved_card_id_ = 0;
  ProtocolVersion protocol_version_ = state_.get_protocol_version();
};

}  // namespace flowring

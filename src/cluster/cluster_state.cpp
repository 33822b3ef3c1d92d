#include "cluster/cluster_state.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "base/check.h"
#include "cluster/log_codec.h"

namespace flowring {
namespace {

void check_member_update(const Member& member, const MemberTable& members) {
  if (members.find_member(member.node_id) != nullptr) {
    FLOWRING_CHECK(member.state == MemberState::kDead ||
                   !members.is_confirmed_dead(member.node_id));
  } else if (const Member* predecessor = members.find_card(member.card_id)) {
    FLOWRING_CHECK(predecessor->state == MemberState::kDead);
  }
}

/// Returns how many partitions lose records by `step` for the first time in their recovery.
std::uint32_t count_lost_partitions(const PartitionStep& step, const AssignmentTable& assignments) {
  std::uint32_t count = 0;
  if (step.kind == StepKind::kDeclareLoss || step.kind == StepKind::kRollBack ||
      step.kind == StepKind::kRestoreCopy) {
    assignments.visit_range(step.range, [&](PartitionRange range, const Assignment& assignment) {
      count += assignment.is_rolled_back ? 0 : range.end - range.begin;
    });
  }
  return count;
}

}  // namespace

StateChange ClusterState::apply_entry(std::string_view entry_bytes,
                                      const ActivationCheck& check_activation) {
  proto::LogEntry entry;
  check_log_field(entry.ParseFromArray(entry_bytes.data(), static_cast<int>(entry_bytes.size())),
                  "entry encoding");
  check_continuity(entry);
  check_protocol_version(entry.protocol_version());

  // Decode everything first, so that a malformed entry changes nothing.
  const bool is_start = entry.has_start();
  const std::vector<PartitionStep> steps = decode_steps(
      entry.steps(), is_start ? entry.start().partition_count() : get_partition_count());
  std::vector<Member> updated_members;
  for (const proto::Member& message : entry.updated_members()) {
    updated_members.push_back(decode_member(message));
  }
  std::vector<Token> tokens;
  if (entry.has_ring_change()) {
    tokens = decode_ring_change(entry.ring_change(), is_start ? tokens : tokens_);
  }
  std::vector<DevicePath> added_paths;
  std::ranges::transform(entry.added_device_paths(), std::back_inserter(added_paths),
                         decode_device_path);
  std::vector<CommandRecord> commands;
  std::ranges::transform(entry.commands(), std::back_inserter(commands), decode_command_record);
  StoredSets staged_sets = decode_stored_sets(entry.staged_sets());
  check_log_field(!entry.stages_active_text() || active_policy_.text, "policy");
  if (entry.activates_policy() && check_activation) {
    check_activation(entry.has_staged_policy() ? staged_sets : staged_policy_.sets);
  }
  if (!entry.settings().empty()) {
    settings_ = decode_settings(entry.settings());
  }
  if (entry.has_flow_exporters()) {
    flow_exporters_ = decode_flow_exporters(entry.flow_exporters());
  }
  if (entry.has_capacity()) {
    capacity_ = decode_capacity(entry.capacity());
  }
  if (entry.has_api_tokens()) {
    api_tokens_ = decode_api_tokens(entry.api_tokens());
  }

  version_ = entry.version();
  cluster_id_ = entry.cluster_id();
  history_hash_ = entry.history_hash();
  leader_ = entry.keeps_leader() ? leader_ : entry.author();
  annotation_ = decode_annotation(entry.annotation());
  if (is_start) {
    start_cluster(entry.start().generation(), entry.start().partition_count());
    first_controller_id_ = entry.start().first_controller_id();
    earlier_starts_ = decode_earlier_starts(entry.start().earlier_starts());
  }
  StateChange change;
  change.has_member_change = !updated_members.empty() || !entry.removed_members().empty();
  change.has_policy_change =
      entry.has_staged_policy() || entry.activates_policy() || entry.discards_staged_policy();
  change.has_settings_change = !entry.settings().empty();
  if (entry.protocol_version() > protocol_version_) {
    previous_protocol_version_ = std::exchange(protocol_version_, entry.protocol_version());
    protocol_activation_version_ = version_;
    change.has_settings_change = true;
  }
  for (Member& member : updated_members) {
    check_member_update(member, members_);
    if (find_member(member.node_id) == nullptr) {
      removed_card_ids_.erase(member.card_id);
      removed_cards_.erase({member.card_id, member.address.host});
    }
    store_member(std::move(member));
  }
  highest_card_id_ = std::max(highest_card_id_, entry.highest_reserved_card_id());
  for (const PartitionStep& step : steps) {
    lost_partition_count_ += count_lost_partitions(step, assignments_);
    assignments_.update_range(step.range, [&](Assignment& assignment) {
      apply_step(step, version_, members_, assignment);
    });
    change.partitions.push_back(step.range);
  }
  for (const NodeId node : entry.removed_members()) {
    if (const Member* member = find_member(node)) {
      record_removal(*member);
    }
  }
  members_.remove_members(
      {entry.removed_members().data(), static_cast<std::size_t>(entry.removed_members_size())});
  if (entry.has_ring_change()) {
    tokens_ = std::move(tokens);
    ring_input_hash_ = entry.ring_change().input_hash();
  }
  if (entry.has_staged_policy()) {
    // The policy that was staged before never becomes active.
    command_history_.resolve_staged_records(CommandRecord::State::kDiscarded);
  }
  for (const CommandRecord& record : commands) {
    command_history_.add_record(record);
  }
  apply_policy_change(entry, std::move(staged_sets));
  device_paths_.insert(device_paths_.end(), added_paths.begin(), added_paths.end());
  return change;
}

std::optional<DevicePathId> ClusterState::find_device_path_id(const DevicePath& path) const {
  const auto found = std::ranges::find(device_paths_, path);
  if (found == device_paths_.end()) {
    return std::nullopt;
  }
  return static_cast<DevicePathId>(found - device_paths_.begin());
}

void ClusterState::check_continuity(const proto::LogEntry& entry) const {
  check_format_version(entry.format_version());
  if (entry.version() != version_ + 1 || entry.previous_history_hash() != history_hash_ ||
      (version_ != 0 && entry.cluster_id() != cluster_id_)) {
    throw LogError(fmt::format(
        "entry version={} of cluster_id={:x} does not continue the history of cluster_id={:x} at "
        "version={}",
        entry.version(), entry.cluster_id(), cluster_id_, version_));
  }
  if (entry.has_start() || version_ == 0) {
    check_partition_count(entry.start().partition_count(), get_partition_count());
  }
}

void ClusterState::check_protocol_version(std::uint32_t protocol_version) const {
  check_log_field(protocol_version <= UINT16_MAX, "protocol_version");
  if (protocol_version > supported_protocols_.max) {
    throw UnsupportedProtocolError(
        format_protocol_mismatch(protocol_version, supported_protocols_));
  }
}

void ClusterState::store_member(Member member) {
  if (!member.is_embedded()) {
    highest_card_id_ = std::max(highest_card_id_, member.card_id);
  }
  members_.update_member(std::move(member));
}

void ClusterState::record_removal(const Member& member) {
  if (member.is_leaving && find_card(member.card_id) == &member) {
    removed_card_ids_.insert(member.card_id);
    removed_cards_.insert({member.card_id, member.address.host});
  }
}

void ClusterState::start_cluster(std::uint64_t generation, std::uint32_t partition_count) {
  for (const Member& member : get_members()) {
    record_removal(member);
  }
  start_generation_ = generation;
  assignments_ = AssignmentTable(partition_count);
  lost_partition_count_ = 0;
  members_ = {};
  tokens_.clear();
  ring_input_hash_ = 0;
  device_paths_ = {kUnnamedDevicePath};
  staged_policy_ = {};
  command_history_.resolve_staged_records(CommandRecord::State::kDiscarded);
}

void ClusterState::apply_policy_change(proto::LogEntry& entry, StoredSets staged_sets) {
  if (entry.has_staged_policy()) {
    staged_policy_ = {version_,
                      entry.stages_active_text() ? active_policy_.text
                                                 : std::make_shared<const std::string>(
                                                       std::move(*entry.mutable_staged_policy())),
                      std::move(staged_sets),
                      entry.changes_only_elements() ? get_latest_policy().load_version : version_};
  }
  if (entry.activates_policy()) {
    FLOWRING_CHECK(staged_policy_.version != 0);
    active_policy_ = std::exchange(staged_policy_, {});
    command_history_.resolve_staged_records(CommandRecord::State::kApplied);
  }
  if (entry.discards_staged_policy()) {
    staged_policy_ = {};
    command_history_.resolve_staged_records(CommandRecord::State::kDiscarded);
  }
}

}  // namespace flowring

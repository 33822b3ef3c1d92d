// The snapshot methods of ClusterState.
//
// A ring of 1,000 cards has tens of thousands of runs, so they are one packed array and not one
// message each. A run is: partition count, term, previous term, repair version, transfer source,
// owner copy, replica count, replica copies, retired count, and for each retired copy: the copy,
// retired version, was_owner. A copy is: node, created version, is_complete. A node is its index
// in the member list plus one, or 0 for none. A second array has the first partition, the end and
// the backup copy of each run that has one.

#include <fmt/core.h>

#include "base/check.h"
#include "cluster/cluster_state.h"
#include "cluster/log_codec.h"

namespace flowring {
namespace {

using Words = google::protobuf::RepeatedField<std::uint32_t>;

class AssignmentWriter {
 public:
  AssignmentWriter(const MemberTable& members, Words& words) : members_(members), words_(words) {}

  void write_run(PartitionRange range, const Assignment& assignment) {
    words_.Add(range.end - range.begin);
    words_.Add(assignment.term);
    words_.Add(assignment.previous_term);
    words_.Add(assignment.repair_version);
    write_node(assignment.transfer_source);
    write_copy(assignment.owner);
    words_.Add(assignment.replicas.size());
    for (const Copy& replica : assignment.replicas) {
      write_copy(replica);
    }
    words_.Add(assignment.retired_copies.size());
    for (const RetiredCopy& retired : assignment.retired_copies) {
      write_copy(retired.copy);
      words_.Add(retired.retired_version);
      words_.Add(retired.was_owner ? 1 : 0);
    }
  }

  void write_backup(PartitionRange range, const Copy& backup) {
    if (backup.holder != kNoNode) {
      words_.Add(range.begin);
      words_.Add(range.end);
      write_copy(backup);
    }
  }

 private:
  void write_node(NodeId node) {
    const Member* member = members_.find_member(node);
    FLOWRING_CHECK(member != nullptr || node == kNoNode);
    words_.Add(member == nullptr ? 0 : member - members_.get_members().data() + 1);
  }

  void write_copy(const Copy& copy) {
    write_node(copy.holder);
    words_.Add(copy.created_version);
    words_.Add(copy.is_complete ? 1 : 0);
  }

  const MemberTable& members_;
  Words& words_;
};

class AssignmentReader {
 public:
  AssignmentReader(const MemberTable& members, const Words& words)
      : members_(members.get_members()), words_(words) {}

  AssignmentTable read_table(std::uint32_t partition_count) {
    AssignmentTable table(partition_count);
    for (PartitionId begin = 0; begin < partition_count;) {
      const PartitionId end = begin + read_word();
      check_log_field(begin < end && end <= partition_count, "partition range");
      table.update_range({begin, end},
                         [&](Assignment& assignment) { read_assignment(assignment); });
      begin = end;
    }
    return table;
  }

  void read_backups(AssignmentTable& table) {
    while (offset_ < words_.size()) {
      const PartitionRange range{read_word(), read_word()};
      check_log_field(range.begin < range.end && range.end <= table.get_partition_count(),
                      "backup range");
      const Copy backup = read_copy();
      table.update_range(range, [&](Assignment& assignment) { assignment.backup = backup; });
    }
  }

 private:
  std::uint32_t read_word() {
    check_log_field(offset_ < words_.size(), "assignment length");
    return words_[offset_++];
  }

  NodeId read_node() {
    const std::uint32_t word = read_word();
    check_log_field(word <= members_.size(), "member index");
    return word == 0 ? kNoNode : members_[word - 1].node_id;
  }

  // The elements of a braced list are evaluated in order.
  Copy read_copy() { return {read_node(), read_word(), read_word() != 0}; }

  void read_assignment(Assignment& assignment) {
    assignment.term = read_word();
    assignment.previous_term = read_word();
    assignment.repair_version = read_word();
    assignment.transfer_source = read_node();
    assignment.owner = read_copy();
    for (std::uint32_t count = read_word(); count != 0; --count) {
      check_log_field(count <= decltype(assignment.replicas)::static_capacity, "replica count");
      assignment.replicas.push_back(read_copy());
    }
    for (std::uint32_t count = read_word(); count != 0; --count) {
      assignment.retired_copies.push_back({read_copy(), read_word(), read_word() != 0});
    }
  }

  const std::vector<Member>& members_;
  const Words& words_;
  int offset_ = 0;
};

proto::Policy encode_policy(const VersionedPolicy& policy) {
  proto::Policy message;
  if (policy.version != 0) {
    message.set_version(policy.version);
    message.set_element_change_offset(policy.version - policy.load_version);
    message.set_text(*policy.text);
    *message.mutable_sets() = encode_stored_sets(policy.sets);
  }
  return message;
}

VersionedPolicy decode_policy(const proto::Policy& message) {
  if (message.version() == 0) {
    return {};
  }
  return {message.version(), std::make_shared<const std::string>(message.text()),
          decode_stored_sets(message.sets()), message.version() - message.element_change_offset()};
}

StateChange compare_states(const ClusterState& old_state, const ClusterState& new_state) {
  const PartitionRange all_partitions{0, new_state.get_partition_count()};
  if (old_state.get_version() == 0) {
    return {{all_partitions}, true, true, true};
  }
  StateChange change;
  change.has_member_change = old_state.get_members() != new_state.get_members() ||
                             old_state.get_embedded_members() != new_state.get_embedded_members();
  change.has_settings_change = old_state.get_settings() != new_state.get_settings() ||
                               old_state.get_protocol_version() != new_state.get_protocol_version();
  change.has_policy_change =
      old_state.get_active_policy().version != new_state.get_active_policy().version ||
      old_state.get_staged_policy().version != new_state.get_staged_policy().version;
  for (const AssignmentRun& run : new_state.get_assignments().get_runs()) {
    old_state.get_assignments().visit_range(
        run.range, [&](PartitionRange range, const Assignment& old_assignment) {
          if (old_assignment != run.assignment) {
            change.partitions.push_back(range);
          }
        });
  }
  return change;
}

}  // namespace

std::string ClusterState::serialize_snapshot() const {
  proto::Snapshot snapshot;
  snapshot.set_format_version(kLogFormatVersion);
  snapshot.set_cluster_id(cluster_id_);
  snapshot.set_version(version_);
  snapshot.set_history_hash(history_hash_);
  snapshot.set_leader(leader_);
  snapshot.mutable_start()->set_generation(start_generation_);
  snapshot.mutable_start()->set_first_controller_id(first_controller_id_);
  snapshot.mutable_start()->set_partition_count(get_partition_count());
  *snapshot.mutable_start()->mutable_earlier_starts() = encode_earlier_starts(earlier_starts_);
  snapshot.set_lost_partition_count(lost_partition_count_);
  for (const Member& member : get_all_members()) {
    *snapshot.add_members() = encode_member(member);
  }
  snapshot.mutable_removed_card_ids()->Assign(removed_card_ids_.begin(), removed_card_ids_.end());
  *snapshot.mutable_ring() = encode_ring_change({}, tokens_, ring_input_hash_);
  *snapshot.mutable_settings() = encode_settings(settings_, protocol_version_);
  *snapshot.mutable_active_policy() = encode_policy(active_policy_);
  *snapshot.mutable_staged_policy() = encode_policy(staged_policy_);
  for (const DevicePath& path : std::span(device_paths_).subspan(1)) {
    *snapshot.add_device_paths() = encode_device_path(path);
  }
  AssignmentWriter writer(members_, *snapshot.mutable_assignment_words());
  AssignmentWriter backup_writer(members_, *snapshot.mutable_backup_words());
  assignments_.visit_range(
      {0, get_partition_count()}, [&](PartitionRange range, const Assignment& assignment) {
        writer.write_run(range, assignment);
        backup_writer.write_backup(range, assignment.backup);
        for (PartitionId id = range.begin; assignment.is_rolled_back && id < range.end; ++id) {
          snapshot.add_rolled_back_partitions(id);
        }
      });
  // These fields are optional, so as the last ones they would hide a truncation.
  proto::Snapshot prefix;
  *prefix.mutable_annotation() = encode_annotation(annotation_);
  *prefix.mutable_capacity() = encode_capacity(capacity_);
  if (!api_tokens_.empty()) {
    *prefix.mutable_api_tokens() = encode_api_tokens(api_tokens_);
  }
  if (!flow_exporters_.empty()) {
    *prefix.mutable_flow_exporters() = encode_flow_exporters(flow_exporters_);
  }
  prefix.set_highest_card_id(highest_card_id_);
  prefix.set_protocol_version(protocol_version_);
  prefix.set_protocol_activation_version(protocol_activation_version_);
  prefix.set_previous_protocol_version(previous_protocol_version_);
  for (const CommandRecord& record : command_history_.get_records()) {
    *prefix.add_commands() = encode_command_record(record);
  }
  for (const RemovedCard& card : removed_cards_) {
    proto::RemovedCard& message = *prefix.add_removed_cards();
    message.set_card_id(card.card_id);
    message.set_host(card.host);
  }
  std::string bytes = prefix.SerializeAsString();
  snapshot.AppendToString(&bytes);
  return bytes;
}

StateChange ClusterState::apply_snapshot(std::string_view snapshot_bytes,
                                         const ActivationCheck& check_activation) {
  proto::Snapshot snapshot;
  check_log_field(
      snapshot.ParseFromArray(snapshot_bytes.data(), static_cast<int>(snapshot_bytes.size())),
      "snapshot encoding");
  check_format_version(snapshot.format_version());
  check_partition_count(snapshot.start().partition_count(), get_partition_count());
  if (snapshot.version() <= version_ || (version_ != 0 && snapshot.cluster_id() != cluster_id_)) {
    throw LogError(fmt::format(
        "snapshot version={} of cluster_id={:x} does not follow version={} of cluster_id={:x}",
        snapshot.version(), snapshot.cluster_id(), version_, cluster_id_));
  }
  check_protocol_version(snapshot.protocol_version());

  ClusterState state(supported_protocols_);
  if (snapshot.protocol_version() != 0) {
    state.protocol_version_ = snapshot.protocol_version();
    state.protocol_activation_version_ = snapshot.protocol_activation_version();
    state.previous_protocol_version_ = snapshot.previous_protocol_version();
  }
  state.version_ = snapshot.version();
  state.cluster_id_ = snapshot.cluster_id();
  state.history_hash_ = snapshot.history_hash();
  state.leader_ = snapshot.leader();
  state.annotation_ = decode_annotation(snapshot.annotation());
  state.start_generation_ = snapshot.start().generation();
  state.first_controller_id_ = snapshot.start().first_controller_id();
  state.earlier_starts_ = decode_earlier_starts(snapshot.start().earlier_starts());
  state.lost_partition_count_ = snapshot.lost_partition_count();
  state.highest_card_id_ = snapshot.highest_card_id();
  for (const proto::Member& message : snapshot.members()) {
    state.store_member(decode_member(message));
  }
  for (const proto::CommandRecord& message : snapshot.commands()) {
    state.command_history_.add_record(decode_command_record(message));
  }
  state.removed_card_ids_.insert(snapshot.removed_card_ids().begin(),
                                 snapshot.removed_card_ids().end());
  for (const proto::RemovedCard& message : snapshot.removed_cards()) {
    state.removed_cards_.insert({message.card_id(), message.host()});
  }
  state.tokens_ = decode_ring_change(snapshot.ring(), {});
  state.ring_input_hash_ = snapshot.ring().input_hash();
  state.settings_ = decode_settings(snapshot.settings());
  state.flow_exporters_ = decode_flow_exporters(snapshot.flow_exporters());
  state.capacity_ = decode_capacity(snapshot.capacity());
  state.api_tokens_ = decode_api_tokens(snapshot.api_tokens());
  state.active_policy_ = decode_policy(snapshot.active_policy());
  if (check_activation) {
    check_activation(state.active_policy_.sets);
  }
  state.staged_policy_ = decode_policy(snapshot.staged_policy());
  std::ranges::transform(snapshot.device_paths(), std::back_inserter(state.device_paths_),
                         decode_device_path);
  state.assignments_ = AssignmentReader(state.members_, snapshot.assignment_words())
                           .read_table(snapshot.start().partition_count());
  AssignmentReader(state.members_, snapshot.backup_words()).read_backups(state.assignments_);
  for (const PartitionId id : snapshot.rolled_back_partitions()) {
    check_log_field(id < state.get_partition_count(), "rolled-back partition");
    state.assignments_.update_range(
        {id, id + 1}, [](Assignment& assignment) { assignment.is_rolled_back = true; });
  }

  StateChange change = compare_states(*this, state);
  *this = std::move(state);
  return change;
}

}  // namespace flowring

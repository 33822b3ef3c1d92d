#include "cluster/entry_builder.h"

#include <algorithm>

#include "base/check.h"
#include "base/device_path_id.h"
#include "cluster/log_codec.h"

namespace flowring {

bool EntryBuilder::is_empty() const {
  return !start_generation_ && updated_nodes_.empty() && removed_nodes_.empty() && steps_.empty() &&
         added_device_paths_.empty() && !tokens_ && !settings_ && !staged_policy_ &&
         !activates_policy_ && !discards_staged_policy_ && commands_.empty() &&
         highest_reserved_card_id_ == 0 && !capacity_ && !api_tokens_ && !flow_exporters_ &&
         protocol_version_ == state_.get_protocol_version();
}

void EntryBuilder::start_cluster(std::uint64_t generation, std::uint32_t partition_count,
                                 CardId first_controller_id) {
  constexpr std::size_t kMaxEarlierStartCount = 32;
  FLOWRING_CHECK(is_empty());
  if (state_.has_table()) {
    earlier_starts_ = state_.get_earlier_starts();
    earlier_starts_.push_back({state_.get_start_generation(), state_.get_version()});
    if (earlier_starts_.size() > kMaxEarlierStartCount) {
      earlier_starts_.erase(earlier_starts_.begin());
    }
  }
  start_generation_ = generation;
  first_controller_id_ = first_controller_id;
  partition_count_ = partition_count;
  members_.emplace();
}

void EntryBuilder::update_member(Member member) {
  if (get_members().find_member(member.node_id) != nullptr) {
    FLOWRING_CHECK(member.state == MemberState::kDead ||
                   !get_members().is_confirmed_dead(member.node_id));
  } else {
    member.joined_version = get_version();
    const Member* predecessor = get_members().find_card(member.card_id);
    if (predecessor != nullptr && predecessor->state != MemberState::kDead) {
      Member dead_member = *predecessor;
      dead_member.state = MemberState::kDead;
      dead_member.is_leaving = true;
      dead_member.failure_reason = "a new incarnation joined";
      store_member(std::move(dead_member));
    }
  }
  store_member(std::move(member));
}

void EntryBuilder::store_member(Member member) {
  if (!members_) {
    members_ = state_.get_member_table();
  }
  if (std::find(updated_nodes_.begin(), updated_nodes_.end(), member.node_id) ==
      updated_nodes_.end()) {
    updated_nodes_.push_back(member.node_id);
  }
  members_->update_member(std::move(member));
}

void EntryBuilder::add_step(const PartitionStep& step) {
  FLOWRING_CHECK(step.range.begin < step.range.end && step.range.end <= partition_count_);
  has_step_.resize(partition_count_);
  for (PartitionId partition = step.range.begin; partition < step.range.end; ++partition) {
    FLOWRING_CHECK(!has_step_[partition]);
    has_step_[partition] = true;
  }
  if (!steps_.empty()) {
    PartitionStep& last = steps_.back();
    if (last.range.end == step.range.begin && last.kind == step.kind && last.node == step.node &&
        last.new_replica == step.new_replica) {
      last.range.end = step.range.end;
      return;
    }
  }
  steps_.push_back(step);
}

void EntryBuilder::check_step(const PartitionStep& step) const {
  const auto check_assignment = [&](PartitionRange, const Assignment& assignment) {
    FLOWRING_CHECK(can_apply_step(step, assignment, get_members()));
  };
  if (start_generation_) {
    check_assignment(step.range, {});
  } else {
    state_.get_assignments().visit_range(step.range, check_assignment);
  }
}

void EntryBuilder::set_tokens(std::vector<Token> tokens, std::uint64_t ring_input_hash) {
  tokens_ = std::move(tokens);
  ring_input_hash_ = ring_input_hash;
}

void EntryBuilder::activate_protocol_version(ProtocolVersion version) {
  FLOWRING_CHECK(version >= protocol_version_);
  protocol_version_ = version;
}

void EntryBuilder::add_device_path(const DevicePath& path) {
  const std::vector<DevicePath>& paths = state_.get_device_paths();
  if (paths.size() + added_device_paths_.size() <= kMaxDevicePathId &&
      std::ranges::count(paths, path) + std::ranges::count(added_device_paths_, path) == 0) {
    added_device_paths_.push_back(path);
  }
}

void EntryBuilder::record_command(const FencingToken& token, CommandScope scope,
                                  const std::string& api_token_name) {
  const bool is_staged =
      scope == CommandScope::kPolicy && (staged_policy_ || state_.get_staged_policy().version != 0);
  commands_.push_back({token, scope, get_version(),
                       is_staged ? CommandRecord::State::kStaged : CommandRecord::State::kApplied,
                       api_token_name});
}

void EntryBuilder::reserve_card_ids(CardId highest_card_id) {
  if (highest_card_id > std::max(state_.get_highest_card_id(), highest_reserved_card_id_)) {
    highest_reserved_card_id_ = highest_card_id;
  }
}

std::string EntryBuilder::serialize_entry(const EntryAnnotation& annotation) const {
  for (const PartitionStep& step : steps_) {
    check_step(step);
  }
  proto::LogEntry entry;
  entry.set_format_version(kLogFormatVersion);
  // A node id is random, so the first author's serves as the cluster id.
  entry.set_cluster_id(state_.get_version() == 0 ? author_ : state_.get_cluster_id());
  entry.set_version(get_version());
  entry.set_previous_history_hash(state_.get_history_hash());
  entry.set_author(author_);
  if (protocol_version_ != state_.get_protocol_version()) {
    for (const Member& member : get_members().get_all_members()) {
      FLOWRING_CHECK(member.state == MemberState::kDead ||
                     member.protocols.contains(protocol_version_));
    }
    entry.set_protocol_version(protocol_version_);
  }
  entry.set_keeps_leader(keeps_leader_);
  *entry.mutable_annotation() = encode_annotation(annotation);
  std::span<const Token> old_tokens = state_.get_tokens();
  if (start_generation_) {
    entry.mutable_start()->set_generation(*start_generation_);
    entry.mutable_start()->set_first_controller_id(first_controller_id_);
    entry.mutable_start()->set_partition_count(partition_count_);
    *entry.mutable_start()->mutable_earlier_starts() = encode_earlier_starts(earlier_starts_);
    old_tokens = {};
  }
  for (const NodeId node : updated_nodes_) {
    *entry.add_updated_members() = encode_member(*get_members().find_member(node));
  }
  *entry.mutable_steps() = encode_steps(steps_);
  entry.mutable_removed_members()->Add(removed_nodes_.begin(), removed_nodes_.end());
  if (tokens_) {
    *entry.mutable_ring_change() = encode_ring_change(old_tokens, *tokens_, ring_input_hash_);
  }
  if (settings_) {
    *entry.mutable_settings() = encode_settings(*settings_, protocol_version_);
  }
  if (api_tokens_) {
    *entry.mutable_api_tokens() = encode_api_tokens(*api_tokens_);
  }
  if (flow_exporters_) {
    *entry.mutable_flow_exporters() = encode_flow_exporters(*flow_exporters_);
  }
  if (capacity_) {
    *entry.mutable_capacity() = encode_capacity(*capacity_);
  }
  if (staged_policy_) {
    const auto& active_text = state_.get_active_policy().text;
    entry.set_stages_active_text(!staged_sets_.empty() && active_text &&
                                 *active_text == *staged_policy_);
    entry.set_staged_policy(entry.stages_active_text() ? "" : *staged_policy_);
    entry.set_changes_only_elements(changes_only_elements_);
    *entry.mutable_staged_sets() = encode_stored_sets(staged_sets_);
  }
  entry.set_activates_policy(activates_policy_);
  entry.set_discards_staged_policy(discards_staged_policy_);
  for (const DevicePath& path : added_device_paths_) {
    *entry.add_added_device_paths() = encode_device_path(path);
  }
  for (const CommandRecord& record : commands_) {
    *entry.add_commands() = encode_command_record(record);
  }
  entry.set_highest_reserved_card_id(highest_reserved_card_id_);
  // The author computes the hash, so that a card only compares two integers.
  entry.set_history_hash(compute_stable_hash(entry.SerializeAsString()));
  return entry.SerializeAsString();
}

}  // namespace flowring

#include "cluster/log_codec.h"

#include <algorithm>
#include <iterator>
#include <limits>
#include <tuple>

#include <fmt/core.h>
#include <boost/crc.hpp>

namespace flowring {
namespace {

bool is_token_before(const Token& left, const Token& right) {
  return std::tie(left.position, left.card_id, left.allows_same_domain_replica) <
         std::tie(right.position, right.card_id, right.allows_same_domain_replica);
}

std::vector<Token> subtract_tokens(std::span<const Token> left, std::span<const Token> right) {
  std::vector<Token> difference;
  std::set_difference(left.begin(), left.end(), right.begin(), right.end(),
                      std::back_inserter(difference), is_token_before);
  return difference;
}

}  // namespace

void check_log_field(bool is_valid, std::string_view field_name) {
  if (!is_valid) {
    throw LogError(fmt::format("cluster log data has an invalid {}", field_name));
  }
}

void check_format_version(std::uint32_t format_version) {
  if (format_version != kLogFormatVersion) {
    throw LogError(fmt::format("cluster log has format_version={}, but this build supports only {}",
                               format_version, kLogFormatVersion));
  }
}

void check_partition_count(std::uint32_t partition_count, std::uint32_t current_partition_count) {
  check_log_field(partition_count != 0 && partition_count <= kPartitionCount &&
                      (current_partition_count == 0 || partition_count == current_partition_count),
                  "partition_count");
}

std::uint64_t compute_stable_hash(std::string_view bytes) {
  constexpr std::uint64_t kEcmaPolynomial = 0x42F0E1EBA9EA3693;
  boost::crc_optimal<64, kEcmaPolynomial, ~0ULL, ~0ULL, true, true> crc;
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

proto::ProtocolRange encode_protocol_range(ProtocolRange range) {
  proto::ProtocolRange message;
  message.set_min(range.min);
  message.set_max(range.max);
  return message;
}

ProtocolRange decode_protocol_range(const proto::ProtocolRange& message) {
  return {static_cast<ProtocolVersion>(message.min()), static_cast<ProtocolVersion>(message.max())};
}

proto::Member encode_member(const Member& member) {
  proto::Member message;
  message.set_node_id(member.node_id);
  message.set_card_id(member.card_id);
  message.set_role(static_cast<std::uint32_t>(member.role));
  message.set_host(member.address.host);
  message.set_ip_address(member.address.ip_address);
  message.set_port(member.address.port);
  message.set_pid(member.pid);
  message.set_weight(member.weight);
  message.set_record_limit(member.record_limit);
  message.set_state(static_cast<std::uint32_t>(member.state));
  message.set_is_suspected(member.is_suspected);
  message.set_is_leaving(member.is_leaving);
  message.set_joined_version(member.joined_version);
  message.set_failure_reason(member.failure_reason);
  message.set_is_drained_by_operator(member.is_drained_by_operator);
  message.set_replaces_lost_card(member.replaces_lost_card);
  message.set_suspicion_cause(static_cast<std::uint32_t>(member.suspicion_cause));
  message.set_failure_domain(member.failure_domain);
  *message.mutable_protocols() = encode_protocol_range(member.protocols);
  message.set_configured_record_limit(member.configured_record_limit);
  message.set_host_memory_bytes(member.host_memory_bytes);
  return message;
}

Member decode_member(const proto::Member& message) {
  check_log_field(message.node_id() != kNoNode, "node_id");
  check_log_field(message.card_id() != kNoCard, "card_id");
  check_log_field(message.role() <= static_cast<std::uint32_t>(MemberRole::kController), "role");
  check_log_field(message.state() <= static_cast<std::uint32_t>(MemberState::kDead), "state");
  check_log_field(message.port() <= std::numeric_limits<std::uint16_t>::max(), "port");
  check_log_field(
      message.suspicion_cause() <= static_cast<std::uint32_t>(SuspicionCause::kSlowness),
      "suspicion_cause");
  try {
    check_weight(message.weight());
    if (!message.failure_domain().empty()) {
      check_failure_domain(message.failure_domain());
    }
  } catch (const std::invalid_argument& error) {
    throw LogError(error.what());
  }
  return {
      .node_id = message.node_id(),
      .card_id = message.card_id(),
      .role = static_cast<MemberRole>(message.role()),
      .address = {message.host(), message.ip_address(), static_cast<std::uint16_t>(message.port())},
      .pid = message.pid(),
      .weight = message.weight(),
      .record_limit = message.record_limit(),
      .state = static_cast<MemberState>(message.state()),
      .is_suspected = message.is_suspected(),
      .is_leaving = message.is_leaving(),
      .joined_version = message.joined_version(),
      .failure_reason = message.failure_reason(),
      .is_drained_by_operator = message.is_drained_by_operator(),
      .replaces_lost_card = message.replaces_lost_card(),
      .suspicion_cause = static_cast<SuspicionCause>(message.suspicion_cause()),
      .failure_domain = message.failure_domain(),
      .protocols = decode_protocol_range(message.protocols()),
      .configured_record_limit = message.configured_record_limit(),
      .host_memory_bytes = message.host_memory_bytes(),
  };
}

proto::ApiTokens encode_api_tokens(const ApiTokens& tokens) {
  proto::ApiTokens message;
  for (const auto& [name, token] : tokens) {
    proto::ApiTokens::Item& item = *message.add_items();
    item.set_name(name);
    item.set_digest(token.digest);
    item.set_is_monitoring(token.is_monitoring);
  }
  return message;
}

ApiTokens decode_api_tokens(const proto::ApiTokens& message) {
  ApiTokens tokens;
  for (const proto::ApiTokens::Item& item : message.items()) {
    tokens[item.name()] = {item.digest(), item.is_monitoring()};
  }
  return tokens;
}

proto::FlowExporters encode_flow_exporters(const FlowExporters& exporters) {
  proto::FlowExporters message;
  for (const auto& [name, id] : exporters) {
    proto::FlowExporters::Exporter& item = *message.add_exporters();
    item.set_name(name);
    item.set_id(id);
  }
  return message;
}

FlowExporters decode_flow_exporters(const proto::FlowExporters& message) {
  FlowExporters exporters;
  for (const proto::FlowExporters::Exporter& item : message.exporters()) {
    exporters[item.name()] = item.id();
  }
  return exporters;
}

proto::Capacity encode_capacity(const CapacitySetting& setting) {
  proto::Capacity message;
  message.set_connection_count(setting.connection_count);
  message.set_unit_record_limit(setting.unit_record_limit);
  return message;
}

CapacitySetting decode_capacity(const proto::Capacity& message) {
  return {message.connection_count(), message.unit_record_limit()};
}

proto::EntryAnnotation encode_annotation(const EntryAnnotation& annotation) {
  proto::EntryAnnotation message;
  message.set_unix_time_ms(annotation.unix_time_ms);
  message.set_rebalance_partition_count(annotation.rebalance.total_partition_count);
  message.set_moved_partition_count(annotation.rebalance.moved_partition_count);
  message.set_is_load_shift(annotation.rebalance.is_load_shift);
  return message;
}

EntryAnnotation decode_annotation(const proto::EntryAnnotation& message) {
  return {message.unix_time_ms(),
          {message.rebalance_partition_count(), message.moved_partition_count(),
           message.is_load_shift()}};
}

proto::CommandRecord encode_command_record(const CommandRecord& record) {
  proto::CommandRecord message;
  message.set_token_issuer(record.token.issuer);
  message.set_token_sequence(record.token.sequence);
  message.set_token_ring_version(record.token.ring_version);
  message.set_scope(static_cast<std::uint32_t>(record.scope));
  message.set_commit_version(record.commit_version);
  message.set_state(static_cast<std::uint32_t>(record.state));
  message.set_api_token_name(record.api_token_name);
  return message;
}

CommandRecord decode_command_record(const proto::CommandRecord& message) {
  check_log_field(
      message.scope() <= static_cast<std::uint32_t>(CommandScope::kCardIds) &&
          message.state() <= static_cast<std::uint32_t>(CommandRecord::State::kDiscarded),
      "command record");
  return {{message.token_issuer(), message.token_sequence(), message.token_ring_version()},
          static_cast<CommandScope>(message.scope()),
          message.commit_version(),
          static_cast<CommandRecord::State>(message.state()),
          message.api_token_name()};
}

EarlierStartMessages encode_earlier_starts(std::span<const EarlierStart> starts) {
  EarlierStartMessages messages;
  for (const EarlierStart& start : starts) {
    proto::EarlierStart& message = *messages.Add();
    message.set_generation(start.generation);
    message.set_last_version(start.last_version);
  }
  return messages;
}

std::vector<EarlierStart> decode_earlier_starts(const EarlierStartMessages& messages) {
  std::vector<EarlierStart> starts;
  for (const proto::EarlierStart& message : messages) {
    starts.push_back({message.generation(), message.last_version()});
  }
  return starts;
}

proto::DevicePath encode_device_path(const DevicePath& path) {
  const auto get_name = [](const Device& device) {
    return std::string(device.name.begin(), std::ranges::find(device.name, 0));
  };
  proto::DevicePath message;
  message.set_input_name(get_name(path.input));
  message.set_input_group(path.input.group);
  message.set_output_name(get_name(path.output));
  message.set_output_group(path.output.group);
  return message;
}

DevicePath decode_device_path(const proto::DevicePath& message) {
  try {
    return {make_device(message.input_name(), message.input_group()),
            make_device(message.output_name(), message.output_group())};
  } catch (const std::invalid_argument& error) {
    throw LogError(error.what());
  }
}

SettingMessages encode_settings(const Settings& settings, ProtocolVersion protocol_version) {
  SettingMessages messages;
  for (const auto& [name, value] : get_setting_values(settings, protocol_version)) {
    proto::Setting* message = messages.Add();
    message->set_name(name);
    message->set_value(value);
  }
  return messages;
}

Settings decode_settings(const SettingMessages& messages) {
  SettingValues values;
  for (const proto::Setting& message : messages) {
    values[message.name()] = message.value();
  }
  Settings settings;
  try {
    set_setting_values(settings, values);
  } catch (const std::invalid_argument& error) {
    throw LogError(fmt::format("cluster log data has an invalid setting: {}", error.what()));
  }
  return settings;
}

StoredSetMessages encode_stored_sets(const StoredSets& sets) {
  StoredSetMessages messages;
  for (const StoredSet& set : sets) {
    proto::StoredSet* message = messages.Add();
    message->set_type(static_cast<std::uint32_t>(set.type));
    for (const SetChunk& chunk : set.chunks) {
      message->mutable_chunk_ids()->append(chunk.id.begin(), chunk.id.end());
    }
  }
  return messages;
}

StoredSets decode_stored_sets(const StoredSetMessages& messages) {
  StoredSets sets;
  for (const proto::StoredSet& message : messages) {
    std::string_view ids = message.chunk_ids();
    check_log_field(message.type() <= static_cast<std::uint32_t>(StoredSet::Type::kDeadlines) &&
                        ids.size() % sizeof(SetChunkId) == 0,
                    "stored set");
    sets.push_back({static_cast<StoredSet::Type>(message.type())});
    for (; !ids.empty(); ids.remove_prefix(sizeof(SetChunkId))) {
      std::copy_n(ids.begin(), sizeof(SetChunkId), sets.back().chunks.emplace_back().id.begin());
    }
  }
  return sets;
}

proto::PartitionSteps encode_steps(std::span<const PartitionStep> steps) {
  proto::PartitionSteps message;
  boost::unordered_flat_map<NodeId, std::uint32_t> node_indexes;
  const auto get_node_index = [&](NodeId node) {
    const auto [position, is_new] = node_indexes.try_emplace(node, message.node_ids_size());
    if (is_new) {
      message.add_node_ids(node);
    }
    return position->second;
  };
  for (const PartitionStep& step : steps) {
    message.add_kinds(static_cast<std::uint32_t>(step.kind));
    message.add_first_partitions(step.range.begin);
    message.add_partition_counts(step.range.end - step.range.begin);
    message.add_nodes(get_node_index(step.node));
    message.add_new_replicas(get_node_index(step.new_replica));
  }
  return message;
}

std::vector<PartitionStep> decode_steps(const proto::PartitionSteps& message,
                                        std::uint32_t partition_count) {
  const int step_count = message.kinds_size();
  check_log_field(message.first_partitions_size() == step_count &&
                      message.partition_counts_size() == step_count &&
                      message.nodes_size() == step_count &&
                      message.new_replicas_size() == step_count,
                  "step count");
  const auto get_node = [&](std::uint32_t index) {
    check_log_field(index < static_cast<std::uint32_t>(message.node_ids_size()), "node index");
    return message.node_ids(static_cast<int>(index));
  };
  std::vector<PartitionStep> steps;
  steps.reserve(step_count);
  for (int index = 0; index < step_count; ++index) {
    const PartitionId begin = message.first_partitions(index);
    const PartitionId end = begin + message.partition_counts(index);
    check_log_field(begin < end && end <= partition_count, "partition range");
    check_log_field(message.kinds(index) <= static_cast<std::uint32_t>(StepKind::kPromote),
                    "step kind");
    steps.push_back({static_cast<StepKind>(message.kinds(index)), PartitionRange{begin, end},
                     get_node(message.nodes(index)), get_node(message.new_replicas(index))});
  }
  return steps;
}

proto::RingChange encode_ring_change(std::span<const Token> old_tokens,
                                     std::span<const Token> new_tokens, std::uint64_t input_hash) {
  proto::RingChange message;
  message.set_input_hash(input_hash);
  for (const Token& token : subtract_tokens(old_tokens, new_tokens)) {
    message.add_removed_positions(token.position);
  }
  for (const Token& token : subtract_tokens(new_tokens, old_tokens)) {
    message.add_positions(token.position);
    message.add_card_ids(token.card_id);
    message.add_allows_same_domain_replica(token.allows_same_domain_replica);
  }
  return message;
}

std::vector<Token> decode_ring_change(const proto::RingChange& message,
                                      std::span<const Token> old_tokens) {
  const int added_count = message.positions_size();
  check_log_field(message.card_ids_size() == added_count &&
                      message.allows_same_domain_replica_size() == added_count,
                  "token count");
  std::vector<Token> tokens;
  tokens.reserve(old_tokens.size() + added_count);
  auto removed = message.removed_positions().begin();
  for (const Token& token : old_tokens) {
    if (removed != message.removed_positions().end() && *removed == token.position) {
      ++removed;
    } else {
      tokens.push_back(token);
    }
  }
  for (int index = 0; index < added_count; ++index) {
    check_log_field(index == 0 || message.positions(index - 1) < message.positions(index),
                    "token order");
    tokens.push_back({message.positions(index), message.card_ids(index),
                      message.allows_same_domain_replica(index)});
  }
  std::inplace_merge(tokens.begin(), tokens.end() - added_count, tokens.end(), is_token_before);
  return tokens;
}

}  // namespace flowring

#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "cluster/cluster_state.h"
#include "cluster/log.pb.h"
#include "cluster/partition_step.h"

// Conversions between the cluster's types and the parts of log entries and snapshots. Every
// decoding function throws LogError for malformed input.

namespace flowring {

/// The format of entries and snapshots that this build reads and writes.
inline constexpr std::uint32_t kLogFormatVersion = 1;

/// Throws LogError, naming `field_name`, unless `is_valid`.
void check_log_field(bool is_valid, std::string_view field_name);
void check_format_version(std::uint32_t format_version);
void check_partition_count(std::uint32_t partition_count, std::uint32_t current_partition_count);

/// Returns a hash that is the same in every build.
std::uint64_t compute_stable_hash(std::string_view bytes);

proto::ProtocolRange encode_protocol_range(ProtocolRange range);
ProtocolRange decode_protocol_range(const proto::ProtocolRange& message);

proto::Member encode_member(const Member& member);
Member decode_member(const proto::Member& message);

proto::ApiTokens encode_api_tokens(const ApiTokens& tokens);
ApiTokens decode_api_tokens(const proto::ApiTokens& message);

proto::Capacity encode_capacity(const CapacitySetting& setting);
CapacitySetting decode_capacity(const proto::Capacity& message);

proto::FlowExporters encode_flow_exporters(const FlowExporters& exporters);
FlowExporters decode_flow_exporters(const proto::FlowExporters& message);

proto::EntryAnnotation encode_annotation(const EntryAnnotation& annotation);
EntryAnnotation decode_annotation(const proto::EntryAnnotation& message);

proto::CommandRecord encode_command_record(const CommandRecord& record);
CommandRecord decode_command_record(const proto::CommandRecord& message);

proto::DevicePath encode_device_path(const DevicePath& path);
DevicePath decode_device_path(const proto::DevicePath& message);

using EarlierStartMessages = google::protobuf::RepeatedPtrField<proto::EarlierStart>;
EarlierStartMessages encode_earlier_starts(std::span<const EarlierStart> starts);
std::vector<EarlierStart> decode_earlier_starts(const EarlierStartMessages& messages);

using SettingMessages = google::protobuf::RepeatedPtrField<proto::Setting>;
/// Omits the settings that `protocol_version` lacks.
SettingMessages encode_settings(const Settings& settings, ProtocolVersion protocol_version);
Settings decode_settings(const SettingMessages& messages);

using StoredSetMessages = google::protobuf::RepeatedPtrField<proto::StoredSet>;
StoredSetMessages encode_stored_sets(const StoredSets& sets);
StoredSets decode_stored_sets(const StoredSetMessages& messages);

proto::PartitionSteps encode_steps(std::span<const PartitionStep> steps);
std::vector<PartitionStep> decode_steps(const proto::PartitionSteps& message,
                                        std::uint32_t partition_count);

proto::RingChange encode_ring_change(std::span<const Token> old_tokens,
                                     std::span<const Token> new_tokens, std::uint64_t input_hash);
/// Returns the new tokens.
std::vector<Token> decode_ring_change(const proto::RingChange& message,
                                      std::span<const Token> old_tokens);

}  // namespace flowring

#pragma once

#include <cstdint>

#include "base/partition.h"
#include "cluster/flow_exporters.h"
#include "cluster/flow_record.h"

// Messages between service cards and an exporter, which is a reader (inspection_messages.h).
// All use Channel::kData.

namespace flowring {

/// Each partition has one log of each kind for each exporter. The kinds have separate buffers.
enum class FlowLogKind : std::uint8_t { kConnections = 0, kPackets = 1 };
inline constexpr std::uint32_t kFlowLogKindCount = 2;

/// Names one log of an exporter.
using FlowLogIndex = std::uint32_t;

constexpr FlowLogIndex get_log_index(PartitionId partition, FlowLogKind kind = {}) {
  return partition * kFlowLogKindCount + static_cast<std::uint32_t>(kind);
}
constexpr PartitionId get_log_partition(FlowLogIndex index) { return index / kFlowLogKindCount; }
constexpr FlowLogKind get_log_kind(FlowLogIndex index) {
  return static_cast<FlowLogKind>(index % kFlowLogKindCount);
}

/// kFlowLogRequest. Asks for the oldest records of the logs from `begin` up to, but excluding,
/// `end`. It changes no log.
struct FlowLogRequest {
  MessageHeader header{.type = MessageType::kFlowLogRequest};
  /// Returned unchanged.
  std::uint64_t request_id = 0;
  /// Of two processes with one `exporter_id` whose shares overlap, the earlier one is served.
  std::int64_t start_unix_time_ns = 0;
  /// All partitions that the process reads.
  PartitionRange share{};
  ExporterId exporter_id = 0;
  FlowLogIndex begin = 0;
  FlowLogIndex end = 0;
  std::uint32_t reserved = 0;
};

/// kFlowLogReply. Followed by any number of FlowLogRun.
struct FlowLogReply {
  // Bits of `header.flags`.
  /// The exporter is no longer registered.
  static constexpr std::uint8_t kForgottenFlag = 1;
  /// An earlier process is served instead.
  static constexpr std::uint8_t kStandbyFlag = 2;
  /// A run omits records for lack of room.
  static constexpr std::uint8_t kTruncatedFlag = 4;

  MessageHeader header{.type = MessageType::kFlowLogReply};
  std::uint64_t request_id = 0;
  /// Positions of different starts of the cluster are not comparable.
  std::uint64_t start_generation = 0;
  /// The first log that the card has not examined.
  FlowLogIndex end = 0;
  /// In the whole ring. 0 until the card has applied the exporter's registration.
  std::uint32_t owned_partition_count = 0;
};

/// Followed by `size` bytes of FlowRecord, from the first that is unacknowledged.
struct FlowLogRun {
  FlowLogIndex index = 0;
  std::uint32_t size = 0;
};

/// kFlowLogAcknowledgement. Followed by FlowLogPosition values, up to which the output has the
/// records. A card answers with the same message, but only with the positions that it has applied.
struct FlowLogAcknowledgement {
  static constexpr std::size_t kMaxPositionCount = 256;

  MessageHeader header{.type = MessageType::kFlowLogAcknowledgement};
  std::uint64_t start_generation = 0;
  ExporterId exporter_id = 0;
  std::uint32_t reserved = 0;
};

struct FlowLogPosition {
  std::uint64_t position = 0;
  FlowLogIndex index = 0;
  std::uint32_t reserved = 0;
};

}  // namespace flowring

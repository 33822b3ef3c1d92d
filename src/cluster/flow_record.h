#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "base/device_path.h"
#include "conntrack/record_summary.h"
#include "flowring/verdict.h"

// The records of the flow log. Cards store them, replicate them and send them in this layout.

namespace flowring {

enum class FlowEvent : std::uint8_t { kEnd = 0, kInterim = 1, kLog = 2 };

enum class EndReason : std::uint8_t {
  kNone = 0,
  kClosed = 1,  ///< Both sides sent a FIN, or an SCTP association ended.
  kReset = 2,
  kTimeout = 3,
  kPolicy = 4,
  kDeleted = 5,
  kReplaced = 6,  ///< Another connection took the tuple.
};

/// The totals of a connection. The arrays hold the original direction, then the reply.
struct FlowCounts {
  std::int64_t start_unix_time_ms = 0;
  std::array<std::uint64_t, 2> packet_counts{};
  std::array<std::uint64_t, 2> byte_counts{};
};

/// What a `log` statement adds to the packet's tuple. The prefix follows it, padded with zeros.
struct LoggedPacket {
  static constexpr std::size_t kMaxPrefixSize = 128;

  DevicePath devices;
  std::uint32_t rule_line = 0;
  Verdict verdict{};
  std::array<std::uint8_t, 3> reserved{};
};

/// The fixed part of a record. Depending on `size`, FlowCounts may follow in a connection's record.
/// A LoggedPacket follows in one of FlowEvent::kLog.
struct FlowRecord {
  static constexpr std::size_t kMaxSize = 256;

  ByteSpan get_bytes() const { return {reinterpret_cast<const std::byte*>(this), size}; }
  const FlowCounts* find_counts() const {
    return event != FlowEvent::kLog && size >= sizeof(FlowRecord) + sizeof(FlowCounts)
               ? reinterpret_cast<const FlowCounts*>(this + 1)
               : nullptr;
  }
  // These require FlowEvent::kLog.
  const LoggedPacket& get_packet() const {
    return *reinterpret_cast<const LoggedPacket*>(this + 1);
  }
  std::string_view get_prefix() const {
    const std::string_view padded(reinterpret_cast<const char*>(&get_packet() + 1),
                                  size - sizeof(FlowRecord) - sizeof(LoggedPacket));
    return padded.substr(0, padded.find('\0'));
  }

  /// Increases within a PartitionLog. A merge changes it.
  std::uint64_t position = 0;
  /// With the tuple, identifies the record. It never changes.
  std::uint64_t serial_number = 0;
  /// Of the last packet, on the owner's clock.
  std::int64_t unix_time_ms = 0;
  /// Its `timeout_s`, `event` and `device_path_id` are 0.
  RecordSummary summary{};
  /// With what follows. A multiple of 8.
  std::uint16_t size = sizeof(FlowRecord);
  FlowEvent event{};
  EndReason end_reason{};
  /// False if the FlowCounts are lower bounds.
  std::uint8_t are_counts_exact = 0;
  std::array<std::uint8_t, 3> reserved{};
};

static_assert(sizeof(FlowRecord) == 80 && sizeof(FlowCounts) == 40 && sizeof(LoggedPacket) == 48);
static_assert(FlowRecord::kMaxSize ==
              sizeof(FlowRecord) + sizeof(LoggedPacket) + LoggedPacket::kMaxPrefixSize);

/// Returns the record that starts `bytes`, which are 8-byte aligned.
inline const FlowRecord& get_flow_record(ByteSpan bytes) {
  return *reinterpret_cast<const FlowRecord*>(bytes.data());
}

/// Returns true if `bytes` are a sequence of whole records.
inline bool are_valid_flow_records(ByteSpan bytes) {
  while (bytes.size() >= sizeof(FlowRecord)) {
    const FlowRecord& record = get_flow_record(bytes);
    const std::size_t min_size =
        sizeof(FlowRecord) + (record.event == FlowEvent::kLog ? sizeof(LoggedPacket) : 0);
    if (record.size < min_size || record.size > std::min(bytes.size(), FlowRecord::kMaxSize) ||
        record.size % 8 != 0 || record.event > FlowEvent::kLog ||
        record.end_reason > EndReason::kReplaced) {
      return false;
    }
    if (record.event == FlowEvent::kLog && (record.get_packet().devices.input.name.back() != 0 ||
                                            record.get_packet().devices.output.name.back() != 0)) {
      return false;
    }
    bytes = bytes.subspan(record.size);
  }
  return bytes.empty();
}

/// Calls `visit(const FlowRecord&)` for each. Requires are_valid_flow_records().
template <typename Visitor>
void visit_flow_records(ByteSpan bytes, Visitor&& visit) {
  for (; !bytes.empty(); bytes = bytes.subspan(get_flow_record(bytes).size)) {
    visit(get_flow_record(bytes));
  }
}

/// Returns the longest prefix of whole records with at most `max_size` bytes, and no position above
/// `last_position`. Requires are_valid_flow_records().
inline ByteSpan select_first_records(ByteSpan bytes, std::size_t max_size,
                                     std::uint64_t last_position = UINT64_MAX) {
  std::size_t size = 0;
  while (size < bytes.size()) {
    const FlowRecord& record = get_flow_record(bytes.subspan(size));
    if (record.position > last_position || size + record.size > max_size) {
      break;
    }
    size += record.size;
  }
  return bytes.first(size);
}

}  // namespace flowring

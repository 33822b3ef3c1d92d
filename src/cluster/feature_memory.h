#pragma once

#include <algorithm>
#include <cstdint>

#include "cluster/limit_memory.h"

namespace flowring {

/// Returns the size of a service card's buffer of connection records for one exporter.
constexpr std::uint64_t compute_flow_log_buffer_bytes(std::uint64_t flow_log_buffer_kib,
                                                      std::uint64_t record_limit) {
  constexpr std::uint64_t kBytesPerRecord = 16;
  constexpr std::uint64_t kMinBytes = 32 << 20;
  return flow_log_buffer_kib != 0 ? flow_log_buffer_kib * 1024
                                  : std::max(record_limit * kBytesPerRecord, kMinBytes);
}

/// The buffer of logged packets is smaller by this divisor.
inline constexpr std::int64_t kPacketBufferDivisor = 8;

/// The optional features for which a service card needs memory beside its tables. Every command
/// that checks memory counts them through compute_card_bytes().
struct FeatureMemory {
  bool has_limits = false;
  /// See count_connection_limits().
  std::uint64_t connection_limit_count = 0;
  std::uint64_t exporter_count = 0;
  std::uint64_t flow_log_buffer_kib = 0;

  static FeatureMemory create_for_limits(std::span<const Limit> limits) {
    return {!limits.empty(), count_connection_limits(limits)};
  }

  /// Returns 0 for a cluster without limits and exporters.
  std::uint64_t compute_card_bytes(std::uint64_t record_limit) const {
    const std::uint64_t buffer_bytes =
        compute_flow_log_buffer_bytes(flow_log_buffer_kib, record_limit);
    const std::uint64_t exporter_bytes = buffer_bytes + buffer_bytes / kPacketBufferDivisor;
    // A PartitionLog has up to a quarter of spare capacity.
    return exporter_count * (exporter_bytes + exporter_bytes / 4) +
           (has_limits ? compute_limit_bytes(connection_limit_count, record_limit) : 0);
  }
};

}  // namespace flowring

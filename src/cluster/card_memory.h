#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/heap_reserve.h"
#include "base/partition.h"
#include "conntrack/result_log_size.h"
#include "table/memory_limit.h"

// The most private memory that a card's process takes. See journal/decisions/memory-limit.md.

namespace flowring {

/// Per record of a card's limit: its tables and its result log.
inline constexpr double kBytesPerRecordCopy =
    kTableBytesPerRecord + static_cast<double>(kBytesPerLoggedResult) / kRecordsPerLoggedResult;
inline constexpr std::uint64_t kBytesPerEmptyCard = 16'000'000;
inline constexpr std::uint64_t kBytesPerInterfaceCard = kBytesPerEmptyCard + kMaxHeapReserveSize;

/// Of a card's SynHistory. kBytesPerEmptyCard covers the minimum.
inline constexpr std::uint64_t kMinSynHistoryBytes = 2U << 20U;
constexpr std::uint64_t compute_syn_history_bytes(std::uint64_t record_limit) {
  return std::bit_floor(std::clamp(record_limit / 2, kMinSynHistoryBytes, 8 * kMinSynHistoryBytes));
}

/// `weight_share` is the card's fraction of the weight that remains after a failure.
constexpr std::uint64_t compute_service_card_bytes(std::uint64_t record_count,
                                                   double weight_share) {
  // A Partition and its views.
  constexpr std::uint64_t kIndexBytesPerCopy = 288;
  const auto copy_count =
      static_cast<std::uint64_t>(std::min(2 * weight_share, 1.0) * kPartitionCount);
  const std::uint64_t table_bytes = compute_table_memory_limit(record_count, copy_count);
  // kBytesPerEmptyCard covers these two on a card with few records.
  const std::uint64_t extra_bytes = std::min(
      compute_arena_headroom(table_bytes) + copy_count * kIndexBytesPerCopy, table_bytes / 2);
  return kBytesPerEmptyCard + kMaxHeapReserveSize / 4 + table_bytes + extra_bytes +
         compute_max_result_count(record_count) * kBytesPerLoggedResult +
         compute_syn_history_bytes(record_count) - kMinSynHistoryBytes;
}

}  // namespace flowring

#pragma once

#include <algorithm>
#include <cstdint>

// The memory of a card's tables, for any mix of the address families and any change of it. The card
// enforces it, and the launcher checks a host for it. See journal/decisions/memory-limit.md.

namespace flowring {

/// An IPv6 record takes 70 bytes at the final load factor. The rest is for tables that have yet to
/// shrink, for device paths and for the gaps between tables.
inline constexpr std::uint64_t kTableBytesPerRecord = 84;

/// Returns the bytes for the overflow slots and the rounding of the tables of `copy_count` copies.
constexpr std::uint64_t compute_table_overhead(std::uint64_t record_count,
                                               std::uint64_t copy_count) {
  constexpr std::uint64_t kBytesPerCopy = 1800;
  // A card with fewer records than partitions leaves most tables unallocated.
  constexpr std::uint64_t kMaxBytesPerRecord = 1000;
  return std::min(copy_count * kBytesPerCopy, record_count * kMaxBytesPerRecord);
}

constexpr std::uint64_t compute_table_memory_limit(std::uint64_t record_count,
                                                   std::uint64_t copy_count) {
  return record_count * kTableBytesPerRecord + compute_table_overhead(record_count, copy_count);
}

/// Returns how far beyond its `used_size` the pages of an Arena are faulted in.
constexpr std::uint64_t compute_arena_headroom(std::uint64_t used_size) {
  return std::clamp<std::uint64_t>(used_size / 2, 6U << 20U, 16U << 20U);
}

}  // namespace flowring

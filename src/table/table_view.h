#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "base/prefetch.h"
#include "conntrack/record.h"
#include "packet/flow_id.h"

namespace flowring {

inline constexpr std::size_t kCacheLineSize = 64;

struct alignas(32) Slot {
  FlowId id;
  RecordValue value;

  bool is_empty() const { return value.state == RecordState::kEmpty; }
};

/// A bucket is one cache line.
inline constexpr std::uint32_t kSlotsPerBucket = kCacheLineSize / sizeof(Slot);

/// Returns the bytes that a table takes for each slot.
constexpr std::size_t get_slot_size(bool is_ipv6) {
  return sizeof(Slot) + (is_ipv6 ? sizeof(KeyRemainder) : 0);
}

/// A partition has one table for each address family.
constexpr std::uint32_t get_table_index(PartitionId partition, bool is_ipv6) {
  return 2 * partition + static_cast<std::uint32_t>(is_ipv6);
}

using TableTags = std::array<std::uint16_t, 2>;

/// All that a lookup needs of a RecordTable. Resizing the table invalidates it.
struct TableView {
  /// The slots of every table without an allocation. Never written.
  alignas(kCacheLineSize) static inline std::array<Slot, kSlotsPerBucket> empty_slots{};

  Slot* slots = empty_slots.data();
  std::uint32_t bucket_count = 0;
  /// For the caller: read with the same cache line as the fields above.
  TableTags tags{};

  std::uint32_t get_home_slot_count() const { return bucket_count * kSlotsPerBucket; }
  /// See FlowId::get_position().
  Slot* get_home_slot(std::uint32_t position) const {
    return slots + (std::uint64_t{position} * bucket_count >> 32U) * kSlotsPerBucket;
  }

  /// Returns the slot that holds `id`, or else the empty slot where it would be inserted.
  Slot& find_slot(const FlowId& id) const {
    Slot* slot = get_home_slot(id.get_position());
    while (!slot->is_empty() && slot->id != id) {
      ++slot;
    }
    return *slot;
  }

  /// The remainders of an IPv6 table precede its slots, in reverse order.
  KeyRemainder* get_remainder(const Slot& slot) const {
    return reinterpret_cast<KeyRemainder*>(slots) - 1 - (&slot - slots);
  }
  /// `slot` may belong to a previous allocation of the table.
  void prefetch_remainder(const Slot& slot) const {
    const auto start = reinterpret_cast<std::uintptr_t>(slots);
    const std::uintptr_t end = start - (reinterpret_cast<std::uintptr_t>(&slot) - start) /
                                           sizeof(Slot) * sizeof(KeyRemainder);
    prefetch_line(std::bit_cast<const void*>(end - sizeof(KeyRemainder)));
    prefetch_line(std::bit_cast<const void*>(end - 1));
  }
};

static_assert(sizeof(Slot) == 32 && sizeof(TableView) == 16);

}  // namespace flowring

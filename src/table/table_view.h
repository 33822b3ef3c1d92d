#pragma once

#include <immintrin.h>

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
  alignas(kCacheLineSize) static inline std::array<Slot, 2 * kSlotsPerBucket> empty_slots{};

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
    return continue_probe(get_home_slot(id.get_position()), id);
  }

  /// As find_slot(), for a caller that has prefetched the home bucket and the next. It skips their
  /// other entries without a branch, because their number is unpredictable.
  Slot& find_prefetched_slot(const FlowId& id) const {
    Slot* const home = get_home_slot(id.get_position());
    const auto load_slot = [&](int index) {
      return _mm_load_si128(reinterpret_cast<const __m128i*>(home + index));
    };
    const __m256i first_words = _mm256_unpacklo_epi64(_mm256_set_m128i(load_slot(2), load_slot(0)),
                                                      _mm256_set_m128i(load_slot(3), load_slot(1)));
    // An empty slot has an id of zeros.
    const __m256i may_end_probe =
        _mm256_cmpeq_epi64(first_words,
                           _mm256_set1_epi64x(static_cast<std::int64_t>(id.words[0]))) |
        _mm256_cmpeq_epi64(first_words, _mm256_setzero_si256());
    const unsigned mask = _mm256_movemask_pd(_mm256_castsi256_pd(may_end_probe));
    return continue_probe(home + std::countr_zero(mask | 1U << 4U), id);
  }

  /// The remainders of an IPv6 table precede its slots, in reverse order.
  KeyRemainder* get_remainder(const Slot& slot) const {
    return reinterpret_cast<KeyRemainder*>(slots) - 1 - (&slot - slots);
  }
  /// Returns the start of the remainders of `slot` and the `kCount` - 1 slots after it, or else,
  /// unless `is_needed`, that slot. Branch-free, and only for prefetching: `slot` may belong to a
  /// previous allocation of the table.
  template <std::size_t kCount>
  const void* get_remainder_bytes(const Slot& slot, bool is_needed) const {
    const auto start = reinterpret_cast<std::uintptr_t>(slots);
    const auto address = reinterpret_cast<std::uintptr_t>(&slot);
    const std::uintptr_t distance =
        (address - start) / sizeof(Slot) * get_slot_size(true) + kCount * sizeof(KeyRemainder);
    return std::bit_cast<const void*>(address - distance * static_cast<std::uintptr_t>(is_needed));
  }
  /// Starts loading those bytes, for `slot` alone.
  void prefetch_remainder(const Slot& slot, bool is_needed = true) const {
    const void* bytes = get_remainder_bytes<1>(slot, is_needed);
    prefetch_line(bytes);
    prefetch_line_at<sizeof(KeyRemainder) - 1>(bytes);
  }

  /// As find_slot(), from a `slot` between the home slot of `id` and the result.
  static Slot& continue_probe(Slot* slot, const FlowId& id) {
    while (!slot->is_empty() && slot->id != id) {
      ++slot;
    }
    return *slot;
  }
};

static_assert(sizeof(Slot) == 32 && sizeof(TableView) == 16);

}  // namespace flowring

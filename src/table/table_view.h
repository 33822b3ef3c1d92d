#pragma once

#include <array>
#include <cstdint>

#include "conntrack/record.h"
#include "table/displacement_hints.h"

namespace flowring {

inline constexpr std::size_t kCacheLineSize = 64;

template <typename Address>
struct alignas(32) Slot : Entry<Address> {
  /// Returns how far a probe for `hash` advances from this slot, the last of its home bucket.
  static std::uint32_t get_probe_step(FlowHash /*hash*/) { return 1; }
};

/// An IPv6 slot uses what would be padding for its hash, so that moving it needs no hashing, and
/// for hints.
template <>
struct alignas(kCacheLineSize) Slot<Ipv6Address> : Entry<Ipv6Address> {
  FlowHash hash;
  /// They belong to the position, and do not move with the entry.
  DisplacementHints hints;

  std::uint32_t get_probe_step(FlowHash probe_hash) const {
    return std::max(hints.get_distance(probe_hash), 1U);
  }
};

using TableTags = std::array<std::uint16_t, 2>;

/// A bucket is one cache line.
template <typename Address>
inline constexpr std::uint32_t kSlotsPerBucket = kCacheLineSize / sizeof(Slot<Address>);

/// All that a lookup needs of a RecordTable. Resizing the table invalidates it.
template <typename Address>
struct TableView {
  /// The slots of every table without an allocation. Never written.
  static inline std::array<Slot<Address>, 3 * kSlotsPerBucket<Address>> empty_slots{};

  Slot<Address>* slots = empty_slots.data();
  std::uint32_t bucket_count = 0;
  /// For the caller: read with the same cache line as the fields above.
  TableTags tags{};

  std::uint32_t get_home_slot_count() const { return bucket_count * kSlotsPerBucket<Address>; }
  Slot<Address>* get_home_slot(FlowHash hash) const {
    return slots + (std::uint64_t{hash & 0xFFFFU} * bucket_count >> 16U) * kSlotsPerBucket<Address>;
  }

  /// Returns the slot that holds `key`, or else the empty slot where it would be inserted.
  Slot<Address>& find_slot(const FlowKey<Address>& key, FlowHash hash) const {
    Slot<Address>* slot = get_home_slot(hash);
    while (slot->value.state != RecordState::kEmpty && !is_same_flow(slot->key, key)) {
      ++slot;
    }
    return *slot;
  }
};

static_assert(sizeof(Slot<Ipv4Address>) == 32 && sizeof(Slot<Ipv6Address>) == 64);
static_assert(sizeof(TableView<Ipv4Address>) == 16);

}  // namespace flowring

#pragma once

#include <array>
#include <cstdint>

#include "conntrack/record.h"

namespace flowring {

inline constexpr std::size_t kCacheLineSize = 64;

template <typename Address>
struct alignas(32) Slot : Entry<Address> {};

/// An IPv6 slot keeps its hash in what would be padding, so moving it needs no hashing.
template <>
struct alignas(kCacheLineSize) Slot<Ipv6Address> : Entry<Ipv6Address> {
  FlowHash hash;
};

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
  std::array<std::uint16_t, 2> tags{};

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

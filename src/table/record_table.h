#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "base/prefetch.h"
#include "table/table_context.h"
#include "table/table_view.h"

namespace flowring {

/// What an insertion reads and changes of its RecordTable, apart from the TableView.
struct TableLoad {
  /// Returns true if RecordTable::make_room() would return `empty_slot`, but not whenever it would.
  bool has_room(const TableView& view, const Slot& empty_slot) const {
    return entry_count < min_growth_count && &empty_slot < view.slots + view.get_home_slot_count();
  }

  /// Inserts `id` into `slot`, which has room. The caller must then give the slot a value. All
  /// arguments are those of one table.
  void insert_key(TableContext& context, const TableView& view, bool is_ipv6, Slot& slot,
                  const FlowId& id, const KeyRemainder* remainder) {
    ++entry_count;
    context.add_counts(is_ipv6, 1, 0);
    // Branch-free, because a replica cannot predict the family: an IPv4 slot is copied to itself.
    const auto select_bytes = [&](const KeyRemainder* ipv6_bytes) {
      const auto address = std::bit_cast<std::uintptr_t>(&slot);
      return std::bit_cast<std::byte*>(
          address + (std::bit_cast<std::uintptr_t>(ipv6_bytes) - address) * is_ipv6);
    };
    const std::byte* source = select_bytes(remainder);
    std::byte* stored = select_bytes(view.get_remainder(slot));
    // A copy of the whole struct would stall on the stores of get_remainder().
    constexpr std::size_t kOffset = offsetof(KeyRemainder, low_address);
    std::memmove(stored, source, kOffset);
    std::memmove(stored + kOffset, source + kOffset, sizeof(KeyRemainder) - kOffset);
    slot.id = id;
  }

  std::uint32_t entry_count = 0;
  /// The entries at TableContext::kMinGrowthLoadPercent.
  std::uint32_t min_growth_count = 0;
};

/// The entries of one address family in one copy of a partition: linear probing over slots
/// of an id and a value, so most lookups read one cache line and nearly all stay within one page.
/// Probes do not wrap; they run on into overflow slots, the last of which is always empty.
///
/// What a lookup does not need is in parallel arrays: an IPv6 key's remainder, and a byte of
/// attributes. The attributes take memory only while one is not 0.
///
/// Not thread-safe. Every mutation invalidates references to slots.
class RecordTable {
 public:
  /// Allocates nothing. `context` must outlive the table. So must `load`, if it is not nullptr: the
  /// table then keeps its TableLoad there, where the caller can reach it without the table.
  RecordTable(TableContext& context, bool is_ipv6, PartitionId partition = 0,
              TableLoad* load = nullptr)
      : load_(load != nullptr ? *load : own_load_),
        context_(&context),
        is_ipv6_(is_ipv6),
        partition_(static_cast<std::uint16_t>(partition)) {}
  /// The new table contains its TableLoad.
  RecordTable(RecordTable&& other) noexcept;
  RecordTable& operator=(RecordTable&&) = delete;
  ~RecordTable();

  bool is_ipv6() const { return is_ipv6_; }
  const TableView& get_view() const { return view_; }
  std::uint32_t get_entry_count() const { return load_.entry_count; }
  /// Includes the empty slots.
  std::span<Slot> get_slots() const { return {view_.slots, slot_count_}; }

  /// Inserts an absent `id`. `empty_slot` is the result of find_slot() for it. Only an IPv6 table
  /// reads `*remainder`.
  Slot& insert_entry(Slot& empty_slot, const FlowId& id, const KeyRemainder* remainder,
                     const RecordValue& value) {
    Slot& slot = load_.has_room(view_, empty_slot) ? empty_slot : make_room(empty_slot, id);
    load_.insert_key(*context_, view_, is_ipv6_, slot, id, remainder);
    slot.value = value;
    return slot;
  }

  /// Grows the table if one more entry requires that. Returns the empty slot for `id`.
  Slot& make_room(Slot& empty_slot, const FlowId& id);

  /// Erases `slot`, and may move a later entry into it.
  void erase_entry(Slot& slot);

  /// Makes room for `added_count` more entries. Without it, inserting another table's entries in
  /// slot order takes quadratic time.
  void reserve_entries(std::uint32_t added_count);

  /// Releases memory if the table is mostly empty and has no planned size.
  void shrink_if_sparse();

  /// Gives the table its planned size. Returns false if that is too small for its entries.
  bool resize_to_plan();

  /// Shrinks the table to `min_slot_count` home slots, or to what its entries need if that is more.
  /// Returns false if that would save too little.
  bool shrink_table(std::uint32_t min_slot_count);

  /// Applies Arena::move_into_gap() to `block`, and returns its new range. That is empty if the
  /// block is not of this table. The tag of a table's blocks is its get_table_index().
  std::span<std::byte> move_into_gap(std::byte* block);

  /// Calls `visit(Slot&)` for each entry, in slot order. It must not insert or erase.
  /// `reads_keys` prefetches the remainders.
  template <typename Visitor>
  void visit_entries(Visitor&& visit, bool reads_keys = false) const {
    visit_slots(0, slot_count_, visit, reads_keys);
  }

  /// As visit_entries(), for those whose FlowId::get_position() is from `first` to `last`. Home
  /// slots ascend with the position, so they lie between the home slot of `first` and the first
  /// empty slot from that of `last`.
  template <typename Visitor>
  void visit_positions(std::uint32_t first, std::uint32_t last, Visitor&& visit,
                       bool reads_keys) const {
    const auto visit_if_in_range = [&](Slot& slot) {
      if (slot.id.get_position() - first <= last - first) {
        visit(slot);
      }
    };
    Slot* slot = view_.get_home_slot(last);
    visit_slots(view_.get_home_slot(first) - view_.slots, slot - view_.slots, visit_if_in_range,
                reads_keys);
    for (; !slot->is_empty(); ++slot) {
      visit_if_in_range(*slot);
    }
  }

  /// Starts loading the remainders of up to `count` slots from `first_index`.
  void prefetch_remainders(std::uint32_t first_index, std::uint32_t count) const {
    if (is_ipv6_ && first_index + count <= slot_count_) {
      prefetch_bytes(reinterpret_cast<const std::byte*>(
                         view_.get_remainder(view_.slots[first_index + count - 1])),
                     count * sizeof(KeyRemainder));
    }
  }

  /// Decrypts the key of the entry in `slot`. `Address` is that of the table.
  template <typename Address>
  FlowKey<Address> read_key(const Slot& slot) const {
    return context_->get_hasher().restore_key<Address>(
        slot.id, kIsIpv6<Address> ? view_.get_remainder(slot) : nullptr);
  }
  /// Returns `visit(Entry<Address>&)` for the entry in `slot`, whose key it decrypts.
  template <typename Visitor>
  auto read_entry(const Slot& slot, const Visitor& visit) const {
    return is_ipv6_ ? read_entry_as<Ipv6Address>(slot, visit)
                    : read_entry_as<Ipv4Address>(slot, visit);
  }

  /// See Entry::device_path_id. It is 0 for an empty slot.
  DevicePathId get_device_path_id(const Slot& slot) const {
    return get_attributes(slot) & ~kMarkBit;
  }
  void set_device_path_id(const Slot& slot, DevicePathId id) {
    if (attributes_ != nullptr || id != 0) [[unlikely]] {
      store_device_path_id(slot, id);
    }
  }

  /// Each entry has one bit for the caller, which is clear after its insertion.
  bool is_marked(const Slot& slot) const { return (get_attributes(slot) & kMarkBit) != 0; }
  void mark_entry(const Slot& slot);
  void clear_marks();

 private:
  static constexpr unsigned kMarkBit = 0x80;
  static_assert(kMaxDevicePathId < kMarkBit);

  template <typename Address, typename Visitor>
  auto read_entry_as(const Slot& slot, const Visitor& visit) const {
    // A copy of the entry would stall on the stores of its fields.
    Entry<Address> entry{read_key<Address>(slot), slot.value, get_device_path_id(slot)};
    return visit(entry);
  }

  template <typename Visitor>
  void visit_slots(std::uint32_t begin, std::uint32_t end, Visitor& visit, bool reads_keys) const {
    // Whether a slot is used is unpredictable, so a mask of each chunk is built without branches.
    constexpr std::uint32_t kChunkSize = 64;
    const auto prefetch_chunk = [&](std::uint32_t start) {
      if (start < end) {
        const std::uint32_t count = std::min(kChunkSize, end - start);
        prefetch_bytes(reinterpret_cast<const std::byte*>(view_.slots + start),
                       count * sizeof(Slot));
        if (reads_keys) {
          prefetch_remainders(start, count);
        }
      }
    };
    prefetch_chunk(begin);
    for (std::uint32_t start = begin; start < end; start += kChunkSize) {
      prefetch_chunk(start + kChunkSize);
      Slot* chunk = view_.slots + start;
      std::uint64_t mask = 0;
      for (std::uint32_t index = 0; index < std::min(kChunkSize, end - start); ++index) {
        mask |= std::uint64_t{!chunk[index].is_empty()} << index;
      }
      for (; mask != 0; mask &= mask - 1) {
        visit(chunk[std::countr_zero(mask)]);
      }
    }
  }

  unsigned get_attributes(const Slot& slot) const {
    return attributes_ != nullptr ? attributes_[&slot - view_.slots] : 0;
  }
  void set_attributes(const Slot& slot, unsigned attributes) {
    if (attributes_ == nullptr && attributes != 0) [[unlikely]] {
      allocate_attributes();
    }
    if (attributes_ != nullptr) {
      attributes_[&slot - view_.slots] = static_cast<std::uint8_t>(attributes);
    }
  }
  void store_device_path_id(const Slot& slot, DevicePathId id);
  void allocate_attributes();
  void free_attributes();
  void add_entry_count(std::int64_t count) {
    load_.entry_count += count;
    context_->add_counts(is_ipv6_, count, 0);
  }
  bool exceeds_max_load(std::uint32_t entry_count) const;
  void grow_table();
  void resize_for_entries(std::uint32_t entry_count, double load_factor);
  void resize_table(std::uint32_t home_slot_count, std::uint32_t min_overflow_count = 0);
  void copy_entry(const RecordTable& source, const Slot& source_slot, Slot& slot);
  bool copy_entries(const RecordTable& source);
  std::byte* allocate_block(std::size_t size) const;
  std::span<std::byte> get_slot_block() const;
  void allocate_slots(std::uint32_t home_slot_count, std::uint32_t overflow_count);
  void free_slots();

  TableView view_;
  TableLoad own_load_;
  TableLoad& load_;
  /// For each slot, its DevicePathId and kMarkBit.
  std::uint8_t* attributes_ = nullptr;
  TableContext* context_;
  std::uint32_t slot_count_ = 0;
  bool is_ipv6_;
  std::uint16_t partition_;
};

}  // namespace flowring

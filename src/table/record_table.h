#pragma once

#include <bit>
#include <cstdint>
#include <span>

#include "base/prefetch.h"
#include "table/table_context.h"
#include "table/table_view.h"

namespace flowring {

/// The entries of one address family in one copy of a partition: linear probing over inline
/// records, so most lookups read one cache line and nearly all stay within one page. Probes do not
/// wrap; they run on into overflow slots, the last of which is always empty.
///
/// Not thread-safe. Every mutation invalidates references to slots.
template <typename Address>
class RecordTable {
 public:
  /// Allocates nothing. `context` must outlive the table.
  explicit RecordTable(TableContext& context) : context_(&context) {}
  RecordTable(RecordTable&& other) noexcept;
  RecordTable& operator=(RecordTable&&) = delete;
  ~RecordTable();

  const TableView<Address>& get_view() const { return view_; }
  std::uint32_t get_entry_count() const { return entry_count_; }
  /// Includes the empty slots.
  std::span<Slot<Address>> get_slots() const { return {view_.slots, slot_count_}; }

  /// Inserts an absent key. `empty_slot` is the result of find_slot() for it.
  Slot<Address>& insert_entry(Slot<Address>& empty_slot, const Entry<Address>& entry,
                              FlowHash hash);

  /// Erases `slot`, and may move a later entry into it.
  void erase_entry(Slot<Address>& slot);

  /// Makes room for `added_count` more entries. Without it, inserting another table's entries in
  /// slot order takes quadratic time.
  void reserve_entries(std::uint32_t added_count);

  /// Releases memory if the table is mostly empty and has no planned size.
  void shrink_if_sparse();

  /// Gives the table its planned size. Returns false if that is too small for its entries.
  bool resize_to_plan();

  /// Calls `visit(Slot<Address>&)` for each entry, in slot order. It must not insert or erase.
  template <typename Visitor>
  void visit_entries(Visitor&& visit) const {
    // Whether a slot is used is unpredictable, so a mask of each chunk is built without branches.
    constexpr std::uint32_t kChunkSize = 64;
    for (std::uint32_t start = 0; start < slot_count_; start += kChunkSize) {
      Slot<Address>* chunk = view_.slots + start;
      std::uint64_t mask = 0;
      for (std::uint32_t index = 0; index < std::min(kChunkSize, slot_count_ - start); ++index) {
        prefetch_line(view_.slots + std::min(start + index + kChunkSize, slot_count_));
        mask |= std::uint64_t{chunk[index].value.state != RecordState::kEmpty} << index;
      }
      for (; mask != 0; mask &= mask - 1) {
        visit(chunk[std::countr_zero(mask)]);
      }
    }
  }

  FlowHash get_hash(const Slot<Address>& slot) const {
    if constexpr (requires { slot.hash; }) {
      return slot.hash;
    } else {
      return context_->get_hasher().compute_hash(slot.key);
    }
  }

 private:
  void add_entry_count(std::int64_t count) {
    entry_count_ += count;
    context_->add_counts<Address>(count, 0);
  }
  bool exceeds_max_load(std::uint32_t entry_count) const;
  void grow_table();
  void resize_for_entries(std::uint32_t entry_count, double load_factor);
  void resize_table(std::uint32_t home_slot_count, std::uint32_t min_overflow_count = 0);
  bool copy_entries(const TableView<Address>& target, std::uint32_t target_slot_count) const;
  void free_slots(std::span<Slot<Address>> slots);

  TableView<Address> view_;
  std::uint32_t slot_count_ = 0;
  std::uint32_t entry_count_ = 0;
  TableContext* context_;
};

extern template class RecordTable<Ipv4Address>;
extern template class RecordTable<Ipv6Address>;

}  // namespace flowring

#include "table/record_table.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace flowring {

template <typename Address>
RecordTable<Address>::RecordTable(RecordTable&& other) noexcept
    : view_(std::exchange(other.view_, {})),
      slot_count_(std::exchange(other.slot_count_, 0)),
      entry_count_(std::exchange(other.entry_count_, 0)),
      context_(other.context_) {}

template <typename Address>
RecordTable<Address>::~RecordTable() {
  add_entry_count(-std::int64_t{entry_count_});
  free_slots(get_slots());
}

template <typename Address>
Slot<Address>& RecordTable<Address>::insert_entry(Slot<Address>& empty_slot,
                                                  const Entry<Address>& entry, FlowHash hash) {
  Slot<Address>* slot = &empty_slot;
  if (exceeds_max_load(entry_count_ + 1)) [[unlikely]] {
    resize_table(entry_count_ + 1);
    slot = &view_.find_slot(entry.key, hash);
  }
  while (slot == &get_slots().back()) [[unlikely]] {
      resize_table(entry_count_ + 1, 2 * (slot_count_ - get_home_slot_count()));
      slot = &view_.find_slot(entry.key, hash);
    }
  static_cast<Entry<Address>&>(*slot) = entry;
  slot->key.flags &= FlowKey<Address>::kFragmentFlag;
  if constexpr (requires { slot->hash; }) {
    slot->hash = hash;
  }
  add_entry_count(1);
  return *slot;
}

template <typename Address>
void RecordTable<Address>::erase_entry(Slot<Address>& slot) {
  Slot<Address>* gap = &slot;
  for (Slot<Address>* next = gap + 1; next->value.state != RecordState::kEmpty; ++next) {
    if (view_.get_home_slot(get_hash(*next)) <= gap) {
      *std::exchange(gap, next) = *next;
    }
  }
  *gap = {};
  add_entry_count(-1);
}

template <typename Address>
void RecordTable<Address>::reserve_entries(std::uint32_t added_count) {
  if (exceeds_max_load(entry_count_ + added_count)) {
    resize_table(entry_count_ + added_count);
  }
}

template <typename Address>
void RecordTable<Address>::shrink_if_sparse() {
  constexpr std::uint32_t kMaxSlotsPerEntry = 8;
  if (entry_count_ == 0) {
    free_slots(get_slots());
    view_ = {};
    slot_count_ = 0;
  } else if (entry_count_ < get_home_slot_count() / kMaxSlotsPerEntry) {
    resize_table(entry_count_);
  }
}

template <typename Address>
bool RecordTable<Address>::exceeds_max_load(std::uint32_t entry_count) const {
  return entry_count > get_home_slot_count() * context_->get_max_load_factor();
}

template <typename Address>
void RecordTable<Address>::resize_table(std::uint32_t entry_count,
                                        std::uint32_t min_overflow_count) {
  // Spare room in a small table saves several allocations.
  constexpr std::uint32_t kMaxSpareCount = 8;
  entry_count += std::min(entry_count, kMaxSpareCount);
  TableView<Address> target;
  target.bucket_count =
      1 + static_cast<std::uint32_t>(entry_count / context_->choose_load_factor() /
                                     kSlotsPerBucket<Address>);
  if (min_overflow_count != 0) {  // Keeps the room that reserve_entries() made.
    target.bucket_count = std::max(target.bucket_count, view_.bucket_count);
  }
  std::uint32_t overflow_count = std::max(min_overflow_count, std::min(2 + entry_count / 4, 32U));
  for (;; overflow_count *= 2) {
    const std::uint32_t slot_count =
        target.bucket_count * kSlotsPerBucket<Address> + overflow_count;
    const std::size_t size = slot_count * sizeof(Slot<Address>);
    void* memory = context_->memory.allocate(size, kCacheLineSize);
    context_->allocated_bytes += size;
    target.slots = static_cast<Slot<Address>*>(std::memset(memory, 0, size));
    if (copy_entries(target, slot_count)) {
      free_slots(get_slots());
      view_ = target;
      slot_count_ = slot_count;
      return;
    }
    free_slots({target.slots, slot_count});
  }
}

/// Returns false if the entries need the last slot of `target`.
template <typename Address>
bool RecordTable<Address>::copy_entries(const TableView<Address>& target,
                                        std::uint32_t target_slot_count) const {
  // Whether a slot is used is unpredictable, so each chunk is first compacted without branches.
  constexpr std::uint32_t kChunkSize = 128;
  std::array<const Slot<Address>*, kChunkSize> used_slots;
  std::array<FlowHash, kChunkSize> hashes;
  for (std::uint32_t start = 0; start < slot_count_; start += kChunkSize) {
    std::uint32_t used_count = 0;
    for (const auto& slot : get_slots().subspan(start, std::min(kChunkSize, slot_count_ - start))) {
      used_slots[used_count] = &slot;
      used_count += slot.value.state != RecordState::kEmpty ? 1 : 0;
    }
    for (std::uint32_t index = 0; index < used_count; ++index) {
      hashes[index] = get_hash(*used_slots[index]);
    }
    for (std::uint32_t index = 0; index < used_count; ++index) {
      Slot<Address>* destination = target.get_home_slot(hashes[index]);
      destination += destination->value.state != RecordState::kEmpty ? 1 : 0;
      while (destination->value.state != RecordState::kEmpty) {
        ++destination;
      }
      if (destination == target.slots + target_slot_count - 1) {
        return false;
      }
      *destination = *used_slots[index];
    }
  }
  return true;
}

template <typename Address>
void RecordTable<Address>::free_slots(std::span<Slot<Address>> slots) {
  if (!slots.empty()) {
    context_->memory.deallocate(slots.data(), slots.size_bytes(), kCacheLineSize);
    context_->allocated_bytes -= slots.size_bytes();
  }
}

template class RecordTable<Ipv4Address>;
template class RecordTable<Ipv6Address>;

}  // namespace flowring

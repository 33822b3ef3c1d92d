#include "table/record_table.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace flowring {
namespace {

template <typename Address>
void fill_slot(const TableView<Address>& table, Slot<Address>& slot, const Entry<Address>& entry,
               FlowHash hash) {
  static_cast<Entry<Address>&>(slot) = entry;
  if constexpr (requires { slot.hints; }) {
    slot.hash = hash;
    Slot<Address>* home = table.get_home_slot(hash);
    home->hints.add_entry(hash, &slot - home);
  }
}

template <typename Address>
void remove_hint(const TableView<Address>& table, const Slot<Address>& slot) {
  if constexpr (requires { slot.hints; }) {
    Slot<Address>* home = table.get_home_slot(slot.hash);
    home->hints.remove_entry(slot.hash, &slot - home);
  }
}

}  // namespace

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
    grow_table();
    slot = &view_.find_slot(entry.key, hash);
  }
  while (slot == &get_slots().back()) [[unlikely]] {
      resize_table(view_.get_home_slot_count(), 2 * (slot_count_ - view_.get_home_slot_count()));
      slot = &view_.find_slot(entry.key, hash);
    }
  fill_slot(view_, *slot, entry, hash);
  slot->key.flags &= FlowKey<Address>::kFragmentFlag;
  add_entry_count(1);
  return *slot;
}

template <typename Address>
void RecordTable<Address>::erase_entry(Slot<Address>& slot) {
  remove_hint(view_, slot);
  Slot<Address>* gap = &slot;
  for (Slot<Address>* next = gap + 1; next->value.state != RecordState::kEmpty; ++next) {
    const FlowHash hash = get_hash(*next);
    if (view_.get_home_slot(hash) <= gap) {
      remove_hint(view_, *next);
      fill_slot<Address>(view_, *std::exchange(gap, next), *next, hash);
    }
  }
  *gap = {};
  add_entry_count(-1);
}

template <typename Address>
void RecordTable<Address>::reserve_entries(std::uint32_t added_count) {
  if (exceeds_max_load(entry_count_ + added_count)) {
    resize_for_entries(entry_count_ + added_count, context_->get_copy_load_factor());
  }
}

template <typename Address>
void RecordTable<Address>::shrink_if_sparse() {
  constexpr std::uint32_t kMaxSlotsPerEntry = 8;
  if (context_->get_planned_slot_count<Address>() != 0) {
    return;
  }
  if (entry_count_ == 0) {
    free_slots(get_slots());
    view_ = {};
    slot_count_ = 0;
  } else if (entry_count_ < view_.get_home_slot_count() / kMaxSlotsPerEntry) {
    resize_for_entries(entry_count_, context_->choose_growth_load_factor());
  }
}

template <typename Address>
bool RecordTable<Address>::resize_to_plan() {
  const std::uint32_t planned_count = context_->get_planned_slot_count<Address>();
  const bool has_room = entry_count_ + 1 < 0.85 * planned_count * context_->get_max_load_factor();
  if (has_room) {
    resize_table(planned_count);
  }
  return has_room;
}

template <typename Address>
bool RecordTable<Address>::exceeds_max_load(std::uint32_t entry_count) const {
  return entry_count > view_.get_home_slot_count() * context_->get_max_load_factor();
}

/// Takes a small step while resident memory is scarce, so that new connections need not wait.
/// Beyond a fifth of the planned size, such steps would fragment the arena.
template <typename Address>
void RecordTable<Address>::grow_table() {
  // An incomplete copy has only the latest writes, and its backfill will choose its size.
  const double mean_count = context_->get_mean_entry_count<Address>();
  const bool prefers_small_step =
      context_->get_resident_headroom() < kMinHeadroomForResizing &&
      view_.get_home_slot_count() < context_->get_planned_slot_count<Address>() / 5;
  if (entry_count_ >= mean_count / 8 && entry_count_ < mean_count / 2 && !prefers_small_step) {
    resize_for_entries(static_cast<std::uint32_t>(mean_count) + 1,
                       context_->get_copy_load_factor());
  } else if (entry_count_ < mean_count / 2 || prefers_small_step || !resize_to_plan()) {
    resize_for_entries(std::max(entry_count_ + 1, static_cast<std::uint32_t>(mean_count / 32)),
                       context_->choose_growth_load_factor());
  }
}

template <typename Address>
void RecordTable<Address>::resize_for_entries(std::uint32_t entry_count, double load_factor) {
  // Spare room in a small table saves several allocations.
  constexpr std::uint32_t kMaxSpareCount = 8;
  entry_count += std::min(entry_count, kMaxSpareCount);
  resize_table(1 + static_cast<std::uint32_t>(entry_count / load_factor));
}

template <typename Address>
void RecordTable<Address>::resize_table(std::uint32_t home_slot_count,
                                        std::uint32_t min_overflow_count) {
  const auto count_buckets = [](std::uint32_t slot_count) {
    return (slot_count + kSlotsPerBucket<Address> - 1) / kSlotsPerBucket<Address>;
  };
  TableView<Address> target;
  target.bucket_count = count_buckets(home_slot_count);
  std::uint32_t overflow_count =
      std::max(min_overflow_count, std::min(2 + home_slot_count / 10, 24U));
  for (;; overflow_count *= 2) {
    // A batched probe reads whole buckets, so the empty last slot must end one.
    const std::uint32_t slot_count =
        (target.bucket_count + count_buckets(overflow_count)) * kSlotsPerBucket<Address>;
    const std::size_t size = slot_count * sizeof(Slot<Address>);
    void* memory = context_->get_memory().allocate(size, kCacheLineSize);
    context_->add_counts<Address>(0, slot_count);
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
  bool has_room = true;
  visit_entries([&](const Slot<Address>& slot) {
    const FlowHash hash = get_hash(slot);
    Slot<Address>* destination = target.get_home_slot(hash);
    destination += destination->value.state != RecordState::kEmpty ? 1 : 0;
    while (destination->value.state != RecordState::kEmpty) {
      ++destination;
    }
    if (destination == target.slots + target_slot_count - 1) {
      has_room = false;
    } else {
      fill_slot<Address>(target, *destination, slot, hash);
    }
  });
  return has_room;
}

template <typename Address>
void RecordTable<Address>::free_slots(std::span<Slot<Address>> slots) {
  if (!slots.empty()) {
    context_->get_memory().deallocate(slots.data(), slots.size_bytes(), kCacheLineSize);
    context_->add_counts<Address>(0, -std::ssize(slots));
  }
}

template class RecordTable<Ipv4Address>;
template class RecordTable<Ipv6Address>;

}  // namespace flowring

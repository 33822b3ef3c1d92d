#include "table/record_table.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace flowring {
namespace {

std::uint32_t compute_slot_count(std::uint32_t entry_count, double load_factor) {
  return 1 + static_cast<std::uint32_t>(entry_count / load_factor);
}

}  // namespace

RecordTable::RecordTable(RecordTable&& other) noexcept
    : view_(std::exchange(other.view_, {})),
      own_load_(std::exchange(other.load_, {})),
      load_(own_load_),
      attributes_(std::exchange(other.attributes_, nullptr)),
      context_(other.context_),
      slot_count_(std::exchange(other.slot_count_, 0)),
      is_ipv6_(other.is_ipv6_),
      partition_(other.partition_) {}

RecordTable::~RecordTable() {
  add_entry_count(-std::int64_t{load_.entry_count});
  free_slots();
}

Slot& RecordTable::make_room(Slot& empty_slot, const FlowId& id) {
  Slot* slot = &empty_slot;
  if (exceeds_max_load(load_.entry_count + 1)) [[unlikely]] {
    grow_table();
    slot = &view_.find_slot(id);
  }
  while (slot == &get_slots().back()) {
    resize_table(view_.get_home_slot_count(), 2 * (slot_count_ - view_.get_home_slot_count()));
    slot = &view_.find_slot(id);
  }
  return *slot;
}

inline void RecordTable::copy_entry(const RecordTable& source, const Slot& source_slot,
                                    Slot& slot) {
  slot = source_slot;
  if (is_ipv6_) {
    *view_.get_remainder(slot) = *source.view_.get_remainder(source_slot);
  }
  set_attributes(slot, source.get_attributes(source_slot));
}

void RecordTable::erase_entry(Slot& slot) {
  Slot* gap = &slot;
  for (Slot* next = gap + 1; !next->is_empty(); ++next) {
    if (view_.get_home_slot(next->id.get_position()) <= gap) {
      copy_entry(*this, *next, *std::exchange(gap, next));
    }
  }
  *gap = {};
  set_attributes(*gap, 0);
  add_entry_count(-1);
}

void RecordTable::store_device_path_id(const Slot& slot, DevicePathId id) {
  set_attributes(slot, (get_attributes(slot) & kMarkBit) | id);
}

void RecordTable::mark_entry(const Slot& slot) {
  set_attributes(slot, get_attributes(slot) | kMarkBit);
}

void RecordTable::clear_marks() {
  if (attributes_ == nullptr) {
    return;
  }
  std::uint8_t remaining_bits = 0;
  for (std::uint8_t& attributes : std::span(attributes_, slot_count_)) {
    attributes &= ~kMarkBit;
    remaining_bits |= attributes;
  }
  if (remaining_bits == 0) {
    free_attributes();
  }
}

void RecordTable::reserve_entries(std::uint32_t added_count) {
  if (exceeds_max_load(load_.entry_count + added_count)) {
    resize_for_entries(load_.entry_count + added_count, context_->get_copy_load_factor());
  }
}

void RecordTable::shrink_if_sparse() {
  constexpr std::uint32_t kMaxSlotsPerEntry = 8;
  if (context_->get_planned_slot_count(is_ipv6_) != 0) {
    return;
  }
  if (load_.entry_count == 0) {
    free_slots();
  } else if (load_.entry_count < view_.get_home_slot_count() / kMaxSlotsPerEntry) {
    resize_for_entries(load_.entry_count, context_->choose_growth_load_factor());
  }
}

bool RecordTable::resize_to_plan() {
  const std::uint32_t planned_count = context_->get_planned_slot_count(is_ipv6_);
  constexpr double kMaxFraction =
      1.02 * TableContext::kFinalLoadFactor / TableContext::kMaxLoadFactor;
  const bool has_room =
      load_.entry_count + 1 < kMaxFraction * planned_count * context_->get_max_load_factor();
  if (has_room) {
    resize_table(planned_count);
  }
  return has_room;
}

bool RecordTable::shrink_table(std::uint32_t min_slot_count) {
  const std::uint32_t slot_count = std::max(
      min_slot_count, compute_slot_count(load_.entry_count, context_->get_copy_load_factor()));
  const bool is_oversized = TableContext::is_oversized(view_, slot_count);
  if (is_oversized) {
    resize_table(slot_count);
  }
  return is_oversized;
}

bool RecordTable::exceeds_max_load(std::uint32_t entry_count) const {
  return entry_count > view_.get_home_slot_count() * context_->get_max_load_factor();
}

/// Takes a small step while resident memory is scarce, so that new connections need not wait. The
/// tables of a card grow at about the same time, and their planned size can be many times larger.
void RecordTable::grow_table() {
  // An incomplete copy has only the latest writes, and its backfill will choose its size.
  const double mean_count = context_->get_mean_entry_count(is_ipv6_);
  const bool prefers_small_step =
      context_->get_resident_headroom() < kMinHeadroomForResizing &&
      view_.get_home_slot_count() < context_->get_planned_slot_count(is_ipv6_) / 2;
  if (load_.entry_count >= mean_count / 8 && load_.entry_count < mean_count / 2 &&
      !prefers_small_step) {
    resize_for_entries(static_cast<std::uint32_t>(mean_count) + 1,
                       context_->get_copy_load_factor());
  } else if (load_.entry_count < mean_count / 2 || prefers_small_step || !resize_to_plan()) {
    resize_for_entries(std::max(load_.entry_count + 1, static_cast<std::uint32_t>(mean_count / 32)),
                       context_->choose_growth_load_factor());
  }
}

void RecordTable::resize_for_entries(std::uint32_t entry_count, double load_factor) {
  // Spare room in a small table saves several allocations.
  constexpr std::uint32_t kMaxSpareCount = 8;
  resize_table(
      compute_slot_count(entry_count + std::min(entry_count, kMaxSpareCount), load_factor));
}

void RecordTable::resize_table(std::uint32_t home_slot_count, std::uint32_t min_overflow_count) {
  std::uint32_t overflow_count =
      std::max(min_overflow_count, std::min(2 + home_slot_count / 10, 24U));
  for (;; overflow_count *= 2) {
    RecordTable target(*context_, is_ipv6_, partition_);
    target.allocate_slots(home_slot_count, overflow_count);
    if (target.copy_entries(*this)) {
      std::swap(view_, target.view_);
      std::swap(slot_count_, target.slot_count_);
      std::swap(load_.min_growth_count, target.load_.min_growth_count);
      std::swap(attributes_, target.attributes_);
      return;
    }
  }
}

/// Returns false if the entries need the last slot. Counts none of them.
bool RecordTable::copy_entries(const RecordTable& source) {
  bool has_room = true;
  const auto insert_copy = [&](const Slot& source_slot) {
    Slot* slot = view_.get_home_slot(source_slot.id.get_position());
    slot += slot->is_empty() ? 0 : 1;
    while (!slot->is_empty()) {
      ++slot;
    }
    if (slot == &get_slots().back()) {
      has_room = false;
    } else {
      copy_entry(source, source_slot, *slot);
    }
  };
  source.visit_entries(insert_copy, /*reads_keys=*/true);
  return has_room;
}

std::span<std::byte> RecordTable::move_into_gap(std::byte* block) {
  Arena& arena = *context_->get_arena();
  if (block == reinterpret_cast<std::byte*>(attributes_)) {
    const std::span moved(arena.move_into_gap(block, slot_count_), slot_count_);
    attributes_ = reinterpret_cast<std::uint8_t*>(moved.data());
    return moved;
  }
  if (block != get_slot_block().data()) {
    return {};
  }
  const std::size_t size = get_slot_block().size();
  const std::span moved(arena.move_into_gap(block, size), size);
  view_.slots = reinterpret_cast<Slot*>(moved.data() + size) - slot_count_;
  return moved;
}

std::byte* RecordTable::allocate_block(std::size_t size) const {
  auto* block = static_cast<std::byte*>(context_->get_memory().allocate(size, kCacheLineSize));
  if (Arena* arena = context_->get_arena()) {
    arena->set_tag(block, size, get_table_index(partition_, is_ipv6_));
  }
  return block;
}

/// The remainders precede the slots.
std::span<std::byte> RecordTable::get_slot_block() const {
  const std::size_t size = slot_count_ * get_slot_size(is_ipv6_);
  return {reinterpret_cast<std::byte*>(view_.slots + slot_count_) - size, size};
}

void RecordTable::allocate_slots(std::uint32_t home_slot_count, std::uint32_t overflow_count) {
  // The slots then start on a cache line, and the empty last slot ends a bucket.
  constexpr std::uint32_t kSlotCountUnit = 8;
  const std::uint32_t unit = is_ipv6_ ? kSlotCountUnit : kSlotsPerBucket;
  view_.bucket_count = (home_slot_count + kSlotsPerBucket - 1) / kSlotsPerBucket;
  const std::uint32_t slot_count =
      (view_.get_home_slot_count() + overflow_count + unit - 1) / unit * unit;
  const std::size_t size = slot_count * get_slot_size(is_ipv6_);
  auto* bytes = allocate_block(size);
  const std::size_t slots_size = slot_count * sizeof(Slot);
  view_.slots = static_cast<Slot*>(std::memset(bytes + size - slots_size, 0, slots_size));
  slot_count_ = slot_count;
  load_.min_growth_count =
      std::uint64_t{view_.get_home_slot_count()} * TableContext::kMinGrowthLoadPercent / 100;
  context_->add_counts(is_ipv6_, 0, slot_count_);
}

void RecordTable::free_slots() {
  if (slot_count_ != 0) {
    free_attributes();
    const std::span block = get_slot_block();
    context_->get_memory().deallocate(block.data(), block.size(), kCacheLineSize);
    context_->add_counts(is_ipv6_, 0, -std::int64_t{std::exchange(slot_count_, 0)});
    view_ = {};
    load_.min_growth_count = 0;
  }
}

void RecordTable::allocate_attributes() {
  attributes_ =
      static_cast<std::uint8_t*>(std::memset(allocate_block(slot_count_), 0, slot_count_));
  context_->add_attribute_array_count(1);
}

void RecordTable::free_attributes() {
  if (attributes_ != nullptr) {
    context_->get_memory().deallocate(std::exchange(attributes_, nullptr), slot_count_,
                                      kCacheLineSize);
    context_->add_attribute_array_count(-1);
  }
}

}  // namespace flowring

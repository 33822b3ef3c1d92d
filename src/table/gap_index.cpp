#include "table/gap_index.h"

#include <algorithm>
#include <bit>
#include <new>

namespace flowring {

/// Each size below 64 units has its own class. Above, each doubling has kClassesPerMask.
std::size_t GapIndex::get_size_class(std::size_t size) {
  const std::size_t unit_count = size / kAlignment;
  const std::size_t shift = std::bit_width(unit_count / (2 * kClassesPerMask));
  return shift * kClassesPerMask + (unit_count >> shift);
}

void GapIndex::add_gap(Gap gap) {
  static_assert(sizeof(Node) <= kAlignment);
  if (const std::optional<Gap> next = find_gap_at(gap.offset + gap.size)) {
    remove_gap(*next);
    gap.size += next->size;
  }
  if (const std::optional<Gap> previous = find_gap_before(gap.offset)) {
    remove_gap(*previous);
    gap = {previous->offset, previous->size + gap.size};
  }
  byte_count_ += gap.size;
  sizes_by_offset_.emplace(gap.offset, gap.size);
  sizes_by_end_offset_.emplace(gap.offset + gap.size, gap.size);
  const std::size_t size_class = get_size_class(gap.size);
  lists_[size_class].push_front(*::new (bytes_ + gap.offset) Node{{}, gap});
  class_masks_[size_class / kClassesPerMask] |= 1U << size_class % kClassesPerMask;
}

void GapIndex::remove_gap(Gap gap) {
  byte_count_ -= gap.size;
  sizes_by_offset_.erase(gap.offset);
  sizes_by_end_offset_.erase(gap.offset + gap.size);
  const std::size_t size_class = get_size_class(gap.size);
  NodeList& list = lists_[size_class];
  list.erase(list.iterator_to(*std::launder(reinterpret_cast<Node*>(bytes_ + gap.offset))));
  if (list.empty()) {
    class_masks_[size_class / kClassesPerMask] &= ~(1U << size_class % kClassesPerMask);
  }
}

std::optional<GapIndex::Gap> GapIndex::find_fitting_gap(std::size_t size) const {
  std::size_t size_class = get_size_class(size);
  if (const NodeList& list = lists_[size_class]; !list.empty() && list.front().gap.size >= size) {
    return list.front().gap;
  }
  ++size_class;
  std::uint32_t permitted_mask = UINT32_MAX << size_class % kClassesPerMask;
  for (std::size_t index = size_class / kClassesPerMask; index < kMaskCount; ++index) {
    if (const std::uint32_t mask = class_masks_[index] & permitted_mask; mask != 0) {
      return lists_[index * kClassesPerMask + std::countr_zero(mask)].front().gap;
    }
    permitted_mask = UINT32_MAX;
  }
  return std::nullopt;
}

std::optional<GapIndex::Gap> GapIndex::find_gap_at(std::size_t offset) const {
  const auto found = sizes_by_offset_.find(offset);
  return found == sizes_by_offset_.end() ? std::nullopt : std::optional(Gap{offset, found->second});
}

std::optional<GapIndex::Gap> GapIndex::find_gap_before(std::size_t end_offset) const {
  const auto found = sizes_by_end_offset_.find(end_offset);
  return found == sizes_by_end_offset_.end()
             ? std::nullopt
             : std::optional(Gap{end_offset - found->second, found->second});
}

std::optional<GapIndex::Gap> GapIndex::find_next_gap(std::size_t offset) const {
  if (const std::optional<Gap> gap = find_gap_at(offset)) {
    return gap;
  }
  std::size_t next_offset = SIZE_MAX;
  for (const auto& [gap_offset, size] : sizes_by_offset_) {
    next_offset = std::min(next_offset, gap_offset >= offset ? gap_offset : SIZE_MAX);
  }
  return find_gap_at(next_offset);
}

std::size_t GapIndex::get_largest_gap_size() const {
  for (std::size_t index = kMaskCount; index-- != 0;) {
    if (class_masks_[index] != 0) {
      const std::size_t bit_index = std::bit_width(class_masks_[index]) - 1;
      return kAlignment * (index == 0 ? bit_index : (kClassesPerMask + bit_index) << (index - 1));
    }
  }
  return 0;
}

}  // namespace flowring

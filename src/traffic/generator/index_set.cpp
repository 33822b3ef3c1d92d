#include "traffic/generator/index_set.h"

#include <bit>

namespace flowring::generator {

bool IndexSet::is_in_masks(std::uint32_t index) const {
  const auto entry = masks_.find(index / 64);
  return entry != masks_.end() && (entry->second >> index % 64 & 1U) != 0;
}

bool IndexSet::insert_index(std::uint32_t index) {
  if (contains_index(index)) {
    return false;
  }
  const std::uint64_t bit = std::uint64_t{1} << index % 64;
  masks_[index / 64] |= bit;
  filter_[index / 64 & (filter_.size() - 1)] |= bit;
  ++index_count_;
  // At most one bit in 64 is set.
  if (++filtered_index_count_ > filter_.size()) {
    rebuild_filter();
  }
  return true;
}

bool IndexSet::erase_index(std::uint32_t index) {
  if (!contains_index(index)) {
    return false;
  }
  if ((masks_[index / 64] ^= std::uint64_t{1} << index % 64) == 0) {
    masks_.erase(index / 64);
  }
  --index_count_;
  return true;
}

void IndexSet::rebuild_filter() {
  constexpr std::size_t kSpareWordCount = 256;
  filter_.assign(std::bit_ceil(index_count_ * 5 / 4 + kSpareWordCount), 0);
  for (const auto& [key, mask] : masks_) {
    filter_[key & (filter_.size() - 1)] |= mask;
  }
  filtered_index_count_ = index_count_;
}

}  // namespace flowring::generator

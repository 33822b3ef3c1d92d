#include "table/arena.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstring>
#include <span>
#include <system_error>

#include <fmt/core.h>

#include "base/check.h"
#include "table/gap_index.h"
#include "table/memory_limit.h"
#include "table/page_prefaulter.h"

namespace flowring {
namespace {

/// Private anonymous address space that uses transparent huge pages.
class HugePageMapping {
 public:
  explicit HugePageMapping(std::size_t size)
      : size_(size + kHugePageSize),
        address_(mmap(nullptr, size_, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) {
    if (address_ == MAP_FAILED) {
      throw std::system_error(errno, std::generic_category(),
                              fmt::format("cannot reserve {} bytes for the tables", size_));
    }
    // Advice only: small pages are slower but correct.
    madvise(address_, size_, MADV_HUGEPAGE);
  }
  HugePageMapping(const HugePageMapping&) = delete;
  HugePageMapping& operator=(const HugePageMapping&) = delete;
  ~HugePageMapping() { munmap(address_, size_); }

  std::span<std::byte> get_aligned_bytes() const {
    void* start = address_;
    std::size_t space = size_;
    std::align(kHugePageSize, size_ - kHugePageSize, start, space);
    return {static_cast<std::byte*>(start), size_ - kHugePageSize};
  }

 private:
  std::size_t size_;
  void* address_;
};

constexpr std::size_t kBlockAlignment = GapIndex::kAlignment;

constexpr std::size_t align_size(std::size_t size) {
  return (std::max<std::size_t>(size, 1) + kBlockAlignment - 1) / kBlockAlignment * kBlockAlignment;
}

}  // namespace

struct Arena::Implementation {
  struct Tag {
    std::uint32_t value;
    std::size_t block_size;
  };

  Implementation(std::size_t size, bool has_threads)
      : mapping(size), prefaulter(bytes, has_threads) {}

  std::size_t to_offset(const void* address) const {
    return std::bit_cast<std::uintptr_t>(address) - std::bit_cast<std::uintptr_t>(bytes.data());
  }

  HugePageMapping mapping;
  std::span<std::byte> bytes = mapping.get_aligned_bytes();
  PagePrefaulter prefaulter;
  std::size_t used_size = 0;
  /// The free ranges below `used_size`.
  GapIndex gaps{bytes.data()};
  /// By offset.
  boost::unordered_flat_map<std::size_t, Tag> tags;
};

Arena::Arena(std::size_t size, bool has_threads)
    : implementation_(std::make_unique<Implementation>(size, has_threads)) {}

Arena::~Arena() = default;

double Arena::read_resident_headroom() const {
  const std::size_t used_size = implementation_->used_size;
  is_headroom_resident_ = implementation_->prefaulter.has_reached_target();
  return (static_cast<double>(implementation_->prefaulter.get_resident_size()) -
          static_cast<double>(used_size)) /
         static_cast<double>(compute_arena_headroom(used_size));
}

std::size_t Arena::get_used_size() const { return implementation_->used_size; }

std::size_t Arena::get_allocated_size() const {
  return implementation_->used_size - implementation_->gaps.get_byte_count();
}

void Arena::set_size_limit(std::size_t size) {
  size_limit_ = size;
  update_pressure();
}

void Arena::update_pressure() {
  // Fractions of the size limit.
  constexpr std::size_t kHighPressureDivisor = 32;
  constexpr std::size_t kCriticalPressureDivisor = 64;
  const Implementation& arena = *implementation_;
  const std::size_t room = std::max(size_limit_ - std::min(size_limit_, arena.used_size),
                                    arena.gaps.get_largest_gap_size());
  pressure_ = room < size_limit_ / kCriticalPressureDivisor ? MemoryPressure::kCritical
              : room < size_limit_ / kHighPressureDivisor   ? MemoryPressure::kHigh
                                                            : MemoryPressure::kNone;
}

void Arena::set_tag(const void* block, std::size_t size, std::uint32_t tag) {
  Implementation& arena = *implementation_;
  if (arena.to_offset(block) < arena.bytes.size()) {
    arena.tags[arena.to_offset(block)] = {tag, align_size(size)};
  }
}

bool Arena::needs_compaction() const {
  // Fractions of the used size.
  constexpr std::size_t kMaxGapsDivisor = 32;
  constexpr std::size_t kLargeGapDivisor = 64;
  const Implementation& arena = *implementation_;
  return arena.gaps.get_byte_count() > arena.used_size / kMaxGapsDivisor &&
         (arena.gaps.get_largest_gap_size() < arena.used_size / kLargeGapDivisor ||
          pressure_ != MemoryPressure::kNone);
}

std::optional<Arena::TaggedBlock> Arena::find_block_after_gap(const void* address) const {
  const Implementation& arena = *implementation_;
  std::size_t offset = address != nullptr ? arena.to_offset(address) : 0;
  // Skipping the blocks before a near gap is faster than searching all gaps.
  constexpr int kMaxSkippedCount = 256;
  for (int count = 0; count < kMaxSkippedCount && arena.tags.contains(offset); ++count) {
    offset += arena.tags.at(offset).block_size;
  }
  while (const std::optional<GapIndex::Gap> gap = arena.gaps.find_next_gap(offset)) {
    offset = gap->offset + gap->size;
    if (const auto found = arena.tags.find(offset); found != arena.tags.end()) {
      return TaggedBlock{&arena.bytes[offset], found->second.value};
    }
  }
  return std::nullopt;
}

std::byte* Arena::move_into_gap(std::byte* block, std::size_t size) {
  Implementation& arena = *implementation_;
  const std::optional<GapIndex::Gap> gap = arena.gaps.find_gap_before(arena.to_offset(block));
  FLOWRING_CHECK(gap.has_value());
  arena.gaps.remove_gap(*gap);
  auto* moved = static_cast<std::byte*>(std::memmove(&arena.bytes[gap->offset], block, size));
  arena.gaps.add_gap({gap->offset + align_size(size), gap->size});
  const Implementation::Tag tag = arena.tags.at(arena.to_offset(block));
  arena.tags.erase(arena.to_offset(block));
  arena.tags.emplace(gap->offset, tag);
  update_pressure();
  return moved;
}

void* Arena::do_allocate(std::size_t size, std::size_t alignment) {
  FLOWRING_CHECK(alignment <= kBlockAlignment);
  Implementation& arena = *implementation_;
  const std::size_t block_size = align_size(size);
  if (const std::optional<GapIndex::Gap> gap = arena.gaps.find_fitting_gap(block_size)) {
    arena.gaps.remove_gap(*gap);
    if (gap->size != block_size) {
      arena.gaps.add_gap({gap->offset + block_size, gap->size - block_size});
    }
    update_pressure();
    return &arena.bytes[gap->offset];
  }
  // The search can miss a gap that barely fits.
  const std::optional<GapIndex::Gap> last_gap = arena.gaps.find_gap_before(arena.used_size);
  const bool extends_gap = last_gap && last_gap->size <= block_size;
  const std::size_t offset = extends_gap ? last_gap->offset : arena.used_size;
  if (block_size > arena.bytes.size() - offset) [[unlikely]] {
    return std::pmr::new_delete_resource()->allocate(size, alignment);
  }
  if (extends_gap) {
    arena.gaps.remove_gap(*last_gap);
  }
  arena.used_size = offset + block_size;
  is_headroom_resident_ = false;
  const auto size_with_reserve =
      static_cast<std::size_t>((1 + reserve_fraction_) * static_cast<double>(get_allocated_size()));
  // Resizing stops before it makes a page urgent.
  constexpr double kUrgentHeadroom = (kMinHeadroomForResizing + kMinHeadroomForBackfill) / 2;
  const std::size_t headroom = compute_arena_headroom(arena.used_size);
  arena.prefaulter.set_target_size(
      std::max(arena.used_size, std::min(size_with_reserve, size_limit_)) + headroom,
      arena.used_size + static_cast<std::size_t>(kUrgentHeadroom * static_cast<double>(headroom)));
  update_pressure();
  return &arena.bytes[offset];
}

void Arena::do_deallocate(void* pointer, std::size_t size, std::size_t alignment) {
  Implementation& arena = *implementation_;
  if (const std::size_t offset = arena.to_offset(pointer); offset < arena.bytes.size()) [[likely]] {
    arena.tags.erase(offset);
    arena.gaps.add_gap({offset, align_size(size)});
    update_pressure();
  } else {
    std::pmr::new_delete_resource()->deallocate(pointer, size, alignment);
  }
}

}  // namespace flowring

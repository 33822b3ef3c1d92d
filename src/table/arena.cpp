#include "table/arena.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstring>
#include <map>
#include <set>
#include <span>
#include <system_error>

#include <fmt/core.h>

#include "base/check.h"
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

constexpr std::size_t kBlockAlignment = 64;

constexpr std::size_t align_size(std::size_t size) {
  return (std::max<std::size_t>(size, 1) + kBlockAlignment - 1) / kBlockAlignment * kBlockAlignment;
}

}  // namespace

struct Arena::Implementation {
  /// By offset.
  using Gaps = std::map<std::size_t, std::size_t>;

  explicit Implementation(std::size_t size) : mapping(size) {}

  std::size_t to_offset(const void* address) const {
    return std::bit_cast<std::uintptr_t>(address) - std::bit_cast<std::uintptr_t>(bytes.data());
  }
  void remove_gap(Gaps::iterator gap) {
    gap_byte_count -= gap->second;
    gaps_by_size.erase({gap->second, gap->first});
    gaps.erase(gap);
  }
  std::size_t get_largest_gap_size() const {
    return gaps_by_size.empty() ? 0 : gaps_by_size.rbegin()->first;
  }
  /// Joins it with the adjacent ones.
  void add_gap(std::size_t offset, std::size_t size) {
    if (const auto next = gaps.find(offset + size); next != gaps.end()) {
      size += next->second;
      remove_gap(next);
    }
    if (auto previous = gaps.lower_bound(offset); previous != gaps.begin()) {
      --previous;
      if (previous->first + previous->second == offset) {
        offset = previous->first;
        size += previous->second;
        remove_gap(previous);
      }
    }
    gap_byte_count += size;
    gaps.emplace(offset, size);
    gaps_by_size.emplace(size, offset);
  }

  HugePageMapping mapping;
  std::span<std::byte> bytes = mapping.get_aligned_bytes();
  PagePrefaulter prefaulter{bytes};
  std::size_t used_size = 0;
  /// The sizes of the free ranges below `used_size`.
  Gaps gaps;
  std::set<std::pair<std::size_t, std::size_t>> gaps_by_size;
  std::size_t gap_byte_count = 0;
  /// By offset.
  std::map<std::size_t, std::uint32_t> tags;
};

Arena::Arena(std::size_t size) : implementation_(std::make_unique<Implementation>(size)) {}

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
  return implementation_->used_size - implementation_->gap_byte_count;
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
  const std::size_t room =
      std::max(size_limit_ - std::min(size_limit_, arena.used_size), arena.get_largest_gap_size());
  pressure_ = room < size_limit_ / kCriticalPressureDivisor ? MemoryPressure::kCritical
              : room < size_limit_ / kHighPressureDivisor   ? MemoryPressure::kHigh
                                                            : MemoryPressure::kNone;
}

void Arena::set_tag(const void* block, std::uint32_t tag) {
  Implementation& arena = *implementation_;
  if (arena.to_offset(block) < arena.bytes.size()) {
    arena.tags[arena.to_offset(block)] = tag;
  }
}

bool Arena::needs_compaction() const {
  // Fractions of the used size.
  constexpr std::size_t kMaxGapsDivisor = 32;
  constexpr std::size_t kLargeGapDivisor = 64;
  const Implementation& arena = *implementation_;
  return arena.gap_byte_count > arena.used_size / kMaxGapsDivisor &&
         (arena.get_largest_gap_size() < arena.used_size / kLargeGapDivisor ||
          pressure_ != MemoryPressure::kNone);
}

std::optional<Arena::TaggedBlock> Arena::find_block_after_gap(const void* address) const {
  const Implementation& arena = *implementation_;
  auto gap = arena.gaps.lower_bound(address != nullptr ? arena.to_offset(address) : 0);
  for (; gap != arena.gaps.end(); ++gap) {
    if (const auto found = arena.tags.find(gap->first + gap->second); found != arena.tags.end()) {
      return TaggedBlock{&arena.bytes[found->first], found->second};
    }
  }
  return std::nullopt;
}

std::byte* Arena::move_into_gap(std::byte* block, std::size_t size) {
  Implementation& arena = *implementation_;
  const auto gap = std::prev(arena.gaps.lower_bound(arena.to_offset(block)));
  const auto [offset, gap_size] = *gap;
  FLOWRING_CHECK(offset + gap_size == arena.to_offset(block));
  arena.remove_gap(gap);
  arena.add_gap(offset + align_size(size), gap_size);
  auto tag = arena.tags.extract(offset + gap_size);
  tag.key() = offset;
  arena.tags.insert(std::move(tag));
  update_pressure();
  return static_cast<std::byte*>(std::memmove(&arena.bytes[offset], block, size));
}

void* Arena::do_allocate(std::size_t size, std::size_t alignment) {
  FLOWRING_CHECK(alignment <= kBlockAlignment);
  Implementation& arena = *implementation_;
  const std::size_t block_size = align_size(size);
  if (const auto fit = arena.gaps_by_size.lower_bound({block_size, 0});
      fit != arena.gaps_by_size.end()) {
    const auto [gap_size, offset] = *fit;
    arena.remove_gap(arena.gaps.find(offset));
    if (gap_size != block_size) {
      arena.add_gap(offset + block_size, gap_size - block_size);
    }
    update_pressure();
    return &arena.bytes[offset];
  }
  const auto last_gap = arena.gaps.rbegin();
  const bool ends_with_gap =
      last_gap != arena.gaps.rend() && last_gap->first + last_gap->second == arena.used_size;
  const std::size_t offset = ends_with_gap ? last_gap->first : arena.used_size;
  if (block_size > arena.bytes.size() - offset) [[unlikely]] {
    return std::pmr::new_delete_resource()->allocate(size, alignment);
  }
  if (ends_with_gap) {
    arena.remove_gap(std::prev(arena.gaps.end()));
  }
  arena.used_size = offset + block_size;
  is_headroom_resident_ = false;
  const auto size_with_reserve =
      static_cast<std::size_t>((1 + reserve_fraction_) * static_cast<double>(get_allocated_size()));
  arena.prefaulter.set_target_size(
      std::max(arena.used_size, std::min(size_with_reserve, size_limit_)) +
      compute_arena_headroom(arena.used_size));
  update_pressure();
  return &arena.bytes[offset];
}

void Arena::do_deallocate(void* pointer, std::size_t size, std::size_t alignment) {
  Implementation& arena = *implementation_;
  if (const std::size_t offset = arena.to_offset(pointer); offset < arena.bytes.size()) [[likely]] {
    arena.tags.erase(offset);
    arena.add_gap(offset, align_size(size));
    update_pressure();
  } else {
    std::pmr::new_delete_resource()->deallocate(pointer, size, alignment);
  }
}

}  // namespace flowring

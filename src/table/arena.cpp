#include "table/arena.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <span>
#include <system_error>

#include <fmt/core.h>
#include <boost/interprocess/indexes/null_index.hpp>
#include <boost/interprocess/managed_external_buffer.hpp>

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
    // Advice only: small pages are slower but correct. It omits the allocator's end marker.
    madvise(address_, size_ - 2 * kHugePageSize, MADV_HUGEPAGE);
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

/// Aligns every block. Aligning on request leaves tiny fragments, which slow down the allocator.
constexpr std::size_t kBlockAlignment = 64;
using BestFitAllocator = boost::interprocess::basic_managed_external_buffer<
    char,
    boost::interprocess::rbtree_best_fit<boost::interprocess::null_mutex_family, void*,
                                         kBlockAlignment>,
    boost::interprocess::null_index>;

/// Returns how far beyond `used_size` pages are faulted in.
std::size_t compute_headroom(std::size_t used_size) {
  return std::clamp(used_size / 2, 3 * kHugePageSize, 8 * kHugePageSize);
}

}  // namespace

struct Arena::Implementation {
  explicit Implementation(std::size_t size) : mapping(size) {}

  HugePageMapping mapping;
  std::span<std::byte> bytes = mapping.get_aligned_bytes();
  BestFitAllocator allocator{boost::interprocess::create_only, bytes.data(), bytes.size()};
  PagePrefaulter prefaulter{bytes};
  std::size_t used_size = 0;
};

Arena::Arena(std::size_t size) : implementation_(std::make_unique<Implementation>(size)) {}

Arena::~Arena() = default;

double Arena::read_resident_headroom() const {
  const std::size_t used_size = implementation_->used_size;
  is_headroom_resident_ = implementation_->prefaulter.has_reached_target();
  return (static_cast<double>(implementation_->prefaulter.get_resident_size()) -
          static_cast<double>(used_size)) /
         static_cast<double>(compute_headroom(used_size));
}

std::size_t Arena::get_used_size() const { return implementation_->used_size; }

void* Arena::do_allocate(std::size_t size, std::size_t alignment) {
  Implementation& arena = *implementation_;
  auto* start =
      static_cast<std::byte*>(arena.allocator.allocate_aligned(size, alignment, std::nothrow));
  if (start == nullptr) [[unlikely]] {
    return std::pmr::new_delete_resource()->allocate(size, alignment);
  }
  const auto end_offset = static_cast<std::size_t>(start - arena.bytes.data()) + size;
  if (end_offset > arena.used_size) {
    arena.used_size = end_offset;
    is_headroom_resident_ = false;
    const auto reserve_size =
        static_cast<std::size_t>(reserve_fraction_ * static_cast<double>(end_offset));
    arena.prefaulter.set_target_size(end_offset + compute_headroom(end_offset) + reserve_size);
  }
  return start;
}

void Arena::do_deallocate(void* pointer, std::size_t size, std::size_t alignment) {
  Implementation& arena = *implementation_;
  if (std::bit_cast<std::uintptr_t>(pointer) - std::bit_cast<std::uintptr_t>(arena.bytes.data()) <
      arena.bytes.size()) [[likely]] {
    arena.allocator.deallocate(pointer);
  } else {
    std::pmr::new_delete_resource()->deallocate(pointer, size, alignment);
  }
}

}  // namespace flowring

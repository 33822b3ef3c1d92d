#include "base/heap_reserve.h"

#include <malloc.h>
#include <sys/mman.h>

#include <cstdint>
#include <cstdlib>
#include <system_error>
#include <thread>

#include "base/background_thread.h"

namespace flowring {
namespace {

/// Each step blocks the growth of the heap.
constexpr std::size_t kStepSize = std::size_t{64} << 10U;

/// MADV_POPULATE_WRITE changes no content, so the pages may be reused, or unmapped, meanwhile.
void populate_pages(std::uintptr_t start, std::size_t size) {
  move_thread_to_background();
  for (std::uintptr_t address = start; address < start + size; address += kStepSize) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    ::madvise(reinterpret_cast<void*>(address), kStepSize, MADV_POPULATE_WRITE);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace

void retain_freed_heap() {
  ::mallopt(M_MMAP_MAX, 0);
  ::mallopt(M_TRIM_THRESHOLD, 2 * kMaxHeapReserveSize);
}

void prefault_heap(std::size_t size, bool uses_huge_pages) {
  size -= size % kStepSize;
  void* const block = std::aligned_alloc(kStepSize, size);
  if (uses_huge_pages) ::madvise(block, size, MADV_HUGEPAGE);
  try {
    std::thread(populate_pages, reinterpret_cast<std::uintptr_t>(block), size).detach();
  } catch (const std::system_error&) {
    // All cards of a host get here at about the same time, so their exits would lose records.
  }
  std::free(block);
}

}  // namespace flowring

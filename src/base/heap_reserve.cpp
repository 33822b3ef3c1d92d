#include "base/heap_reserve.h"

#include <malloc.h>
#include <sys/mman.h>

#include <cstdint>
#include <cstdlib>
#include <thread>

#include "base/background_thread.h"

namespace flowring {

void retain_freed_heap() {
  ::mallopt(M_MMAP_MAX, 0);
  ::mallopt(M_TRIM_THRESHOLD, 2 * kMaxHeapReserveSize);
}

void prefault_heap(std::size_t size) {
  // Each step blocks the growth of the heap.
  constexpr std::size_t kStepSize = std::size_t{64} << 10U;
  size -= size % kStepSize;
  void* const block = std::aligned_alloc(kStepSize, size);
  const auto start = reinterpret_cast<std::uintptr_t>(block);
  // MADV_POPULATE_WRITE changes no content, so the block may be reused, or unmapped, meanwhile.
  std::thread([start, size] {
    move_thread_to_background();
    for (std::uintptr_t address = start; address < start + size; address += kStepSize) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      ::madvise(reinterpret_cast<void*>(address), kStepSize, MADV_POPULATE_WRITE);
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }).detach();
  std::free(block);
}

}  // namespace flowring

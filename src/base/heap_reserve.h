#pragma once

#include <cstddef>

// A failover's backlog takes megabytes of heap at once. In a virtual machine the first touch of a
// page costs up to 15 us, which would dominate its drain. See journal/decisions/failover-stalls.md.

namespace flowring {

inline constexpr std::size_t kMaxHeapReserveSize = std::size_t{48} << 20U;

/// Makes malloc() keep freed memory resident, for the whole process.
void retain_freed_heap();

/// Starts a background thread that faults in `size` <= kMaxHeapReserveSize free bytes of the
/// calling thread's heap. Call retain_freed_heap() first. Does nothing if no thread can start.
/// `uses_huge_pages` makes a backlog's cache misses cheaper, but the faults can then stall the
/// calling thread for milliseconds.
void prefault_heap(std::size_t size, bool uses_huge_pages = false);

}  // namespace flowring

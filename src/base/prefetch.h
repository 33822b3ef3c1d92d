#pragma once

namespace flowring {

/// Starts loading the cache line of `address`, which need not be valid. Unlike
/// __builtin_prefetch(), it counts as a side effect: GCC deletes calls to a function that has none.
inline void prefetch_line(const void* address) { asm volatile("prefetcht0 (%0)" : : "r"(address)); }

/// As prefetch_line(), and takes the line from other cores.
inline void prefetch_line_for_write(const void* address) {
  asm volatile("prefetchw (%0)" : : "r"(address));
}

}  // namespace flowring

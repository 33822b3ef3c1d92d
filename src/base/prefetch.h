#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

namespace flowring {

/// Starts loading the cache line of `address`, which need not be valid. Unlike
/// __builtin_prefetch(), it counts as a side effect: GCC deletes calls to a function that has none.
inline void prefetch_line(const void* address) { asm volatile("prefetcht0 (%0)" : : "r"(address)); }

/// As prefetch_line(), for `kOffset` bytes after `address`.
template <std::ptrdiff_t kOffset>
inline void prefetch_line_at(const void* address) {
  asm volatile("prefetcht0 %c1(%0)" : : "r"(address), "i"(kOffset));
}

/// As prefetch_line_at(), for data that is read once, and shall displace little from the caches.
template <std::ptrdiff_t kOffset>
inline void prefetch_line_once(const void* address) {
  asm volatile("prefetchnta %c1(%0)" : : "r"(address), "i"(kOffset));
}

/// As prefetch_line(), for each of the first `kLineCount` lines of `*object`, which starts on a
/// cache line.
template <std::size_t kLineCount = SIZE_MAX, typename Object>
inline void prefetch_object(const Object* object) {
  constexpr std::size_t kLineSize = 64;
  static_assert(alignof(Object) >= kLineSize);
  [&]<std::size_t... kIndexes>(std::index_sequence<kIndexes...>) {
    (prefetch_line_at<kIndexes * kLineSize>(object), ...);
  }
  (std::make_index_sequence<std::min(kLineCount, sizeof(Object) / kLineSize)>());
}

/// As prefetch_line(), and takes the line from other cores.
inline void prefetch_line_for_write(const void* address) {
  asm volatile("prefetchw (%0)" : : "r"(address));
}

/// Prefetches one line for each 64 of the `size` bytes at `address`.
inline void prefetch_bytes(const std::byte* address, std::size_t size) {
#pragma GCC unroll 4
  for (std::size_t offset = 0; offset < size; offset += 64) {
    prefetch_line(address + offset);
  }
}

}  // namespace flowring

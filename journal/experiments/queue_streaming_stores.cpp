// A replacement for copy_to_queue() in src/transport/shared_memory/message_queue.h that bypasses
// the cache. It lost to `rep movsb`: see journal/decisions/shared-memory-link.md.

#include <immintrin.h>

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"

std::byte* copy_to_queue(flowring::ByteSpan input, std::byte* output) {
  if (input.size() < 256) {
    return std::copy(input.begin(), input.end(), output);
  }
  std::size_t offset = -reinterpret_cast<std::uintptr_t>(output) % 64;
  std::copy_n(input.data(), offset, output);
  for (; offset + 64 <= input.size(); offset += 64) {
    const auto* source = reinterpret_cast<const __m256i*>(input.data() + offset);
    auto* destination = reinterpret_cast<__m256i*>(output + offset);
    _mm256_stream_si256(destination, _mm256_loadu_si256(source));
    _mm256_stream_si256(destination + 1, _mm256_loadu_si256(source + 1));
  }
  output = std::copy_n(input.data() + offset, input.size() - offset, output + offset);
  _mm_sfence();
  return output;
}

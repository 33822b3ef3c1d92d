#include "packet/batch_pool.h"

#include <cstring>
#include <new>

namespace flowring {

StoredBatch::Storage StoredBatch::allocate_storage(unsigned size_class) {
  const std::size_t alignment = size_class == kFullSizeClass ? 64 : alignof(std::max_align_t);
  void* bytes = std::aligned_alloc(alignment, sizeof(Ipv6Descriptor) << size_class);
  if (bytes == nullptr) {
    throw std::bad_alloc();
  }
  return Storage(static_cast<std::byte*>(bytes));
}

void StoredBatch::pack_pending_packets(std::byte* target) const {
  for (std::uint64_t mask = pending_mask; mask != 0; mask &= mask - 1, target += packet_size) {
    std::memmove(target, get_packet_bytes(std::countr_zero(mask)), packet_size);
  }
}

}  // namespace flowring

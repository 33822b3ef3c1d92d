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
  // A constant size needs no call.
  const auto pack_packets = [&](auto packet) {
    for (std::uint64_t mask = pending_mask; mask != 0; mask &= mask - 1, target += sizeof packet) {
      std::memcpy(&packet, get_packet_bytes(std::countr_zero(mask)), sizeof packet);
      std::memcpy(target, &packet, sizeof packet);
    }
  };
  if (is_ipv6()) {
    pack_packets(Ipv6Descriptor{});
  } else {
    pack_packets(Ipv4Descriptor{});
  }
}

}  // namespace flowring

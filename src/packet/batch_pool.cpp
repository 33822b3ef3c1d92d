#include "packet/batch_pool.h"

#include <cstring>
#include <new>
#include <utility>

namespace flowring {
namespace {

StoredBatch::Storage wrap_allocation(void* bytes) {
  if (bytes == nullptr) {
    throw std::bad_alloc();
  }
  return StoredBatch::Storage(static_cast<std::byte*>(bytes));
}

}  // namespace

StoredBatch::Storage StoredBatch::allocate_storage() {
  return wrap_allocation(std::aligned_alloc(64, kCapacity * kMaxPacketSize));
}

void StoredBatch::pack_pending_packets(std::byte* target) const {
  for (std::uint64_t mask = pending_mask; mask != 0; mask &= mask - 1, target += packet_size) {
    std::memmove(target, get_packet_bytes(std::countr_zero(mask)), packet_size);
  }
}

StoredBatch::Storage StoredBatch::compact_storage() {
  const std::size_t packet_count = std::popcount(pending_mask);
  Storage compacted = wrap_allocation(std::malloc(packet_count * packet_size));
  pack_pending_packets(compacted.get());
  stored_mask = pending_mask;
  is_compacted = true;
  return std::exchange(storage, std::move(compacted));
}

}  // namespace flowring

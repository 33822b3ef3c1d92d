#include "client/batch_pool.h"

#include <immintrin.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "packet/flow_key.h"

namespace flowring {
namespace {

using Storage = std::unique_ptr<std::uint64_t[]>;

/// A batch with at most this many pending packets is worth compacting.
constexpr int kSparsePacketCount = PacketBatch::kCapacity / 4;

Storage allocate_storage(std::size_t capacity, std::size_t descriptor_size) {
  return std::make_unique_for_overwrite<std::uint64_t[]>(
      capacity * (1 + descriptor_size / sizeof(std::uint64_t)));
}

/// Copies the pending packets of `batch` to the start of `target`, which may be its own storage.
void pack_pending_packets(PacketBatch& batch, std::uint64_t* target, std::size_t target_capacity) {
  const std::size_t size = batch.get_descriptor_size();
  const std::byte* source_descriptors = batch.get_descriptor_bytes().data();
  auto* target_descriptors = reinterpret_cast<std::byte*>(target + target_capacity);
  std::uint16_t count = 0;
  for (std::uint64_t mask = batch.pending_mask; mask != 0; mask &= mask - 1, ++count) {
    const std::size_t source_index = batch.get_storage_index(mask & -mask);
    target[count] = batch.storage[source_index];
    std::memmove(target_descriptors + count * size, source_descriptors + source_index * size, size);
  }
  batch.count = count;
  batch.stored_mask = batch.pending_mask;
}

/// Moves the pending packets of `batch` to storage of their own size, and returns the old storage.
Storage compact_batch(PacketBatch& batch) {
  const auto capacity = static_cast<std::uint16_t>(std::popcount(batch.pending_mask));
  Storage storage = allocate_storage(capacity, batch.get_descriptor_size());
  pack_pending_packets(batch, storage.get(), capacity);
  batch.capacity = capacity;
  return std::exchange(batch.storage, std::move(storage));
}

template <typename Address>
void mark_resent(PacketBatch& batch, std::uint32_t request_id) {
  for (Descriptor<Address>& descriptor : std::span(batch.get_descriptors<Address>(), batch.count)) {
    descriptor.kind = static_cast<PacketKind>(static_cast<std::uint8_t>(descriptor.kind) |
                                              FlowKey<Address>::kResentFlag);
    descriptor.request_id = request_id++;
  }
}

}  // namespace

std::uint32_t BatchPool::allocate_batch() {
  if (free_storage_.empty()) [[unlikely]] {
    add_storage();
  }
  if (free_indexes_.empty()) [[unlikely]] {
    free_indexes_.push_back(static_cast<std::uint32_t>(batches_.size()));
    batches_.emplace_back();
  }
  const std::uint32_t batch_index = free_indexes_.back();
  free_indexes_.pop_back();
  batches_[batch_index].storage = std::move(free_storage_.back());
  free_storage_.pop_back();
  return batch_index;
}

void BatchPool::release_batch(std::uint32_t batch_index) {
  PacketBatch& batch = batches_[batch_index];
  if (batch.capacity == PacketBatch::kCapacity) {
    free_storage_.push_back(std::move(batch.storage));
  }
  batch = {};
  free_indexes_.push_back(batch_index);
}

// While one service card is down, nearly every batch keeps a few pending packets.
void BatchPool::add_storage() {
  if (storage_count_ >= compaction_threshold_) {
    for (PacketBatch& batch : batches_) {
      if (batch.session != nullptr && batch.capacity == PacketBatch::kCapacity &&
          std::popcount(batch.pending_mask) <= kSparsePacketCount) {
        free_storage_.push_back(compact_batch(batch));
      }
    }
    // At least this many allocations separate two scans, so the cost per allocation is constant.
    const std::size_t scan_interval = std::max<std::size_t>(256, batches_.size() / 16);
    compaction_threshold_ =
        storage_count_ + scan_interval - std::min(scan_interval, free_storage_.size());
  }
  if (free_storage_.empty()) {
    free_storage_.push_back(allocate_storage(PacketBatch::kCapacity, sizeof(Ipv6Descriptor)));
    ++storage_count_;
  }
}

void BatchPool::prepare_resend(std::uint32_t batch_index) {
  PacketBatch& batch = batches_[batch_index];
  pack_pending_packets(batch, batch.storage.get(), batch.capacity);
  batch.step_mask = _pext_u64(batch.step_mask, batch.pending_mask);
  batch.pending_mask = batch.stored_mask = make_prefix_mask(batch.count);
  batch.is_resent = true;
  if (batch.is_ipv6) {
    mark_resent<Ipv6Address>(batch, batch_index * PacketBatch::kCapacity);
  } else {
    mark_resent<Ipv4Address>(batch, batch_index * PacketBatch::kCapacity);
  }
}

}  // namespace flowring

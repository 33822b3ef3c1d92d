#pragma once

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstdlib>
#include <memory>
#include <span>
#include <vector>

#include "flowring/descriptor.h"

namespace flowring {

/// Returns a mask of the lowest `count` bits, for `count` from 1 to 64.
constexpr std::uint64_t make_prefix_mask(std::size_t count) {
  return ~std::uint64_t{0} >> (64 - count);
}

/// The descriptors or requests of up to 64 packets of one address family, kept until their
/// verdicts arrive. Bit i of a mask is the packet at offset i.
struct StoredBatch {
  static constexpr std::uint32_t kCapacity = 64;
  static constexpr std::size_t kMaxPacketSize = sizeof(Ipv6Descriptor);

  struct StorageDeleter {
    void operator()(std::byte* bytes) const { std::free(bytes); }
  };
  using Storage = std::unique_ptr<std::byte, StorageDeleter>;

  /// Returns storage for kCapacity packets, aligned to a cache line. Throws std::bad_alloc.
  static Storage allocate_storage();

  bool is_ipv6() const { return packet_size == sizeof(Ipv6Descriptor); }

  std::byte* get_packet_bytes(std::uint32_t offset) const {
    return storage.get() + _mm_popcnt_u64(_bzhi_u64(stored_mask, offset)) * packet_size;
  }

  /// Copies the pending packets to the start of `target`, which may be this batch's storage.
  void pack_pending_packets(std::byte* target) const;

  /// Moves the pending packets to storage of their own size, and returns the old storage.
  Storage compact_storage();

  /// The packets without a verdict. 0 for an unused batch.
  std::uint64_t pending_mask = 0;
  /// The packets that `storage` holds: all bits until the batch is compacted.
  std::uint64_t stored_mask = ~std::uint64_t{0};
  Storage storage;
  std::uint8_t packet_size = 0;
  bool is_compacted = false;
};

/// Owns batches, which derive from StoredBatch. Storage is allocated on demand and reused last in,
/// first out, so it is usually in the cache. Not thread-safe.
template <typename Batch>
class BatchPool {
 public:
  /// Includes unused batches. allocate_batch() invalidates the result.
  std::span<Batch> get_batches() { return batches_; }
  Batch& get_batch(std::uint32_t batch_index) { return batches_[batch_index]; }
  const Batch& get_batch(std::uint32_t batch_index) const { return batches_[batch_index]; }
  std::size_t get_used_count() const { return batches_.size() - free_indexes_.size(); }

  /// Returns the index of an empty batch.
  std::uint32_t allocate_batch() {
    if (free_storage_.empty()) [[unlikely]] {
      free_storage_.push_back(StoredBatch::allocate_storage());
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

  void release_batch(std::uint32_t batch_index) {
    Batch& batch = batches_[batch_index];
    if (!batch.is_compacted) {
      free_storage_.push_back(std::move(batch.storage));
    }
    batch = {};
    free_indexes_.push_back(batch_index);
  }

  /// Frees the storage of a batch with few pending packets if there is a backlog: while one service
  /// card is down, nearly every batch keeps a few. The batch can then take no further packet.
  void compact_if_sparse(Batch& batch) {
    if (get_used_count() > kBacklogBatchCount && !batch.is_compacted &&
        std::popcount(batch.pending_mask) <= kSparsePacketCount) [[unlikely]] {
      free_storage_.push_back(batch.compact_storage());
    }
  }

 private:
  /// A healthy cluster rarely needs more batches (3 MiB), so it pays for no compaction.
  static constexpr std::size_t kBacklogBatchCount = 1024;
  static constexpr int kSparsePacketCount = StoredBatch::kCapacity / 3;

  std::vector<Batch> batches_;
  std::vector<std::uint32_t> free_indexes_;
  std::vector<StoredBatch::Storage> free_storage_;
};

}  // namespace flowring

#pragma once

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstdlib>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "base/prefetch.h"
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
  static constexpr std::uint8_t kFullSizeClass = std::countr_zero(kCapacity);

  struct StorageDeleter {
    void operator()(std::byte* bytes) const { std::free(bytes); }
  };
  using Storage = std::unique_ptr<std::byte, StorageDeleter>;

  /// Returns storage for 2^`size_class` IPv6 packets. Throws std::bad_alloc.
  static Storage allocate_storage(unsigned size_class);

  bool is_compacted() const { return size_class != kFullSizeClass; }
  bool is_ipv6() const { return packet_size == sizeof(Ipv6Descriptor); }

  /// Returns the smallest size class that holds the pending packets.
  std::uint8_t get_min_size_class() const {
    return std::bit_width((std::size_t{packet_size} * std::popcount(pending_mask) - 1) /
                          sizeof(Ipv6Descriptor));
  }

  std::byte* get_packet_bytes(std::uint32_t offset) const {
    return storage.get() + _mm_popcnt_u64(_bzhi_u64(stored_mask, offset)) * packet_size;
  }

  /// Copies the pending packets to the start of `target`, which may be this batch's storage.
  void pack_pending_packets(std::byte* target) const;

  /// The packets without a verdict. 0 for an unused batch.
  std::uint64_t pending_mask = 0;
  /// The packets that `storage` holds: all bits until the batch is compacted.
  std::uint64_t stored_mask = ~std::uint64_t{0};
  Storage storage;
  std::uint8_t packet_size = 0;
  std::uint8_t size_class = kFullSizeClass;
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
  std::uint32_t allocate_batch(bool has_storage = true) {
    if (free_indexes_.empty()) [[unlikely]] {
      add_batch();
    }
    const std::uint32_t batch_index = free_indexes_.back();
    free_indexes_.pop_back();
    if (has_backlog() && free_indexes_.size() >= kPrefetchDistance) [[unlikely]] {
      prefetch_object(&batches_[free_indexes_[free_indexes_.size() - kPrefetchDistance]]);
    }
    if (has_storage) {
      batches_[batch_index].storage = take_storage(StoredBatch::kFullSizeClass);
    }
    return batch_index;
  }

  /// Gives a batch without storage room for its pending packets, but for no further one.
  void add_storage(Batch& batch) {
    batch.size_class = batch.get_min_size_class();
    batch.storage = take_storage(batch.size_class);
    batch.stored_mask = batch.pending_mask;
  }

  void release_batch(std::uint32_t batch_index) {
    Batch& batch = batches_[batch_index];
    if (batch.storage != nullptr) {
      free_storage_[batch.size_class].push_back(std::move(batch.storage));
    }
    batch = {};
    free_indexes_.push_back(batch_index);
  }

  /// Frees the storage of a batch with few pending packets if there is a backlog: while one service
  /// card is down, nearly every batch keeps a few. The batch can then take no further packet.
  void compact_if_sparse(Batch& batch) {
    if (has_backlog() && batch.storage != nullptr && !batch.is_compacted() &&
        std::popcount(batch.pending_mask) <= kSparsePacketCount) [[unlikely]] {
      compact_batch(batch);
    }
  }

 private:
  /// A healthy cluster rarely needs more batches (3 MiB), so it pays for no compaction.
  static constexpr std::size_t kBacklogBatchCount = 1024;
  static constexpr int kSparsePacketCount = StoredBatch::kCapacity / 3;
  /// A growing backlog takes the free batches and storage that have long left the cache.
  static constexpr std::size_t kPrefetchDistance = 8;

  bool has_backlog() const { return get_used_count() > kBacklogBatchCount; }

  [[gnu::noinline]] void add_batch() {
    // Reallocating megabytes in a backlog would stall on page faults.
    if (batches_.size() == kBacklogBatchCount) {
      batches_.reserve(256 * kBacklogBatchCount);
    }
    free_indexes_.push_back(static_cast<std::uint32_t>(batches_.size()));
    batches_.emplace_back();
  }

  StoredBatch::Storage take_storage(unsigned size_class) {
    std::vector<StoredBatch::Storage>& free_storage = free_storage_[size_class];
    if (free_storage.empty()) [[unlikely]] {
      return StoredBatch::allocate_storage(size_class);
    }
    StoredBatch::Storage storage = std::move(free_storage.back());
    free_storage.pop_back();
    return storage;
  }

  [[gnu::noinline]] void compact_batch(StoredBatch& batch) {
    const std::uint8_t size_class = batch.get_min_size_class();
    StoredBatch::Storage storage = take_storage(size_class);
    if (const auto& free_storage = free_storage_[size_class];
        free_storage.size() >= kPrefetchDistance) {
      prefetch_bytes(free_storage[free_storage.size() - kPrefetchDistance].get(),
                     sizeof(Ipv6Descriptor) << size_class);
    }
    batch.pack_pending_packets(storage.get());
    free_storage_[batch.size_class].push_back(std::exchange(batch.storage, std::move(storage)));
    batch.stored_mask = batch.pending_mask;
    batch.size_class = size_class;
  }

  std::vector<Batch> batches_;
  std::vector<std::uint32_t> free_indexes_;
  /// By size class. Unlike std::free(), releasing storage here does not touch it.
  std::array<std::vector<StoredBatch::Storage>, StoredBatch::kFullSizeClass + 1> free_storage_;
};

}  // namespace flowring

#pragma once

#include <bit>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "flowring/descriptor.h"
#include "flowring/packet_result.h"

namespace flowring {

class CardSession;

/// Packets of one ingress and address family that travel in one message. Bit i of each mask is
/// the packet whose request id is `batch index * kCapacity + i`.
struct alignas(64) PacketBatch {
  static constexpr std::uint32_t kCapacity = 64;

  /// The packets without a verdict. 0 for an unused batch.
  std::uint64_t pending_mask = 0;
  /// The packets that `storage` holds: all bits until the batch is compacted.
  std::uint64_t stored_mask = ~std::uint64_t{0};
  /// The steps of multi-step packets, whose packet id is a key of the client's step table.
  std::uint64_t step_mask = 0;
  /// `capacity` packet ids, then `capacity` descriptors.
  std::unique_ptr<std::uint64_t[]> storage;
  /// The session that was sent the batch; nullptr while it is queued or unused.
  CardSession* session = nullptr;
  /// On the client's polling clock. Unique, so it also gives the submission order.
  Duration submission_time{};
  std::uint32_t batch_sequence = 0;
  std::uint16_t ingress_index = 0;
  std::uint16_t count = 0;
  std::uint16_t capacity = kCapacity;
  bool is_ipv6 = false;
  bool is_resent = false;

  std::size_t get_descriptor_size() const {
    return is_ipv6 ? sizeof(Ipv6Descriptor) : sizeof(Ipv4Descriptor);
  }
  std::span<std::byte> get_descriptor_bytes() const {
    return {reinterpret_cast<std::byte*>(&storage[capacity]), count * get_descriptor_size()};
  }
  template <typename Address>
  Descriptor<Address>* get_descriptors() const {
    return reinterpret_cast<Descriptor<Address>*>(&storage[capacity]);
  }
  /// Returns the position in `storage` of the packet whose mask bit is `bit`.
  std::size_t get_storage_index(std::uint64_t bit) const {
    return std::popcount(stored_mask & (bit - 1));
  }

  PacketResult make_result(std::uint64_t bit, Verdict verdict) const {
    // Rule 14: the failed interface card may have delivered the earlier attempt.
    if (is_resent && get_action(verdict) == Action::kRefused) [[unlikely]] {
      verdict = make_verdict(Action::kTimeout, get_reason(verdict));
    }
    return {storage[get_storage_index(bit)], verdict};
  }
};

/// Returns a mask of the lowest `count` bits, for `count` from 1 to 64.
constexpr std::uint64_t make_prefix_mask(std::size_t count) {
  return ~std::uint64_t{0} >> (64 - count);
}

/// Owns a client's batches. Storage is reused last in, first out, so it is usually in the cache.
class BatchPool {
 public:
  /// Request ids have 24 bits.
  static constexpr std::size_t kMaxBatchCount = (std::size_t{1} << 24U) / PacketBatch::kCapacity;

  /// Includes unused batches. allocate_batch() invalidates the result.
  std::span<PacketBatch> get_batches() { return batches_; }
  PacketBatch& get_batch(std::uint32_t batch_index) { return batches_[batch_index]; }
  std::size_t get_free_count() const {
    return kMaxBatchCount - batches_.size() + free_indexes_.size();
  }

  /// Returns the index of an empty batch. Requires get_free_count() > 0.
  std::uint32_t allocate_batch();
  void release_batch(std::uint32_t batch_index);

  /// Renumbers the pending packets from 0, drops the others, and marks them re-sent.
  void prepare_resend(std::uint32_t batch_index);

 private:
  void add_storage();

  std::vector<PacketBatch> batches_;
  std::vector<std::uint32_t> free_indexes_;
  std::vector<std::unique_ptr<std::uint64_t[]>> free_storage_;
  std::size_t storage_count_ = 0;
  /// The `storage_count_` at which sparse batches are compacted before more is allocated.
  std::size_t compaction_threshold_ = 0;
};

}  // namespace flowring

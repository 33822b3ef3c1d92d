#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/clock.h"
#include "base/prefetch.h"
#include "traffic/generator/packet.h"

namespace flowring::generator {

class Workload;

/// A batch whose verdicts have not all arrived. Checking a correct data packet reads only the
/// first cache line.
struct alignas(64) PendingBatch {
  static constexpr unsigned kIntervalFractionBits = 8;

  TimePoint get_due_time(std::uint32_t offset) const {
    return first_due_time + Duration(due_interval * offset >> kIntervalFractionBits);
  }

  /// Returns a mask of the packets that are due at or before `time`, which the first one must be.
  std::uint64_t get_due_mask(TimePoint time) const {
    const std::int64_t limit = ((time - first_due_time).count() + 1) << kIntervalFractionBits;
    return due_interval * (PacketBatch::kCapacity - 1) < limit
               ? UINT64_MAX
               : (std::uint64_t{2} << (limit - 1) / due_interval) - 1;
  }

  /// Spaces the due times of the packets evenly from `first` to `last`.
  void set_due_times(TimePoint first, TimePoint last) {
    first_due_time = first;
    due_interval = first == last ? 0
                                 : ((last - first).count() << kIntervalFractionBits) /
                                       (packets.packet_count - 1);
  }

  /// From the high bits: the use count of this object (32), its index (25) and zeros (7).
  std::uint64_t first_packet_id = 0;
  /// One bit for each packet without a verdict.
  std::uint64_t pending_mask = 0;
  TimePoint first_due_time;
  /// Nanoseconds, in fixed point.
  std::int64_t due_interval = 0;
  TimePoint send_time;
  Workload* workload = nullptr;
  std::uint16_t ingress_index = 0;
  bool is_ipv6 = false;
  PacketBatch packets;
};

/// Owns a worker's batches and finds them by packet id. The last one released is reused first, so
/// the working set stays in the cache however long a single verdict takes. Not thread-safe.
class PendingBatches {
 public:
  /// Returns false if about 450 MB of batches are in use.
  bool has_capacity() const { return !free_batches_.empty() || batches_.size() < kMaxBatchCount; }

  /// The result stays valid for the lifetime of this object.
  PendingBatch& acquire_batch() {
    if (free_batches_.empty()) {
      batches_.push_back(std::make_unique<PendingBatch>());
      batches_.back()->first_packet_id = (batches_.size() - 1) * kIdStride;
      return *batches_.back();
    }
    PendingBatch& batch = *free_batches_.back();
    free_batches_.pop_back();
    if (has_backlog() && free_batches_.size() >= kPrefetchDistance) [[unlikely]] {
      prefetch_object(free_batches_[free_batches_.size() - kPrefetchDistance]);
    }
    batch.first_packet_id += std::uint64_t{1} << 32U;
    return batch;
  }

  void release_batch(PendingBatch& batch) {
    if (has_backlog()) [[unlikely]] {
      prefetch_object(&batch);
    }
    free_batches_.push_back(&batch);
  }

  void prefetch_batch(std::uint64_t packet_id) const {
    if (get_batch_index(packet_id) < batches_.size()) {
      prefetch_line(batches_[get_batch_index(packet_id)].get());
    }
  }

  /// Returns nullptr unless `packet_id` awaits its verdict.
  PendingBatch* find_batch(std::uint64_t packet_id) const {
    const std::size_t index = get_batch_index(packet_id);
    if (index >= batches_.size()) [[unlikely]] {
      return nullptr;
    }
    PendingBatch* batch = batches_[index].get();
    const std::uint64_t offset = packet_id - batch->first_packet_id;
    return offset < PacketBatch::kCapacity && (batch->pending_mask >> offset & 1U) != 0 ? batch
                                                                                        : nullptr;
  }

  /// Includes the released batches, whose `pending_mask` is 0.
  const std::vector<std::unique_ptr<PendingBatch>>& get_batches() const { return batches_; }

 private:
  static constexpr std::size_t kMaxBatchCount = std::size_t{1} << 20U;
  /// The ids of two batches are never consecutive, so no ResultGroup spans both.
  static constexpr std::uint32_t kIdStride = 2 * PacketBatch::kCapacity;

  static constexpr std::size_t kPrefetchDistance = 4;

  /// Returns whether free batches have probably left the cache. While one service card is late,
  /// nearly every batch waits for it.
  bool has_backlog() const {
    constexpr std::size_t kMaxCachedBatchCount = 1024;
    return batches_.size() - free_batches_.size() > kMaxCachedBatchCount;
  }

  static std::size_t get_batch_index(std::uint64_t packet_id) {
    return static_cast<std::uint32_t>(packet_id) / kIdStride;
  }

  std::vector<std::unique_ptr<PendingBatch>> batches_;
  std::vector<PendingBatch*> free_batches_;
};

}  // namespace flowring::generator

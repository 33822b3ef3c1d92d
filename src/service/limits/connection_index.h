#pragma once

#include <array>
#include <deque>
#include <memory_resource>
#include <vector>

#include "base/prefetch.h"
#include "packet/flow_id.h"
#include "service/limits/active_limits.h"

namespace flowring {

/// The bits of a FlowId that locate its slot. The others are 0, or the caller's.
using FlowReference = std::uint64_t;
inline constexpr FlowReference kFlowReferenceMask = ~FlowReference{0xFFFF};

inline FlowReference to_flow_reference(const FlowId& id) {
  return id.words[0] & kFlowReferenceMask;
}

/// A multimap from subscribers to flows, with false positives and duplicates, as an append-only
/// log. Nothing is erased when a connection ends: the caller appends all live connections again,
/// and then drops the older entries. Not thread-safe.
///
/// Entries reach their shards in batches, so one costs no cache miss but that of its counter.
class ConnectionIndex {
 public:
  /// `memory` is for the counters, and should have huge pages.
  explicit ConnectionIndex(std::pmr::memory_resource& memory) : counters_(&memory) {}

  /// Allocates at least `count` counters, which is a power of two. 0 frees the index.
  void reserve_counters(std::size_t count);

  void prefetch_counter(SubscriberId id) const { prefetch_line(&counters_[to_counter_index(id)]); }

  /// Returns the entries of `id` and of those that share its counter, modulo 2^16.
  std::uint32_t get_count(SubscriberId id) const { return counters_[to_counter_index(id)]; }

  void append_entry(SubscriberId id, FlowReference reference) {
    if (batch_size_ == kBatchSize) [[unlikely]] {
      flush_batch();
    }
    batch_entries_[batch_size_] = reference | (id & kTagMask);
    batch_shard_indexes_[batch_size_++] = static_cast<std::uint16_t>(to_shard_index(id));
    ++entry_count_;
    ++counters_[to_counter_index(id)];
  }

  /// Appends to `output`.
  void find_references(SubscriberId id, std::vector<FlowReference>& output);

  /// Starts a segment, and drops all but the last `kept_count` of the earlier ones.
  void start_segment(std::size_t kept_count);

  std::size_t get_entry_count() const { return entry_count_; }

 private:
  static constexpr unsigned kShardBitCount = 8;
  static constexpr std::size_t kShardCount = 1U << kShardBitCount;
  static constexpr std::uint64_t kTagMask = ~kFlowReferenceMask;
  static constexpr std::size_t kBatchSize = 16 * kShardCount;

  void flush_batch();
  static std::size_t to_shard_index(SubscriberId id) { return id >> (64 - kShardBitCount); }
  std::size_t to_counter_index(SubscriberId id) const {
    return to_counter_index(to_shard_index(id), id);
  }
  /// `tag` is a SubscriberId or an entry. The counters of a shard are adjacent.
  std::size_t to_counter_index(std::size_t shard_index, std::uint64_t tag) const {
    return shard_index * (shard_counter_mask_ + 1) + (tag & shard_counter_mask_);
  }

  /// Each entry is a FlowReference with the low bits of its SubscriberId.
  std::vector<std::deque<std::uint64_t>> shards_;
  std::vector<std::uint64_t> batch_entries_;
  std::vector<std::uint16_t> batch_shard_indexes_;
  std::size_t batch_size_ = 0;
  std::pmr::vector<std::uint16_t> counters_;
  std::size_t shard_counter_mask_ = 0;
  /// For each finished segment, the size that each shard had at its end.
  std::deque<std::array<std::size_t, kShardCount>> segment_ends_;
  std::size_t entry_count_ = 0;
};

}  // namespace flowring

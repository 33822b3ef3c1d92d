#include "service/limits/connection_index.h"

#include <algorithm>

namespace flowring {

void ConnectionIndex::reserve_counters(std::size_t count) {
  if (count == 0) {
    *this = ConnectionIndex(*counters_.get_allocator().resource());
    return;
  }
  count = std::clamp<std::size_t>(count, kShardCount, kShardCount * (kTagMask + 1));
  if (count <= counters_.size()) {
    return;
  }
  shards_.resize(kShardCount);
  batch_entries_.resize(kBatchSize);
  batch_shard_indexes_.resize(kBatchSize);
  flush_batch();
  counters_.assign(count, 0);
  shard_counter_mask_ = count / kShardCount - 1;
  for (std::size_t index = 0; index < kShardCount; ++index) {
    for (const std::uint64_t entry : shards_[index]) {
      ++counters_[to_counter_index(index, entry)];
    }
  }
}

void ConnectionIndex::flush_batch() {
  for (std::size_t index = 0; index < batch_size_; ++index) {
    shards_[batch_shard_indexes_[index]].push_back(batch_entries_[index]);
  }
  batch_size_ = 0;
}

void ConnectionIndex::find_references(SubscriberId id, std::vector<FlowReference>& output) {
  flush_batch();
  for (const std::uint64_t entry : shards_[to_shard_index(id)]) {
    if (((entry ^ id) & kTagMask) == 0) [[unlikely]] {
      output.push_back(entry & kFlowReferenceMask);
    }
  }
}

void ConnectionIndex::start_segment(std::size_t kept_count) {
  flush_batch();
  std::ranges::transform(shards_, segment_ends_.emplace_back().begin(),
                         [](const auto& shard) { return shard.size(); });
  for (; segment_ends_.size() > kept_count; segment_ends_.pop_front()) {
    for (std::size_t index = 0; index < kShardCount; ++index) {
      std::deque<std::uint64_t>& shard = shards_[index];
      const std::size_t count = segment_ends_.front()[index];
      const auto end = shard.begin() + static_cast<std::ptrdiff_t>(count);
      std::for_each(shard.begin(), end,
                    [&](std::uint64_t entry) { --counters_[to_counter_index(index, entry)]; });
      shard.erase(shard.begin(), end);
      entry_count_ -= count;
      for (auto& ends : segment_ends_) {
        ends[index] -= count;
      }
    }
  }
}

}  // namespace flowring

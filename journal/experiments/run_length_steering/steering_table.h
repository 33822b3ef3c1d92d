#pragma once

#include <immintrin.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "base/partition.h"

namespace flowring {

/// Maps each partition to a link. Not thread-safe.
///
/// The plain array has 128 KiB, which the packets evict from the cache between two uses of a line.
/// So lookups use a run-length encoded copy while that is current.
class SteeringTable {
 public:
  using LinkIndex = std::uint16_t;
  /// The partition is held, or has no owner yet.
  static constexpr LinkIndex kNoLink = 0xFFFF;

  std::uint32_t get_partition_count() const { return static_cast<std::uint32_t>(links_.size()); }
  void set_partition_count(std::uint32_t partition_count);

  LinkIndex get_link(PartitionId partition) const {
    if (!is_encoded_) [[unlikely]] {
      return links_[partition];
    }
    return run_links_[first_run_indexes_[partition / 64] +
                      _mm_popcnt_u64(_bzhi_u64(run_end_masks_[partition / 64], partition % 64))];
  }

  /// Returns the previous link.
  LinkIndex set_link(PartitionId partition, LinkIndex link_index) {
    is_encoded_ = is_encoded_ && links_[partition] == link_index;
    return std::exchange(links_[partition], link_index);
  }

  /// Updates the encoded copy if the table has changed, which reads the whole array.
  void encode_runs();

 private:
  std::vector<LinkIndex> links_{kNoLink};
  bool is_encoded_ = false;
  /// For each 64 partitions: those that end a run, and the run of the first.
  std::vector<std::uint64_t> run_end_masks_;
  std::vector<std::uint16_t> first_run_indexes_;
  std::vector<LinkIndex> run_links_;
};

}  // namespace flowring

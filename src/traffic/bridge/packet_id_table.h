#pragma once

#include <bit>

#include "flowring/packet_result.h"
#include "traffic/bridge/pending_frames.h"

namespace flowring::bridge {

/// Gives the frames of a batch consecutive packet ids, with which a Client copies their descriptors
/// at once and returns their verdicts in groups. Not thread-safe.
class PacketIdTable {
 public:
  /// Returns the first packet id of the next add_batch().
  std::uint64_t get_next_packet_id() const {
    return (free_indexes_.empty() ? batches_.size() : free_indexes_.back()) * kIdStride;
  }

  /// Takes 1 to kBurstSize frames.
  void add_batch(std::span<const PendingFrames::FrameId> frame_ids) {
    if (free_indexes_.empty()) {
      free_indexes_.push_back(batches_.size());
      batches_.emplace_back();
    }
    Batch& batch = batches_[free_indexes_.back()];
    free_indexes_.pop_back();
    batch.pending_count = frame_ids.size();
    std::copy(frame_ids.begin(), frame_ids.end(), batch.frame_ids.begin());
  }

  /// Requires that the packet has not been removed.
  PendingFrames::FrameId get_frame_id(std::uint64_t packet_id) const {
    return batches_[packet_id / kIdStride].frame_ids[packet_id % kIdStride];
  }

  /// Calls `handle_frame` with the FrameId of each packet of `group`, and forgets the packets.
  template <typename Callback>
  void remove_packets(const ResultGroup& group, const Callback& handle_frame) {
    Batch& batch = batches_[group.first_packet_id / kIdStride];
    for (std::uint64_t mask = group.packet_mask << group.first_packet_id % kIdStride; mask != 0;
         mask &= mask - 1) {
      handle_frame(batch.frame_ids[std::countr_zero(mask)]);
    }
    batch.pending_count -= std::popcount(group.packet_mask);
    if (batch.pending_count == 0) {
      free_indexes_.push_back(group.first_packet_id / kIdStride);
    }
  }

 private:
  /// The ids of two batches are never consecutive, so no ResultGroup spans both.
  static constexpr std::uint64_t kIdStride = 2 * kBurstSize;
  static_assert(kBurstSize <= 64);

  struct Batch {
    std::size_t pending_count;
    std::array<PendingFrames::FrameId, kBurstSize> frame_ids;
  };

  std::vector<Batch> batches_;
  std::vector<std::size_t> free_indexes_;
};

}  // namespace flowring::bridge

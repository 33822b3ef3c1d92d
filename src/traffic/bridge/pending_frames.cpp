#include "traffic/bridge/pending_frames.h"

#include <bit>
#include <utility>

namespace flowring::bridge {

PendingFrames::PendingFrames(std::size_t buffer_bytes)
    : free_bytes_(buffer_bytes), free_fragment_bytes_(buffer_bytes / 4) {
  rebuild_index();
}

void PendingFrames::join_flow(FrameId id, DirectionHash hash) {
  if (!nodes_[id].is_discarded) {
    unlink_fragment(nodes_[id]);
    nodes_[id].hash = hash;
    append_to_flow(id);
  }
}

void PendingFrames::link_fragment(FrameId id) {
  const FrameId older_id = std::exchange(newest_fragment_id_, id);
  nodes_[id].next_id = older_id;
  (older_id == kNoFrame ? oldest_fragment_id_ : nodes_[older_id].successor_id) = id;
  free_fragment_bytes_ -= nodes_[id].frame.memory_size;
}

void PendingFrames::unlink_fragment(Node& node) {
  const FrameId older_id = std::exchange(node.next_id, kNoFrame);
  const FrameId newer_id = std::exchange(node.successor_id, kNoFrame);
  (older_id == kNoFrame ? oldest_fragment_id_ : nodes_[older_id].successor_id) = newer_id;
  (newer_id == kNoFrame ? newest_fragment_id_ : nodes_[newer_id].next_id) = older_id;
  free_fragment_bytes_ += node.frame.memory_size;
}

void PendingFrames::add_free_node() {
  first_free_id_ = static_cast<FrameId>(nodes_.size());
  nodes_.emplace_back();
}

void PendingFrames::rebuild_index() {
  const std::size_t bucket_count = std::max(kMinBucketCount, std::bit_ceil(4 * count_));
  bucket_shift_ = 64 - std::countr_zero(bucket_count);
  for (FrameId id : std::exchange(buckets_, std::vector(bucket_count, kNoFrame))) {
    while (id != kNoFrame) {
      find_last_frame(nodes_[id].hash) = id;
      id = std::exchange(nodes_[id].next_id, kNoFrame);
    }
  }
}

}  // namespace flowring::bridge

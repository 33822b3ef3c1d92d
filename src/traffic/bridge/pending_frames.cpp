#include "traffic/bridge/pending_frames.h"

#include <bit>
#include <utility>

namespace flowring::bridge {

PendingFrames::PendingFrames(std::size_t buffer_bytes)
    : free_bytes_(buffer_bytes), free_fragment_bytes_(buffer_bytes / 4) {
  rebuild_index();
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

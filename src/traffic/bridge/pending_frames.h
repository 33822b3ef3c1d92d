#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "traffic/bridge/backend.h"

namespace flowring::bridge {

struct PendingFrame {
  FrameBuffer* buffer;
  std::uint32_t memory_size;
  /// Among the queues of the thread.
  std::uint32_t queue_index;
};

/// The frames that await a verdict. Verdicts arrive in any order, but the accepted frames of one
/// flow leave in their order of arrival. No flow waits for another. Not thread-safe.
class PendingFrames {
 public:
  using FrameId = std::uint32_t;
  /// Of one direction of a connection. Its high bits are uniform.
  using DirectionHash = std::uint64_t;

  static constexpr FrameId kNoFrame = UINT32_MAX;
  /// For a fragment of an incomplete datagram. It can wait long for the others, so it is not
  /// ordered, and such frames may use only a quarter of the buffer.
  static constexpr DirectionHash kNoFlow = 0;

  explicit PendingFrames(std::size_t buffer_bytes);

  std::size_t get_count() const { return count_; }

  /// Releases the oldest frames of kNoFlow until `frame` fits. Orphans are the ones that wait
  /// longest, so they cannot keep other frames out.
  template <typename Callback>
  void evict_fragments(const PendingFrame& frame, DirectionHash hash,
                       const Callback& release_frame) {
    while (!has_room(frame, hash) && oldest_fragment_id_ != kNoFrame) [[unlikely]] {
        discard_frame(nodes_[oldest_fragment_id_], Outcome::kBufferFull, release_frame);
      }
  }

  /// Returns kNoFrame if the buffer is full.
  FrameId add_frame(PendingFrame frame, DirectionHash hash) {
    if (!has_room(frame, hash)) [[unlikely]] {
      return kNoFrame;
    }
    if (first_free_id_ == kNoFrame) [[unlikely]] {
      add_free_node();
    }
    const FrameId id = first_free_id_;
    Node& node = nodes_[id];
    first_free_id_ = node.next_id;
    node = {frame, hash};
    ++count_;
    free_bytes_ -= frame.memory_size;
    if (hash == kNoFlow) [[unlikely]] {
      link_fragment(id);
    } else {
      append_to_flow(id);
    }
    return id;
  }

  /// Returns null if the frame `id`, which has no outcome, has been evicted.
  const PendingFrame* find_frame(FrameId id) const {
    return nodes_[id].is_discarded ? nullptr : &nodes_[id].frame;
  }

  /// Moves the frame `id`, which was added with kNoFlow and has no outcome, to the end of a flow.
  void join_flow(FrameId id, DirectionHash hash);

  /// Call once for each frame, also for an evicted one. Calls `release_frame` with each
  /// PendingFrame that may now leave, and its outcome.
  template <typename Callback>
  void set_outcome(FrameId id, Outcome outcome, const Callback& release_frame) {
    Node* node = &nodes_[id];
    node->has_outcome = true;
    if (outcome != Outcome::kForwarded && !node->is_discarded) {
      discard_frame(*node, outcome, release_frame);
    }
    if (node->has_predecessor) {
      return;
    }
    if (node->hash == kNoFlow && !node->is_discarded) [[unlikely]] {
      unlink_fragment(*node);
    }
    do {
      const FrameId successor_id = node->successor_id;
      if (successor_id == kNoFrame && node->hash != kNoFlow) {
        find_last_frame(node->hash) = node->next_id;
      }
      node->next_id = first_free_id_;
      first_free_id_ = id;
      --count_;
      free_bytes_ += node->frame.memory_size;
      if (!node->is_discarded) {
        release_frame(node->frame, Outcome::kForwarded);
      }
      if (successor_id == kNoFrame) {
        return;
      }
      id = successor_id;
      node = &nodes_[id];
      node->has_predecessor = false;
    } while (node->has_outcome);
  }

  /// Call between bursts. Keeps the chains short during a backlog, and the index small after it.
  void adjust_index_size() {
    if (count_ > buckets_.size() ||
        (buckets_.size() > kMinBucketCount && count_ < buckets_.size() / 256)) [[unlikely]] {
      rebuild_index();
    }
  }

 private:
  static constexpr std::size_t kMinBucketCount = 16384;

  struct Node {
    PendingFrame frame;
    DirectionHash hash;
    /// In its bucket, which lists the last frame of each flow, or in the free list. With kNoFlow,
    /// the next older such frame.
    FrameId next_id = kNoFrame;
    /// In its flow. With kNoFlow, the next newer such frame.
    FrameId successor_id = kNoFrame;
    bool has_predecessor = false;
    bool has_outcome = false;
    /// The frame has been released, and only this node counts towards the buffer.
    bool is_discarded = false;
  };

  bool has_room(const PendingFrame& frame, DirectionHash hash) const {
    return frame.memory_size <= free_bytes_ &&
           (hash != kNoFlow || frame.memory_size <= free_fragment_bytes_);
  }

  template <typename Callback>
  void discard_frame(Node& node, Outcome outcome, const Callback& release_frame) {
    if (node.hash == kNoFlow) {
      unlink_fragment(node);
    }
    release_frame(node.frame, outcome);
    const auto node_size = std::min<std::uint32_t>(node.frame.memory_size, sizeof node);
    free_bytes_ += std::exchange(node.frame.memory_size, node_size) - node_size;
    node.is_discarded = true;
  }

  void append_to_flow(FrameId id) {
    Node& node = nodes_[id];
    FrameId& last_id = find_last_frame(node.hash);
    if (last_id != kNoFrame) {
      nodes_[last_id].successor_id = id;
      node.next_id = nodes_[last_id].next_id;
      node.has_predecessor = true;
    }
    last_id = id;
  }

  /// These maintain the list of the undiscarded frames of kNoFlow, and `free_fragment_bytes_`.
  void link_fragment(FrameId id);
  void unlink_fragment(Node& node);

  /// Returns the link to the last frame of a flow, or else the end of its bucket.
  FrameId& find_last_frame(DirectionHash hash) {
    FrameId* link = &buckets_[hash >> bucket_shift_];
    while (*link != kNoFrame && nodes_[*link].hash != hash) {
      link = &nodes_[*link].next_id;
    }
    return *link;
  }

  void add_free_node();
  void rebuild_index();

  std::size_t free_bytes_;
  std::size_t free_fragment_bytes_;
  std::size_t count_ = 0;
  std::vector<Node> nodes_;
  std::vector<FrameId> buckets_;
  std::size_t bucket_shift_ = 0;
  FrameId first_free_id_ = kNoFrame;
  FrameId oldest_fragment_id_ = kNoFrame;
  FrameId newest_fragment_id_ = kNoFrame;
};

}  // namespace flowring::bridge

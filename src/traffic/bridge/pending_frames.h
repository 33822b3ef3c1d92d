#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "traffic/bridge/backend.h"

namespace flowring::bridge {

struct PendingFrame {
  FrameBuffer* buffer;
  std::uint32_t memory_size;
  /// Among the queues of the thread.
  std::uint16_t queue_index;
};

/// The frames that await a verdict. Verdicts arrive in any order, but the frames of one flow leave
/// in their order of arrival. No flow waits for another. Not thread-safe.
class PendingFrames {
 public:
  using FrameId = std::uint32_t;
  /// Empty for a later fragment. It has no ports and can wait long for its first fragment, so it is
  /// not ordered, and such frames may use only a quarter of the buffer.
  using FlowId = std::optional<std::uint64_t>;

  explicit PendingFrames(std::size_t buffer_bytes) : buffer_bytes_(buffer_bytes) {}

  std::size_t get_count() const { return nodes_.size() - free_ids_.size(); }

  /// Returns nothing if the buffer has no room.
  std::optional<FrameId> add_frame(const PendingFrame& frame, FlowId flow_id) {
    if (used_bytes_ + frame.memory_size > buffer_bytes_ ||
        (!flow_id && fragment_bytes_ + frame.memory_size > buffer_bytes_ / 4)) {
      return std::nullopt;
    }
    used_bytes_ += frame.memory_size;
    fragment_bytes_ += flow_id ? 0 : frame.memory_size;

    if (free_ids_.empty()) {
      free_ids_.push_back(static_cast<FrameId>(nodes_.size()));
      nodes_.emplace_back();
    }
    const FrameId id = free_ids_.back();
    free_ids_.pop_back();
    nodes_[id] = {frame, flow_id};
    if (flow_id) {
      const auto [last, is_first] = last_frame_ids_.try_emplace(*flow_id, id);
      if (!is_first) {
        nodes_[std::exchange(last->second, id)].successor = id;
        nodes_[id].has_predecessor = true;
      }
    }
    return id;
  }

  /// Call once for each frame. Calls `release_frame` with each PendingFrame that may now leave, and
  /// its outcome.
  template <typename Callback>
  void set_outcome(FrameId id, Outcome outcome, const Callback& release_frame) {
    nodes_[id].outcome = outcome;
    while (!nodes_[id].has_predecessor && nodes_[id].outcome.has_value()) {
      const Node& node = nodes_[id];
      free_ids_.push_back(id);
      used_bytes_ -= node.frame.memory_size;
      fragment_bytes_ -= node.flow_id ? 0 : node.frame.memory_size;
      release_frame(node.frame, *node.outcome);
      if (!node.successor) {
        if (node.flow_id) {
          last_frame_ids_.erase(*node.flow_id);
        }
        return;
      }
      id = *node.successor;
      nodes_[id].has_predecessor = false;
    }
  }

 private:
  struct Node {
    PendingFrame frame;
    FlowId flow_id;
    std::optional<FrameId> successor{};
    bool has_predecessor = false;
    std::optional<Outcome> outcome{};
  };

  std::size_t buffer_bytes_;
  std::size_t used_bytes_ = 0;
  std::size_t fragment_bytes_ = 0;
  std::vector<Node> nodes_;
  std::vector<FrameId> free_ids_;
  boost::unordered_flat_map<std::uint64_t, FrameId> last_frame_ids_;
};

}  // namespace flowring::bridge

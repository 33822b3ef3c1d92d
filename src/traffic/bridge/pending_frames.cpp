#include "traffic/bridge/pending_frames.h"

#include <utility>

namespace flowring::bridge {
namespace {

/// Includes the node, the map entry and the allocator's overhead.
std::size_t get_memory_size(const Frame& frame) { return frame.bytes.size() + 128; }

}  // namespace

std::optional<PendingFrames::FrameId> PendingFrames::add_frame(Frame frame, FlowId flow_id) {
  const std::size_t size = get_memory_size(frame);
  if (used_bytes_ + size > buffer_bytes_ ||
      (!flow_id && fragment_bytes_ + size > buffer_bytes_ / 4)) {
    return std::nullopt;
  }
  used_bytes_ += size;
  fragment_bytes_ += flow_id ? 0 : size;

  if (free_ids_.empty()) {
    free_ids_.push_back(static_cast<FrameId>(nodes_.size()));
    nodes_.emplace_back();
  }
  const FrameId id = free_ids_.back();
  free_ids_.pop_back();
  nodes_[id] = {std::move(frame), flow_id};
  if (flow_id) {
    const auto [last, is_first] = last_frame_ids_.try_emplace(*flow_id, id);
    if (!is_first) {
      nodes_[std::exchange(last->second, id)].successor = id;
      nodes_[id].has_predecessor = true;
    }
  }
  return id;
}

void PendingFrames::set_verdict(FrameId id, bool is_accepted, std::vector<Frame>& output) {
  nodes_[id].is_accepted = is_accepted;
  while (!nodes_[id].has_predecessor && nodes_[id].is_accepted.has_value()) {
    Node node = std::move(nodes_[id]);
    free_ids_.push_back(id);
    used_bytes_ -= get_memory_size(node.frame);
    fragment_bytes_ -= node.flow_id ? 0 : get_memory_size(node.frame);
    if (*node.is_accepted) {
      output.push_back(std::move(node.frame));
    }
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

}  // namespace flowring::bridge

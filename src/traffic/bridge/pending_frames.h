#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "traffic/bridge/frame.h"

namespace flowring::bridge {

/// The frames that await a verdict. Verdicts arrive in any order, but the frames of one flow leave
/// in their order of arrival. No flow waits for another. Not thread-safe.
class PendingFrames {
 public:
  using FrameId = std::uint32_t;
  /// Empty for a later fragment. It has no ports and can wait long for its first fragment, so it is
  /// not ordered, and such frames may use only a quarter of the buffer.
  using FlowId = std::optional<std::uint64_t>;

  explicit PendingFrames(std::size_t buffer_bytes) : buffer_bytes_(buffer_bytes) {}

  /// Returns nothing if the buffer has no room.
  std::optional<FrameId> add_frame(Frame frame, FlowId flow_id);

  /// Call once for each frame. Appends the accepted frames that may now leave to `output`.
  void set_verdict(FrameId id, bool is_accepted, std::vector<Frame>& output);

 private:
  struct Node {
    Frame frame;
    FlowId flow_id;
    std::optional<FrameId> successor{};
    bool has_predecessor = false;
    std::optional<bool> is_accepted{};
  };

  std::size_t buffer_bytes_;
  std::size_t used_bytes_ = 0;
  std::size_t fragment_bytes_ = 0;
  std::vector<Node> nodes_;
  std::vector<FrameId> free_ids_;
  boost::unordered_flat_map<std::uint64_t, FrameId> last_frame_ids_;
};

}  // namespace flowring::bridge

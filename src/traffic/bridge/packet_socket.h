#pragma once

#include <chrono>
#include <memory>
#include <span>

#include "traffic/bridge/frame.h"
#include "traffic/bridge/frame_counts.h"
#include "traffic/bridge/network_device.h"
#include "transport/file_descriptor.h"

// AF_PACKET sockets that carry offload information, so that a combined frame is never segmented and
// a checksum is never computed here. Not thread-safe. Constructors throw std::system_error.

namespace flowring::bridge {

/// Receives the frames that arrive on a device, which it keeps in promiscuous mode.
class FrameReceiver {
 public:
  explicit FrameReceiver(const NetworkDevice& device);
  ~FrameReceiver();

  /// Divides the device's frames among the members of a group, by flow hash. Creates the group if
  /// `group_id` is empty. Returns its id.
  std::uint16_t join_fanout_group(std::optional<std::uint16_t> group_id);

  /// Frames are discarded until this call, so none is duplicated while a group is being formed.
  void start_receiving();

  /// Appends a bounded number of frames without blocking, and counts those that it discards.
  void receive_frames(std::vector<Frame>& frames, FrameCounts& counts);

  void wait_until_readable(std::chrono::milliseconds timeout) const;

  /// Returns the frames that the kernel discarded since the previous call.
  std::uint64_t take_overflow_count();

 private:
  struct Buffers;

  FileDescriptor socket_;
  std::unique_ptr<Buffers> buffers_;
};

class FrameSender {
 public:
  explicit FrameSender(const NetworkDevice& device);

  /// Transmits in order without blocking. Counts each frame as forwarded or as a transmit error.
  void send_frames(std::span<Frame> frames, FrameCounts& counts);

 private:
  FileDescriptor socket_;
};

}  // namespace flowring::bridge

#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "traffic/bridge/network_device.h"
#include "traffic/bridge/socket_frame.h"
#include "traffic/bridge/socket_programs.h"
#include "transport/file_descriptor.h"

// The packet sockets of one queue. Functions throw std::system_error.

namespace flowring::bridge {

/// Each frame that is sent to the result starts with an OffloadHeader.
FileDescriptor open_output_socket(const NetworkDevice& device);

/// Keeps its device in promiscuous mode.
///
/// The kernel discards a combined SCTP frame at a socket with offload headers, which cannot
/// describe it. A socket for FrameSelection::kSctp therefore has none, and splits those frames
/// itself.
class InputSocket {
 public:
  using FrameHandler = std::function<void(SocketFrame frame, bool is_checksum_verified)>;

  /// `mtu` is that of split_sctp_frame().
  InputSocket(const NetworkDevice& device, FrameSelection selection, std::size_t mtu);
  InputSocket(InputSocket&&) noexcept;
  ~InputSocket();

  int get_descriptor() const { return socket_.get(); }

  /// Divides the device's frames among the members of a group, by source address. Creates the group
  /// and sets `group_id` if that is empty.
  void join_fanout_group(std::optional<std::uint16_t>& group_id);
  /// Frames are discarded until this call, so none is duplicated while a group is being formed.
  void start_receiving();

  /// Does not block. Reads up to kBurstSize frames, and counts those that it discards.
  void read_frames(FrameCounts& counts, const FrameHandler& handle_frame);
  /// Returns the frames that the kernel discarded since the previous call. Thread-safe.
  std::uint64_t take_overflow_count();

 private:
  struct Buffers;

  bool has_offload_headers() const { return selection_ != FrameSelection::kSctp; }
  void reset_message(std::size_t index);

  FrameSelection selection_;
  std::size_t mtu_;
  FileDescriptor socket_;
  std::unique_ptr<Buffers> buffers_;
};

}  // namespace flowring::bridge

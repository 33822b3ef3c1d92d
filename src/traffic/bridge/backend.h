#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/fifo.h"
#include "packet/reply_frame.h"
#include "traffic/bridge/frame_counts.h"

// A back end only moves frames. Classification, ordering and failure handling are the Forwarder's.

namespace flowring::bridge {

/// The most frames that a queue receives in one call.
inline constexpr std::size_t kBurstSize = 64;

/// How long a frame can go unnoticed by a thread that shares its core and cannot block on a queue.
inline constexpr std::chrono::microseconds kQueuePollInterval(50);

/// A back end's storage for one frame. Only the queue that received it can interpret it.
struct FrameBuffer {};

/// An Ethernet frame, or several segments of one flow that offloading has combined.
struct Frame {
  FrameBuffer* buffer;
  ByteSpan bytes;
  /// What `buffer` counts towards `BridgeOptions::buffer_bytes`.
  std::uint32_t memory_size;
  /// The device has verified the transport checksum, or a device has yet to compute it.
  bool is_checksum_verified;
};

/// A receive queue of one device and a transmit queue of the other. One thread uses it, and passes
/// each received buffer to either transmit_frames() or free_frame().
class FrameQueue {
 public:
  virtual ~FrameQueue() = default;

  /// Does not block. Returns the number of frames written, and counts those that it discards.
  virtual std::size_t receive_frames(std::span<Frame, kBurstSize> frames, FrameCounts& counts) = 0;
  /// Does not block. Removes and counts a prefix of `buffers`; the rest wait for the next call.
  virtual void transmit_frames(Fifo<FrameBuffer*>& buffers, FrameCounts& counts) = 0;
  /// A queue may also keep frames that it has removed, until retry_frames() transmits or discards
  /// them. That does not block, and returns true if a frame has left.
  virtual bool has_backlog() const { return false; }
  virtual bool retry_frames(FrameCounts& /*counts*/) { return false; }
  virtual void free_frame(FrameBuffer* buffer) = 0;
  /// Returns the frame in a buffer that is not yet transmitted or freed.
  virtual Frame get_frame(FrameBuffer* buffer) const = 0;
  /// Transmits up to kBurstSize frames on the receiving device. Does not block, and discards those
  /// that the device does not take.
  virtual void transmit_replies(std::span<const ReplyFrame> replies) = 0;
  /// Returns when any queue of this thread may have a frame, at the latest after `timeout`.
  virtual void wait_for_frames(std::chrono::milliseconds timeout) = 0;
};

struct QueueAssignment {
  std::size_t thread_index;
  /// The receiving device: 0 or 1.
  std::size_t device_index;
  FrameQueue* queue;
};

/// The state of a device's physical link. Methods throw std::runtime_error.
class DeviceLink {
 public:
  virtual ~DeviceLink() = default;

  virtual const std::string& get_name() const = 0;
  /// Throws if the device no longer exists.
  virtual bool has_carrier() const = 0;
  /// See find_kernel_bypass().
  virtual std::string find_bypass() const { return ""; }
  /// The peer of a disabled link loses its carrier.
  virtual void set_enabled(bool is_enabled) = 0;
};

/// Two open devices. Only prepare_thread() is thread-safe.
class Backend {
 public:
  virtual ~Backend() = default;

  virtual DeviceLink& get_link(std::size_t device_index) = 0;
  /// Thread indexes are consecutive from 0. The back end owns the queues.
  virtual std::vector<QueueAssignment> get_queues() = 0;
  /// Each thread calls this before it uses a queue.
  virtual void prepare_thread() {}
  /// Reads the devices' offloads, and starts the receive queues that had to wait for their link.
  /// Call it periodically.
  virtual void poll_devices() {}

  /// Returns the total of frames that a device discarded because no thread read them in time.
  virtual std::uint64_t read_overflow_count(std::size_t device_index) = 0;
};

}  // namespace flowring::bridge

#pragma once

#include <span>

#include "client/client_core.h"
#include "flowring/client.h"

namespace flowring {

/// Parses raw frames and submits them to a ClientCore. Client documents the methods. Free of I/O;
/// not thread-safe.
class FrameSubmitter {
 public:
  /// `core` must outlive the submitter.
  explicit FrameSubmitter(ClientCore& core) : core_(core) {}

  void set_checksum_mode(ChecksumMode mode) { checksum_mode_ = mode; }
  ChecksumMode get_checksum_mode() const {
    return checksum_mode_ == ChecksumMode::kVerify && core_.is_pickup_enabled()
               ? ChecksumMode::kVerifyAll
               : checksum_mode_;
  }

  bool submit_frame(std::size_t ingress_index, const RawFrame& frame, std::uint64_t packet_id,
                    TimePoint now);
  std::size_t submit_frames(std::size_t ingress_index, std::span<const RawFrame> frames,
                            std::uint64_t first_packet_id, TimePoint now);

 private:
  ParsedPacket parse_frame(const RawFrame& frame);
  /// Takes all `frames`, which are at most kMaxBurstFrameCount.
  void submit_burst(std::size_t ingress_index, std::span<const RawFrame> frames,
                    std::uint64_t first_packet_id, TimePoint now);

  ClientCore& core_;
  ChecksumMode checksum_mode_ = ChecksumMode::kIgnore;
  SegmentEndCache segment_ends_;
};

}  // namespace flowring

#pragma once

#include <vector>

#include "traffic/bridge/socket_frame.h"

namespace flowring::bridge {

/// Splits a combined frame that a packet socket cannot transmit into its segments, and computes
/// their checksums. Those are the frames of a UDP, GRE or IP tunnel, which an OffloadHeader cannot
/// describe, and those of a GRO list or of LRO, which lack the checksum offsets. Returns no segment
/// for any other frame, unless `is_forced`. If such a frame has other tags than one of 802.1Q, each
/// segment is a combined frame of one segment, whose transport checksum the kernel computes.
///
/// Requires that a device has verified the transport checksum, or has yet to compute it.
std::vector<SocketFrame> split_combined_frame(const SocketFrame& frame, bool is_forced = false);

/// Takes an SCTP frame whose sender has left the CRC to the device, and returns its packets, for
/// complete_sctp_checksum(). If it exceeds `mtu`, it has the chunks of several packets behind one
/// header. Their boundaries are lost, so its chunks are bundled again, to fit any path if they can.
std::vector<SocketFrame> split_sctp_frame(const SocketFrame& frame, std::size_t mtu);

/// Computes the CRC of an SCTP packet whose sender has left it to the device. An OffloadHeader
/// cannot name the algorithm, so the output device would write the checksum of RFC 1071.
void complete_sctp_checksum(SocketFrame& frame);

}  // namespace flowring::bridge

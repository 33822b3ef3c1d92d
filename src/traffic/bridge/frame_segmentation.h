#pragma once

#include <vector>

#include "traffic/bridge/socket_frame.h"

namespace flowring::bridge {

/// Splits a combined frame that a packet socket cannot transmit into its segments, and computes
/// their checksums. Those are the frames of a UDP, GRE or IP tunnel, which an OffloadHeader cannot
/// describe, and those of a GRO list or of LRO, which lack the checksum offsets. Returns no segment
/// for any other frame.
///
/// Requires that a device has verified the transport checksum, or has yet to compute it.
std::vector<SocketFrame> split_combined_frame(const SocketFrame& frame);

}  // namespace flowring::bridge

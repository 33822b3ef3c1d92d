#pragma once

#include "traffic/bridge/backend.h"
#include "traffic/bridge/bridge_options.h"

namespace flowring::bridge {

/// Returns the back end that needs no set-up: AF_PACKET sockets that carry offload information, so
/// that a combined frame is never segmented and a checksum is never computed here. Throws if a
/// device is unusable or a socket cannot be opened.
std::unique_ptr<Backend> open_packet_sockets(const BridgeOptions& options);

}  // namespace flowring::bridge

#pragma once

#include "traffic/bridge/network_device.h"

namespace flowring::bridge {

/// Before Linux 6.2, a packet socket discards each frame that combines UDP datagrams. On such a
/// kernel, this keeps `device` from receiving any, or throws std::runtime_error with the remedy.
void prevent_combined_udp_loss(const NetworkDevice& device);

}  // namespace flowring::bridge

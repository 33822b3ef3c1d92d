#pragma once

#include <cstdint>

namespace flowring {

/// The index of a DevicePath in the cluster's list. 0 is the path of a client that names no device.
using DevicePathId = std::uint16_t;

inline constexpr DevicePathId kMaxDevicePathId = 127;

}  // namespace flowring

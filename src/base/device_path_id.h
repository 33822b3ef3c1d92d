#pragma once

#include <cstdint>

namespace flowring {

/// The index of a DevicePath in the cluster's list. 0 is the path of a client that names no device.
using DevicePathId = std::uint16_t;

inline constexpr DevicePathId kMaxDevicePathId = 127;
/// Of a record that was loaded without devices. No packet has this id.
inline constexpr DevicePathId kUnknownDevicePathId = 255;

}  // namespace flowring

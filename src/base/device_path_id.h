#pragma once

#include <cstdint>

namespace flowring {

/// The index of a DevicePath in the cluster's list. 0 is the path of a client that names no device.
using DevicePathId = std::uint16_t;

inline constexpr DevicePathId kMaxDevicePathId = 127;
/// Of a record that was loaded without devices. No packet has this id.
inline constexpr DevicePathId kUnknownDevicePathId = 255;

/// Returns true for a record's kUnknownDevicePathId or make_denied_path_id().
constexpr bool is_unknown_path(DevicePathId id) { return id > kMaxDevicePathId; }

/// Returns the id of a record that was loaded without devices, and whose connection has ended if
/// its path is `id`, because a policy has denied it there. `id` must not be 0.
constexpr DevicePathId make_denied_path_id(DevicePathId id) { return id + kMaxDevicePathId; }

static_assert(make_denied_path_id(kMaxDevicePathId) < kUnknownDevicePathId);

}  // namespace flowring

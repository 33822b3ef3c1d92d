#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace flowring {

/// The limits of Linux.
inline constexpr std::size_t kMaxDeviceNameLength = 15;
inline constexpr std::uint32_t kMaxDeviceGroup = INT32_MAX;
inline constexpr std::uint32_t kNoDeviceGroup = UINT32_MAX;

/// A network device as rules see it. The default equals no name and no group.
struct Device {
  std::string_view get_name() const { return reinterpret_cast<const char*>(name.data()); }

  /// Padded with zero bytes.
  std::array<std::uint8_t, kMaxDeviceNameLength + 1> name{};
  std::uint32_t group = kNoDeviceGroup;

  bool operator==(const Device&) const = default;
};

/// `name` may be empty, and `group` may be kNoDeviceGroup. Throws std::invalid_argument beyond the
/// limits above.
Device make_device(std::string_view name, std::uint32_t group);

/// The devices through which a packet arrives and would leave.
struct DevicePath {
  Device input;
  Device output;

  bool operator==(const DevicePath&) const = default;
};

inline constexpr DevicePath kUnnamedDevicePath{};

}  // namespace flowring

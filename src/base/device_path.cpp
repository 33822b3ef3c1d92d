#include "base/device_path.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

namespace flowring {

Device make_device(std::string_view name, std::uint32_t group) {
  if (name.size() > kMaxDeviceNameLength) {
    throw std::invalid_argument(
        fmt::format("device name '{}' exceeds {} bytes", name, kMaxDeviceNameLength));
  }
  if (name.find('\0') != std::string_view::npos) {
    throw std::invalid_argument("a device name must not contain a null character");
  }
  if (group > kMaxDeviceGroup && group != kNoDeviceGroup) {
    throw std::invalid_argument(fmt::format("device group={} exceeds {}", group, kMaxDeviceGroup));
  }
  Device device{.group = group};
  std::ranges::copy(name, device.name.begin());
  return device;
}

}  // namespace flowring

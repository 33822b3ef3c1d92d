#pragma once

#include <string>

#include "flowring/client.h"

namespace flowring {

/// Owns the arguments of Client::register_device_path().
struct DevicePair {
  bool operator==(const DevicePair&) const = default;

  std::string input_name;
  std::string output_name;
  std::uint32_t input_group = DeviceIdentity::kNoGroup;
  std::uint32_t output_group = DeviceIdentity::kNoGroup;
};

}  // namespace flowring

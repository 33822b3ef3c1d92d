#pragma once

#include <string>

namespace flowring::bridge {

/// Returns how the kernel forwards frames of the device with `device_index` without a verdict, and
/// the command that ends this; or "" if it does not. Covers the upper devices in this network
/// namespace, such as VLANs, so it queries every device. Throws std::runtime_error.
std::string find_kernel_bypass(int device_index);

}  // namespace flowring::bridge

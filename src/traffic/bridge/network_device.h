#pragma once

#include <string>

namespace flowring::bridge {

struct NetworkDevice {
  std::string name;
  int index = 0;
  int mtu = 0;
  /// It has an IPv4 address, or an IPv6 address that is not link-local.
  bool has_ip_address = false;
};

/// Throws std::runtime_error unless `name` is an Ethernet device of this network namespace that is
/// not a port of another device. A kernel bridge would forward its frames without a verdict.
NetworkDevice find_network_device(const std::string& name);

/// Throws std::runtime_error if the device has been deleted or moved to another namespace.
void check_device_exists(const NetworkDevice& device);

}  // namespace flowring::bridge

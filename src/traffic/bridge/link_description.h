#pragma once

#include <optional>
#include <string>

namespace flowring::bridge {

/// What RTM_GETLINK reports of a kernel device. A device index of 0 means none.
struct LinkDescription {
  int index = 0;
  std::string name;
  /// Such as "veth" or "vlan". Empty for a physical device.
  std::string kind;
  bool is_ethernet = false;
  bool has_carrier = false;
  int mtu = 0;
  /// The most segments that the kernel combines in a frame that this device transmits.
  int max_segment_count = 0;
  /// The bridge, bond or similar of which it is a port.
  int master_index = 0;
  /// The lower device, or the peer of a veth device.
  int link_index = 0;
  /// Set if the device with `link_index` is in another network namespace.
  std::optional<int> link_namespace_id;
};

/// Returns nullopt if there is no such device. A `namespace_id` requires CAP_NET_ADMIN. Throws
/// std::runtime_error.
std::optional<LinkDescription> query_link(int index, std::optional<int> namespace_id = {});

}  // namespace flowring::bridge

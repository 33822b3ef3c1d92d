#include "traffic/bridge/kernel_bypass.h"

#include <net/if.h>

#include <fstream>
#include <map>
#include <memory>
#include <vector>

#include <fmt/core.h>

#include "traffic/bridge/link_description.h"
#include "transport/file_descriptor.h"

namespace flowring::bridge {
namespace {

using Links = std::map<int, LinkDescription>;

Links list_links() {
  const std::unique_ptr<struct if_nameindex, decltype(&::if_freenameindex)> list(
      ::if_nameindex(), ::if_freenameindex);
  check_system_call(list ? 0 : -1, "if_nameindex");
  Links links;
  for (const struct if_nameindex* entry = list.get(); entry->if_index != 0; ++entry) {
    if (const auto link = query_link(static_cast<int>(entry->if_index))) {
      links[link->index] = *link;
    }
  }
  return links;
}

/// Returns 0 if the kernel, or the device, lacks the protocol or the parameter.
int read_parameter(std::string_view protocol, std::string_view device, std::string_view name) {
  int value = 0;
  std::ifstream(fmt::format("/proc/sys/net/{}/conf/{}/{}", protocol, device, name)) >> value;
  return value;
}

/// Returns what the kernel does with the frames that `link` itself receives, and the remedy.
std::string describe_forwarding(const LinkDescription& link) {
  const std::string& name = link.name;
  if (link.master_index != 0) {
    return fmt::format("is a port of another device: run 'ip link set {} nomaster'", name);
  }
  // sysctl(8) needs slashes for a name with a dot, as a VLAN's usually is.
  if (read_parameter("ipv4", name, "forwarding") != 0) {
    return fmt::format("has IPv4 forwarding: run 'sysctl net/ipv4/conf/{}/forwarding=0'", name);
  }
  // A device's own `forwarding` only selects the behavior of its neighbor discovery.
  if (read_parameter("ipv6", name, "mtu") != 0 &&
      read_parameter("ipv6", name, "disable_ipv6") == 0 &&
      (read_parameter("ipv6", "all", "forwarding") != 0 ||
       read_parameter("ipv6", name, "force_forwarding") != 0)) {
    return fmt::format("has IPv6 forwarding: run 'sysctl net/ipv6/conf/{}/disable_ipv6=1'", name);
  }
  return "";
}

/// The two ends of a veth pair name each other, but neither receives the other's input.
bool is_upper_device(const LinkDescription& upper, const LinkDescription& lower) {
  return upper.link_index == lower.index && !upper.link_namespace_id &&
         (lower.link_index != upper.index || lower.link_namespace_id);
}

}  // namespace

std::string find_kernel_bypass(int device_index) {
  Links remaining_links = list_links();
  std::vector<LinkDescription> receivers;
  if (const auto device = remaining_links.extract(device_index)) {
    receivers.push_back(device.mapped());
  }
  for (std::size_t index = 0; index < receivers.size(); ++index) {
    const LinkDescription receiver = receivers[index];
    if (const std::string cause = describe_forwarding(receiver); !cause.empty()) {
      return fmt::format(
          "frames of device '{}' bypass the policy, because {} {}", receivers.front().name,
          index == 0 ? "it" : fmt::format("its upper device '{}'", receiver.name), cause);
    }
    for (auto entry = remaining_links.begin(); entry != remaining_links.end();) {
      const auto candidate = entry++;
      if (is_upper_device(candidate->second, receiver)) {
        receivers.push_back(remaining_links.extract(candidate).mapped());
      }
    }
  }
  return "";
}

}  // namespace flowring::bridge

#include "traffic/bridge/network_device.h"

#include <ifaddrs.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>

#include <array>
#include <cstring>
#include <memory>
#include <stdexcept>

#include <fmt/core.h>

#include "transport/file_descriptor.h"

namespace flowring::bridge {
namespace {

struct LinkMessage {
  nlmsghdr header;
  ifinfomsg link;
  std::array<char, 16384> attributes;
};

LinkMessage query_link(int device_index) {
  const FileDescriptor socket(check_system_call(
      ::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE), "socket(AF_NETLINK)"));
  LinkMessage message{};
  message.header = {NLMSG_LENGTH(sizeof(ifinfomsg)), RTM_GETLINK, NLM_F_REQUEST, 0, 0};
  message.link.ifi_index = device_index;
  check_system_call(::send(socket.get(), &message, message.header.nlmsg_len, 0), "RTM_GETLINK");
  check_system_call(::recv(socket.get(), &message, sizeof message, 0), "RTM_GETLINK");
  if (message.header.nlmsg_type != RTM_NEWLINK || message.header.nlmsg_len > sizeof message) {
    throw std::runtime_error(fmt::format("RTM_GETLINK failed for device index {}", device_index));
  }
  return message;
}

/// Returns 0 if the attribute is absent.
int read_integer_attribute(LinkMessage& message, int type) {
  int value = 0;
  auto length = static_cast<int>(IFLA_PAYLOAD(&message.header));
  for (rtattr* attribute = IFLA_RTA(&message.link); RTA_OK(attribute, length);
       attribute = RTA_NEXT(attribute, length)) {
    if (attribute->rta_type == type) {
      std::memcpy(&value, RTA_DATA(attribute), sizeof value);
    }
  }
  return value;
}

bool has_ip_address(const std::string& name) {
  ifaddrs* list = nullptr;
  check_system_call(::getifaddrs(&list), "getifaddrs");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(list, ::freeifaddrs);
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    const sockaddr* address = entry->ifa_addr;
    if (entry->ifa_name == name && address != nullptr &&
        (address->sa_family == AF_INET ||
         (address->sa_family == AF_INET6 &&
          !IN6_IS_ADDR_LINKLOCAL(&reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr)))) {
      return true;
    }
  }
  return false;
}

}  // namespace

NetworkDevice find_network_device(const std::string& name) {
  const auto index = static_cast<int>(::if_nametoindex(name.c_str()));
  if (index == 0) {
    throw std::runtime_error(fmt::format("device '{}' does not exist", name));
  }
  LinkMessage message = query_link(index);
  if (message.link.ifi_type != ARPHRD_ETHER) {
    throw std::runtime_error(fmt::format("device '{}' is not an Ethernet device", name));
  }
  if (read_integer_attribute(message, IFLA_MASTER) != 0) {
    throw std::runtime_error(fmt::format(
        "device '{0}' is a port of another device, through which its frames would bypass the "
        "policy; run 'ip link set {0} nomaster'",
        name));
  }
  return {name, index, read_integer_attribute(message, IFLA_MTU), has_ip_address(name)};
}

void check_device_exists(const NetworkDevice& device) {
  std::array<char, IF_NAMESIZE> name{};
  if (::if_indextoname(device.index, name.data()) == nullptr && errno == ENXIO) {
    throw std::runtime_error(fmt::format("device '{}' no longer exists", device.name));
  }
}

}  // namespace flowring::bridge

#include "traffic/bridge/network_device.h"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstring>
#include <memory>
#include <stdexcept>

#include <fmt/core.h>

#include "transport/file_descriptor.h"

namespace flowring::bridge {
namespace {

/// The kernel's feature masks have 64 bits.
constexpr std::uint32_t kFeatureBlockCount = 2;

struct LinkMessage {
  nlmsghdr header;
  ifinfomsg link;
  std::array<char, 16384> attributes;
};

LinkMessage query_link(const NetworkDevice& device) {
  const FileDescriptor socket(check_system_call(
      ::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE), "socket(AF_NETLINK)"));
  LinkMessage message{};
  message.header = {NLMSG_LENGTH(sizeof(ifinfomsg)), RTM_GETLINK, NLM_F_REQUEST, 0, 0};
  message.link.ifi_index = device.get_index();
  check_system_call(::send(socket.get(), &message, message.header.nlmsg_len, 0), "RTM_GETLINK");
  check_system_call(::recv(socket.get(), &message, sizeof message, 0), "RTM_GETLINK");
  if (message.header.nlmsg_type == NLMSG_ERROR) {
    throw std::runtime_error(fmt::format("device '{}' no longer exists", device.get_name()));
  }
  if (message.header.nlmsg_type != RTM_NEWLINK || message.header.nlmsg_len > sizeof message) {
    throw std::runtime_error(fmt::format("RTM_GETLINK failed for device '{}'", device.get_name()));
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

NetworkDevice::NetworkDevice(const std::string& name)
    : index_(static_cast<int>(::if_nametoindex(name.c_str()))) {
  std::array<char, IF_NAMESIZE> primary_name{};
  if (::if_indextoname(index_, primary_name.data()) == nullptr) {
    throw std::runtime_error(fmt::format("device '{}' does not exist", name));
  }
  name_ = primary_name.data();  // `name` may be an alternative name, which `iifname` ignores.
  LinkMessage message = query_link(*this);
  if (message.link.ifi_type != ARPHRD_ETHER) {
    throw std::runtime_error(fmt::format("device '{}' is not an Ethernet device", name));
  }
  if (read_integer_attribute(message, IFLA_MASTER) != 0) {
    throw std::runtime_error(fmt::format(
        "device '{0}' is a port of another device, through which its frames would bypass the "
        "policy; run 'ip link set {0} nomaster'",
        name));
  }
  mtu_ = read_integer_attribute(message, IFLA_MTU);
  if (has_ip_address(name_)) {
    std::fprintf(stderr,
                 "warning: device '%s' has an IP address; the policy does not apply to packets "
                 "that this host receives or routes\n",
                 name_.c_str());
  }
}

bool NetworkDevice::has_carrier() const {
  constexpr unsigned kLowerUpFlag = 1U << 16U;  // IFF_LOWER_UP, which <net/if.h> lacks.
  return (query_link(*this).link.ifi_flags & kLowerUpFlag) != 0;
}

void NetworkDevice::set_enabled(bool is_enabled) {
  const std::string operation = fmt::format(
      "cannot set device '{}' {}, which requires CAP_NET_ADMIN", name_, is_enabled ? "up" : "down");
  ifreq request{};
  check_system_call(call_ioctl(SIOCGIFFLAGS, request), operation);
  request.ifr_flags = static_cast<short>((request.ifr_flags & ~IFF_UP) | (is_enabled ? IFF_UP : 0));
  check_system_call(call_ioctl(SIOCSIFFLAGS, request), operation);
}

std::size_t NetworkDevice::read_channel_count() const {
  ethtool_channels channels{};
  channels.cmd = ETHTOOL_GCHANNELS;
  call_ethtool(&channels);  // A device with a single queue need not support this command.
  return std::max(1U, channels.rx_count + channels.combined_count);
}

std::uint64_t NetworkDevice::find_features(std::initializer_list<std::string_view> names) const {
  // The kernel's structures end in flexible arrays.
  struct {
    std::uint32_t command = ETHTOOL_GSTRINGS, string_set = ETH_SS_FEATURES, count = 0;
    std::array<std::array<char, ETH_GSTRING_LEN>, 256> names{};
  } strings;
  check_system_call(call_ethtool(&strings),
                    fmt::format("cannot list the features of device '{}'", name_));
  std::uint64_t mask = 0;
  for (std::uint32_t index = 0; index < 32 * kFeatureBlockCount; ++index) {
    if (std::ranges::find(names, strings.names[index].data()) != names.end()) {
      mask |= std::uint64_t{1} << index;
    }
  }
  return mask;
}

std::optional<std::uint64_t> NetworkDevice::read_active_features() const {
  struct {
    std::uint32_t command = ETHTOOL_GFEATURES, size = kFeatureBlockCount;
    std::array<ethtool_get_features_block, kFeatureBlockCount> blocks{};
  } state;
  if (call_ethtool(&state) != 0) {
    return std::nullopt;
  }
  return std::uint64_t{state.blocks[1].active} << 32U | state.blocks[0].active;
}

void NetworkDevice::disable_vlan_stripping() const {
  const std::string operation = fmt::format("cannot turn off VLAN stripping of device '{}'", name_);
  const std::uint64_t mask = find_features({"rx-vlan-hw-parse", "rx-vlan-stag-hw-parse"});
  struct {
    std::uint32_t command = ETHTOOL_SFEATURES, size = kFeatureBlockCount;
    std::array<ethtool_set_features_block, kFeatureBlockCount> blocks{};
  } change;
  change.blocks[0].valid = static_cast<std::uint32_t>(mask);
  change.blocks[1].valid = static_cast<std::uint32_t>(mask >> 32U);
  check_system_call(call_ethtool(&change), operation);
  if ((read_active_features().value_or(mask) & mask) != 0) {
    throw std::runtime_error(operation);
  }
}

bool NetworkDevice::hash_only_addresses() const {
  constexpr std::uint64_t kPortFields = RXH_L4_B_0_1 | RXH_L4_B_2_3;
  bool is_changed = true;
  for (const std::uint32_t flow_type : {UDP_V4_FLOW, UDP_V6_FLOW, TCP_V4_FLOW, TCP_V6_FLOW}) {
    ethtool_rxnfc fields{};
    fields.cmd = ETHTOOL_GRXFH;
    fields.flow_type = flow_type;
    if (call_ethtool(&fields) != 0) {
      is_changed = false;
    } else if ((fields.data & kPortFields) != 0) {
      fields.cmd = ETHTOOL_SRXFH;
      fields.data &= ~kPortFields;
      is_changed &= call_ethtool(&fields) == 0;
    }
  }
  return is_changed;
}

int NetworkDevice::call_ethtool(void* command) const {
  ifreq request{};
  request.ifr_data = static_cast<char*>(command);
  return call_ioctl(SIOCETHTOOL, request);
}

int NetworkDevice::call_ioctl(unsigned long command, ifreq& request) const {
  const FileDescriptor socket(
      check_system_call(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket(AF_INET)"));
  ::if_indextoname(index_, request.ifr_name);
  return ::ioctl(socket.get(), command, &request);
}

void check_device_pair(const NetworkDevice& first, const NetworkDevice& second) {
  if (first.get_index() == second.get_index()) {
    throw std::invalid_argument(fmt::format("device '{}' is given twice", first.get_name()));
  }
  if (first.get_mtu() != second.get_mtu()) {
    std::fprintf(stderr,
                 "warning: the MTUs are %d and %d; frames beyond the smaller are discarded\n",
                 first.get_mtu(), second.get_mtu());
  }
}

}  // namespace flowring::bridge

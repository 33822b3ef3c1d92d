#include "traffic/bridge/network_device.h"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <memory>
#include <stdexcept>

#include <fmt/core.h>

#include "traffic/bridge/kernel_bypass.h"
#include "transport/file_descriptor.h"

namespace flowring::bridge {
namespace {

/// The kernel's feature masks have 64 bits.
constexpr std::uint32_t kFeatureBlockCount = 2;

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
  const LinkDescription link = read_description();
  if (!link.is_ethernet) {
    throw std::runtime_error(fmt::format("device '{}' is not an Ethernet device", name));
  }
  if (const std::string bypass = find_kernel_bypass(index_); !bypass.empty()) {
    throw std::runtime_error(bypass);
  }
  mtu_ = link.mtu;
  if (has_ip_address(name_)) {
    std::fprintf(stderr,
                 "warning: device '%s' has an IP address; the policy does not apply to packets "
                 "that this host receives\n",
                 name_.c_str());
  }
}

LinkDescription NetworkDevice::read_description() const {
  std::optional<LinkDescription> link = query_link(index_);
  if (!link) {
    throw std::runtime_error(fmt::format("device '{}' no longer exists", name_));
  }
  return std::move(*link);
}

std::string NetworkDevice::find_bypass() const { return find_kernel_bypass(index_); }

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

void NetworkDevice::disable_features(std::initializer_list<std::string_view> names,
                                     const std::string& operation) const {
  const std::uint64_t mask = find_features(names);
  const auto is_any_active = [&] { return (read_active_features().value_or(mask) & mask) != 0; };
  if (!is_any_active()) {
    return;  // A change requires CAP_NET_ADMIN.
  }
  struct {
    std::uint32_t command = ETHTOOL_SFEATURES, size = kFeatureBlockCount;
    std::array<ethtool_set_features_block, kFeatureBlockCount> blocks{};
  } change;
  change.blocks[0].valid = static_cast<std::uint32_t>(mask);
  change.blocks[1].valid = static_cast<std::uint32_t>(mask >> 32U);
  check_system_call(call_ethtool(&change), operation);
  if (is_any_active()) {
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

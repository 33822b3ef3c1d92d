#include "traffic/replay/device_selector.h"

#include <algorithm>
#include <stdexcept>

#include <fmt/core.h>

namespace flowring {
namespace {

template <typename Network, typename Address>
bool contains_source(const std::vector<Network>& networks, const PacketSteps<Address>& steps) {
  // The first step of an ICMP error has the addresses of the quoted packet.
  const decltype(networks[0].address()) source(steps.get_all_descriptors().back().source_address);
  return std::ranges::any_of(networks, [&](const Network& network) {
    return Network(source, network.prefix_length()).network() == network.network();
  });
}

}  // namespace

DeviceSelector::DeviceSelector(Client& client, const ReplayDevices& devices) : client_(client) {
  for (const std::string& prefix : devices.input_sources) {
    try {
      if (prefix.find(':') == std::string::npos) {
        ipv4_sources_.push_back(boost::asio::ip::make_network_v4(prefix));
      } else {
        ipv6_sources_.push_back(boost::asio::ip::make_network_v6(prefix));
      }
    } catch (const std::exception&) {
      throw std::invalid_argument(
          fmt::format("--input-sources '{}' must be ADDRESS/LENGTH", prefix));
    }
  }
  const DeviceIdentity first{devices.input_name, devices.input_group};
  const DeviceIdentity second{devices.output_name, devices.output_group};
  forward_index_ = client.register_device_path(first, second);
  reverse_index_ =
      devices.input_sources.empty() ? forward_index_ : client.register_device_path(second, first);
  client.select_device_path(forward_index_);
}

bool DeviceSelector::has_input_source(const ParsedPacket& packet) const {
  const auto* ipv4_steps = std::get_if<Ipv4PacketSteps>(&packet);
  return ipv4_steps != nullptr ? contains_source(ipv4_sources_, *ipv4_steps)
                               : contains_source(ipv6_sources_, std::get<Ipv6PacketSteps>(packet));
}

}  // namespace flowring

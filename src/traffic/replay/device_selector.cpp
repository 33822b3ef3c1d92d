#include "traffic/replay/device_selector.h"

namespace flowring {

DeviceSelector::DeviceSelector(Client& client, const ReplayDevices& devices)
    : client_(client), input_sources_("--input-sources", devices.input_sources) {
  const DeviceIdentity first{devices.input_name, devices.input_group};
  const DeviceIdentity second{devices.output_name, devices.output_group};
  forward_index_ = client.register_device_path(first, second);
  reverse_index_ =
      devices.input_sources.empty() ? forward_index_ : client.register_device_path(second, first);
  client.select_device_path(forward_index_);
}

bool DeviceSelector::has_input_source(const ParsedPacket& packet) const {
  const auto has_source = [&](const auto& steps) {
    // The first step of an ICMP error has the addresses of the quoted packet.
    return input_sources_.contains_address(steps.get_all_descriptors().back().source_address);
  };
  const auto* ipv4_steps = std::get_if<Ipv4PacketSteps>(&packet);
  return ipv4_steps != nullptr ? has_source(*ipv4_steps)
                               : has_source(std::get<Ipv6PacketSteps>(packet));
}

}  // namespace flowring

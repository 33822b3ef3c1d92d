#pragma once

#include <cstdint>

#include "packet/packet_view.h"

namespace flowring {

inline constexpr std::uint16_t kIpv4EtherType = 0x0800;
inline constexpr std::uint16_t kIpv6EtherType = 0x86DD;

struct LinkHeader {
  std::size_t length;
  std::uint16_t ether_type;
};

constexpr bool is_vlan_ether_type(std::uint16_t ether_type) {
  return ether_type == 0x8100 || ether_type == 0x88A8 || ether_type == 0x9100;
}

inline LinkHeader read_ethernet_header(PacketView frame) { return {14, frame.read_uint16(12)}; }

inline LinkHeader skip_vlan_tags(LinkHeader header, PacketView frame) {
  while (is_vlan_ether_type(header.ether_type)) {
    header = {header.length + 4, frame.read_uint16(header.length + 2)};
  }
  return header;
}

}  // namespace flowring

#pragma once

#include <array>
#include <cstdint>
#include <optional>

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

inline std::uint16_t get_raw_ether_type(PacketView packet) {
  // By IP version. A branch would depend on the mix of address families.
  static constexpr std::array<std::uint16_t, 16> kEtherTypes{
      0, 0, 0, 0, kIpv4EtherType, 0, kIpv6EtherType};
  return kEtherTypes[packet.read_uint8(0) >> 4U];
}

/// A loopback header is a 32-bit address family in the byte order of the capturing host.
inline std::uint16_t get_loopback_ether_type(PacketView frame) {
  switch (frame.read_uint8(0) | frame.read_uint8(3)) {
    case 2:
      return kIpv4EtherType;
    case 10:  // AF_INET6 differs between operating systems.
    case 23:
    case 24:
    case 28:
    case 30:
      return kIpv6EtherType;
    default:
      return 0;
  }
}

/// Returns nullopt if `link_type` is unsupported.
inline std::optional<LinkHeader> read_link_header(std::uint32_t link_type, PacketView frame) {
  switch (link_type) {
    case 1:  // LINKTYPE_ETHERNET
      return read_ethernet_header(frame);
    case 113:  // LINKTYPE_LINUX_SLL
      return LinkHeader{16, frame.read_uint16(14)};
    case 276:  // LINKTYPE_LINUX_SLL2
      return LinkHeader{20, frame.read_uint16(0)};
    case 0:    // LINKTYPE_NULL
    case 108:  // LINKTYPE_LOOP
      return LinkHeader{4, get_loopback_ether_type(frame)};
    case 12:   // DLT_RAW
    case 14:   // DLT_RAW on OpenBSD
    case 101:  // LINKTYPE_RAW
    case 228:  // LINKTYPE_IPV4
    case 229:  // LINKTYPE_IPV6
      return LinkHeader{0, get_raw_ether_type(frame)};
    default:
      return std::nullopt;
  }
}

/// The result includes the VLAN tags. Its `ether_type` is 0 if `link_type` is unsupported.
inline LinkHeader find_link_header(std::uint32_t link_type, PacketView frame) {
  // With a constant `link_type`, the two common cases need neither a switch nor variable offsets.
  if (link_type == 1) [[likely]] {
    return skip_vlan_tags(*read_link_header(1, frame), frame);
  }
  if (link_type == 101) {
    return *read_link_header(101, frame);
  }
  return skip_vlan_tags(read_link_header(link_type, frame).value_or(LinkHeader{}), frame);
}

/// An `original_length` below the size of `bytes` means that they are the whole frame.
inline PacketView make_frame_view(ByteSpan bytes, std::size_t original_length) {
  return {bytes, std::max(original_length, bytes.size())};
}

}  // namespace flowring

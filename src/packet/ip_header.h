#pragma once

#include <cstdint>

#include "flowring/descriptor.h"
#include "packet/ip_protocol.h"
#include "packet/packet_view.h"

namespace flowring {

/// The fields of an IPv4 header, or of an IPv6 header and its extension headers.
template <typename Address>
struct IpHeader {
  static constexpr std::size_t kFixedLength = sizeof(Address) == 4 ? 20 : 40;

  Address source_address{};
  Address destination_address{};
  /// The offset of the transport header, or of a later fragment's data.
  std::size_t header_length = 0;
  std::size_t total_length = 0;
  /// The offset in this packet of the part that belongs to the fragmented payload.
  std::size_t fragment_data_offset = 0;
  /// With the addresses, identifies a fragmented datagram. For IPv4 it includes the protocol.
  std::uint32_t fragment_id = 0;
  std::uint16_t fragment_offset = 0;  ///< In bytes.
  bool has_more_fragments = false;
  bool has_zero_length_field = false;  ///< `total_length` is then that of the frame.
  /// An IPv6 routing header holds the final destination, which the transport checksum covers.
  bool has_remaining_route = false;
  bool has_authentication_header = false;  ///< Only IPv6 skips it to reach `protocol`.
  std::uint8_t protocol = 0;
  std::uint8_t hop_limit = 0;
};

/// Reads the header at the start of `packet`. The caller validates the lengths.
template <typename Address>
IpHeader<Address> read_ip_header(PacketView packet);

/// As read_ip_header(), but reads no extension header.
template <typename Address>
IpHeader<Address> read_base_header(PacketView packet);

template <>
inline IpHeader<Ipv4Address> read_base_header(PacketView packet) {
  constexpr std::uint16_t kMoreFragmentsFlag = 0x2000;
  IpHeader<Ipv4Address> header;
  header.header_length = std::size_t{4} * (packet.read_uint8(0) & 0xFU);
  header.fragment_data_offset = header.header_length;
  // Segmentation offload leaves a total length of 0 in captures of outgoing packets.
  const std::uint16_t total_length = packet.read_uint16(2);
  header.total_length = total_length == 0 ? packet.get_length() : total_length;
  header.has_zero_length_field = total_length == 0;
  header.hop_limit = packet.read_uint8(8);
  header.protocol = packet.read_uint8(9);
  header.fragment_id = std::uint32_t{header.protocol} << 16U | packet.read_uint16(4);
  const std::uint16_t fragment_field = packet.read_uint16(6);
  header.fragment_offset = static_cast<std::uint16_t>(fragment_field << 3U);
  header.has_more_fragments = (fragment_field & kMoreFragmentsFlag) != 0;
  header.source_address = packet.read_raw<Ipv4Address>(12);
  header.destination_address = packet.read_raw<Ipv4Address>(16);
  return header;
}

template <>
inline IpHeader<Ipv4Address> read_ip_header(PacketView packet) {
  return read_base_header<Ipv4Address>(packet);
}

/// Returns the length of the extension header `extension`, or 0 if `protocol` is not one.
inline std::size_t get_extension_length(std::uint8_t protocol, PacketView extension) {
  switch (protocol) {
    case ip_protocol::kHopByHop:
    case ip_protocol::kRouting:
    case ip_protocol::kDestinationOptions:
      return (extension.read_uint8(1) + std::size_t{1}) * 8;
    case ip_protocol::kAuthentication:
      return (extension.read_uint8(1) + std::size_t{2}) * 4;
    case ip_protocol::kFragment:
      return 8;
    default:
      return 0;
  }
}

template <>
inline IpHeader<Ipv6Address> read_base_header(PacketView packet) {
  IpHeader<Ipv6Address> header;
  header.header_length = IpHeader<Ipv6Address>::kFixedLength;
  header.protocol = packet.read_uint8(6);
  // Jumbograms and segmentation offload have a payload length of 0.
  const std::uint16_t payload_length = packet.read_uint16(4);
  header.total_length =
      payload_length == 0 ? packet.get_length() : header.header_length + payload_length;
  header.has_zero_length_field = payload_length == 0;
  header.hop_limit = packet.read_uint8(7);
  header.source_address = packet.read_raw<Ipv6Address>(8);
  header.destination_address = packet.read_raw<Ipv6Address>(24);
  return header;
}

template <>
inline IpHeader<Ipv6Address> read_ip_header(PacketView packet) {
  constexpr std::uint16_t kFragmentOffsetMask = 0xFFF8;
  auto header = read_base_header<Ipv6Address>(packet);
  while (header.fragment_offset == 0 && header.header_length <= packet.get_captured_length()) {
    PacketView extension = packet.get_suffix(header.header_length);
    const std::size_t extension_length = get_extension_length(header.protocol, extension);
    if (extension_length == 0) {
      break;
    }
    if (header.protocol == ip_protocol::kFragment && !header.has_more_fragments) {
      header.fragment_offset = extension.read_uint16(2) & kFragmentOffsetMask;
      header.has_more_fragments = (extension.read_uint16(2) & 1U) != 0;
      header.fragment_id = extension.read_uint32(4);
      header.fragment_data_offset = header.header_length + extension_length;
    }
    header.has_remaining_route |=
        header.protocol == ip_protocol::kRouting && extension.read_uint8(3) != 0;
    header.has_authentication_header |= header.protocol == ip_protocol::kAuthentication;
    header.protocol = extension.read_uint8(0);
    header.header_length += extension_length;
  }
  return header;
}

}  // namespace flowring

#pragma once

#include <cstdint>
#include <initializer_list>
#include <vector>

#include "packet/packet_parser.h"

/// Builds raw packets for tests. Checksums are 0.
namespace flowring::test_packets {

using Bytes = std::vector<std::uint8_t>;

inline Bytes join_bytes(std::initializer_list<Bytes> parts) {
  Bytes bytes;
  for (const Bytes& part : parts) {
    bytes.insert(bytes.end(), part.begin(), part.end());
  }
  return bytes;
}

/// Returns the low `byte_count` bytes of each value in network byte order.
inline Bytes encode_integers(std::size_t byte_count, std::initializer_list<std::uint64_t> values) {
  Bytes bytes;
  for (const std::uint64_t value : values) {
    for (std::size_t index = byte_count; index-- > 0;) {
      bytes.push_back(static_cast<std::uint8_t>(value >> (8 * index)));
    }
  }
  return bytes;
}

template <typename Address>
Address make_address(std::uint8_t host) {
  Address address{32, 1};
  address.back() = host;
  return address;
}

struct IpFields {
  std::uint8_t protocol = 17;
  std::uint8_t source_host = 1;
  std::uint8_t destination_host = 2;
  std::uint16_t fragment_id = 0;
  std::uint16_t fragment_offset = 0;
  bool has_more_fragments = false;
  std::uint8_t hop_limit = 64;
};

template <typename Address>
Bytes make_ip_packet(const IpFields& fields, Bytes payload) {
  const auto encode_address = [](std::uint8_t host) {
    const auto address = make_address<Address>(host);
    return Bytes(address.begin(), address.end());
  };
  const std::uint64_t more_bit = fields.has_more_fragments ? 1 : 0;
  Bytes header;
  if constexpr (sizeof(Address) == 4) {
    header = join_bytes({encode_integers(2, {0x4500, 20 + payload.size(), fields.fragment_id,
                                             more_bit << 13U | fields.fragment_offset / 8U}),
                         {fields.hop_limit, fields.protocol, 0, 0}});
  } else {
    std::uint8_t next_header = fields.protocol;
    if (fields.has_more_fragments || fields.fragment_offset != 0) {
      payload = join_bytes(
          {{next_header, 0},
           encode_integers(2, {fields.fragment_offset | more_bit, 0, fields.fragment_id}),
           payload});
      next_header = 44;
    }
    header = join_bytes(
        {encode_integers(2, {0x6000, 0, payload.size()}), {next_header, fields.hop_limit}});
  }
  return join_bytes({header, encode_address(fields.source_host),
                     encode_address(fields.destination_host), payload});
}

/// Has the sequence number 1000 and the acknowledgement number 2000.
inline Bytes make_tcp_segment(std::uint16_t source_port, std::uint16_t destination_port,
                              std::uint8_t flags) {
  return encode_integers(
      2, {source_port, destination_port, 0, 1000, 0, 2000, 0x5000U | flags, 0, 0, 0});
}

inline Bytes make_udp_header(std::uint16_t source_port, std::uint16_t destination_port,
                             std::uint16_t length = 8) {
  return encode_integers(2, {source_port, destination_port, length, 0});
}

inline ParsedPacket parse_bytes(const Bytes& bytes, std::uint32_t link_type = 101) {
  return parse_packet({link_type, std::as_bytes(std::span(bytes))});
}

}  // namespace flowring::test_packets

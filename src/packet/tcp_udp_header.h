#pragma once

#include "packet/transport_header.h"

// The TCP and UDP cases of parse_transport_header(), inline for the parser's common path.

namespace flowring {

inline constexpr std::size_t kPortsLength = 4;

inline PortPair read_port_pair(PacketView bytes) {
  return {bytes.read_uint16(0), bytes.read_uint16(2)};
}

inline PacketKind classify_tcp_flags(std::uint8_t flags) {
  constexpr unsigned kFin = 0x01;
  constexpr unsigned kSyn = 0x02;
  constexpr unsigned kRst = 0x04;
  constexpr unsigned kAck = 0x10;
  constexpr unsigned kUrg = 0x20;
  switch (flags & (kFin | kSyn | kRst | kAck | kUrg)) {
    case kAck:
    case kAck | kUrg:
      return PacketKind::kData;
    case kSyn:
    case kSyn | kUrg:
      return PacketKind::kTcpSyn;
    case kSyn | kAck:
      return PacketKind::kTcpSynAck;
    case kFin | kAck:
    case kFin | kAck | kUrg:
      return PacketKind::kTcpFin;
    case kRst:
      return PacketKind::kTcpRst;
    case kRst | kAck:
      return PacketKind::kTcpRstAck;
    default:
      return PacketKind::kInvalid;
  }
}

inline TransportHeader parse_tcp_header(const TransportSegment& segment) {
  const PortPair ports = read_port_pair(segment.bytes);
  constexpr std::size_t kFlagsOffset = 13;
  constexpr std::size_t kFixedLength = 20;
  const PacketView& bytes = segment.bytes;
  const std::size_t header_length = std::size_t{4} * (bytes.read_uint8(12) >> 4U);
  if (header_length < kFixedLength ||
      (header_length > bytes.get_length() && !segment.is_fragment)) {
    return {ports, PacketKind::kInvalid};
  }
  // Flags that are missing from the capture or from the first fragment read as 0, which is invalid.
  const PacketKind kind = classify_tcp_flags(bytes.read_uint8(kFlagsOffset));
  const bool is_reset = kind == PacketKind::kTcpRst || kind == PacketKind::kTcpRstAck;
  return {ports, kind, bytes.read_uint32(is_reset ? 4 : 8)};
}

inline TransportHeader parse_udp_header(const TransportSegment& segment) {
  const PortPair ports = read_port_pair(segment.bytes);
  constexpr std::size_t kHeaderLength = 8;
  const std::size_t length = segment.bytes.read_uint16(4);
  const bool is_valid =
      length >= kHeaderLength && (length <= segment.bytes.get_length() || segment.is_fragment);
  return {ports, is_valid ? PacketKind::kData : PacketKind::kInvalid};
}

}  // namespace flowring

#include "packet/transport_header.h"

#include "packet/ip_protocol.h"
#include "packet/sctp_header.h"
#include "packet/tcp_udp_header.h"

namespace flowring {
namespace {

constexpr TransportHeader kTruncatedHeader = {{}, PacketKind::kTruncated};

/// False for ICMPv4 over IPv6 and the converse, which are invalid.
bool is_icmp(const TransportSegment& segment) {
  return segment.protocol == (segment.is_ipv6 ? ip_protocol::kIcmpv6 : ip_protocol::kIcmp);
}

/// The kind of an ICMP type and, for a reply, the type of its request.
struct IcmpClass {
  PacketKind kind;
  std::uint8_t request_type = 0;
};

IcmpClass classify_icmpv4_type(std::uint8_t type) {
  switch (type) {
    case 8:   // Echo.
    case 13:  // Timestamp.
    case 15:  // Information.
    case 17:  // Address mask.
      return {PacketKind::kIcmpRequest};
    case 0:
      return {PacketKind::kIcmpReply, 8};
    case 14:
    case 16:
    case 18:
      return {PacketKind::kIcmpReply, static_cast<std::uint8_t>(type - 1)};
    case 3:   // Destination unreachable.
    case 4:   // Source quench.
    case 5:   // Redirect.
    case 11:  // Time exceeded.
    case 12:  // Parameter problem.
      return {PacketKind::kRelated};
    default:
      return {PacketKind::kInvalid};
  }
}

IcmpClass classify_icmpv6_type(std::uint8_t type) {
  switch (type) {
    case 128:  // Echo.
    case 139:  // Node information.
      return {PacketKind::kIcmpRequest};
    case 129:
    case 140:
      return {PacketKind::kIcmpReply, static_cast<std::uint8_t>(type - 1)};
    case 130:  // Multicast listener discovery.
    case 131:
    case 132:
    case 143:
    case 133:  // Neighbor discovery.
    case 134:
    case 135:
    case 136:
    case 151:  // Multicast router discovery.
    case 152:
      return {PacketKind::kUntracked};
    default:
      return {type < 128 ? PacketKind::kRelated : PacketKind::kInvalid};
  }
}

TransportHeader parse_icmp_header(const TransportSegment& segment) {
  const PacketView& bytes = segment.bytes;
  if (bytes.get_captured_length() == 0) {
    return kTruncatedHeader;
  }
  const std::uint8_t type = bytes.read_uint8(0);
  const std::uint8_t code = bytes.read_uint8(1);
  if (bytes.get_captured_length() < kIcmpHeaderLength || !is_icmp(segment)) {
    return {{0, make_icmp_port(type, code)}, PacketKind::kInvalid};
  }
  const auto [kind, request_type] =
      segment.is_ipv6 ? classify_icmpv6_type(type) : classify_icmpv4_type(type);
  const std::uint16_t identifier = bytes.read_uint16(4);
  switch (kind) {
    case PacketKind::kIcmpRequest:
      return {{identifier, make_icmp_port(type, code)}, kind};
    case PacketKind::kIcmpReply:
      return {{make_icmp_port(request_type, code), identifier}, kind};
    default:
      return {{0, make_icmp_port(type, code)}, kind};
  }
}

std::optional<PortPair> read_icmp_ports(const TransportSegment& segment) {
  const TransportHeader header = parse_icmp_header(segment);
  const bool is_query =
      header.kind == PacketKind::kIcmpRequest || header.kind == PacketKind::kIcmpReply;
  return is_query ? std::optional(header.ports) : std::nullopt;
}

/// Only PPTP's version 1 of GRE has a port: the receiver's call identifier.
std::optional<PortPair> read_gre_ports(PacketView bytes) {
  constexpr std::uint16_t kPppEtherType = 0x880B;
  if (bytes.get_length() < 8 || (bytes.read_uint8(1) & 7U) != 1) {
    return PortPair{};
  }
  if (bytes.read_uint16(2) != kPppEtherType) {
    return std::nullopt;
  }
  return PortPair{0, bytes.read_uint16(6)};
}

}  // namespace

bool is_icmp_request_port(std::uint16_t port, bool is_ipv6) {
  const auto type = static_cast<std::uint8_t>(port >> 8U);
  return (is_ipv6 ? classify_icmpv6_type(type) : classify_icmpv4_type(type)).kind ==
         PacketKind::kIcmpRequest;
}

std::optional<PortPair> read_flow_ports(const TransportSegment& segment) {
  switch (segment.protocol) {
    case ip_protocol::kTcp:
    case ip_protocol::kUdp:
    case ip_protocol::kSctp:
      if (segment.bytes.get_captured_length() < kPortsLength) {
        return std::nullopt;
      }
      return read_port_pair(segment.bytes);
    case ip_protocol::kGre:
      return read_gre_ports(segment.bytes);
    case ip_protocol::kNoNextHeader:
      return segment.is_ipv6 ? std::nullopt : std::optional(PortPair{});
    case ip_protocol::kIcmp:
    case ip_protocol::kIcmpv6:
      return read_icmp_ports(segment);
    default:
      return PortPair{};
  }
}

TransportHeader parse_transport_header(const TransportSegment& segment) {
  if (segment.protocol == ip_protocol::kIcmp || segment.protocol == ip_protocol::kIcmpv6) {
    return parse_icmp_header(segment);
  }
  const std::optional<PortPair> ports = read_flow_ports(segment);
  if (!ports) {
    return kTruncatedHeader;
  }
  switch (segment.protocol) {
    case ip_protocol::kTcp:
      return parse_tcp_header(segment);
    case ip_protocol::kUdp:
      return parse_udp_header(segment);
    case ip_protocol::kSctp:
      return parse_sctp_header(segment, *ports);
    default:
      return {*ports, PacketKind::kData};
  }
}

}  // namespace flowring

#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "flowring/descriptor.h"
#include "packet/ip_protocol.h"
#include "packet/packet_kind.h"
#include "packet/packet_view.h"

namespace flowring {

inline constexpr std::size_t kIcmpHeaderLength = 8;

/// What follows the IP headers.
struct TransportSegment {
  PacketView bytes;
  std::uint8_t protocol = 0;
  bool is_ipv6 = false;
  /// `bytes` is only the first fragment of the segment.
  bool is_fragment = false;
};

struct PortPair {
  std::uint16_t source = 0;
  std::uint16_t destination = 0;
};

/// The fields of a Descriptor that come from the transport header.
struct TransportHeader {
  PortPair ports;
  PacketKind kind = PacketKind::kData;
  std::uint32_t sequence = 0;
};

/// Validates and classifies a segment as Linux conntrack does. An ICMP error has the kind kRelated.
TransportHeader parse_transport_header(const TransportSegment& segment);

/// Makes a descriptor kInvalid. The ports of an ICMP reply then name its own type and code.
template <typename Address>
void invalidate_descriptor(Descriptor<Address>& descriptor) {
  if (descriptor.protocol == ip_protocol::kIcmpOf<Address> &&
      get_kind(descriptor) == PacketKind::kIcmpReply) {
    descriptor.destination_port = get_icmp_reply_port(std::exchange(descriptor.source_port, 0));
  }
  set_kind(descriptor, PacketKind::kInvalid);
}

/// Returns true if `port` is the make_icmp_port() of a request.
bool is_icmp_request_port(std::uint16_t port, bool is_ipv6);

/// Returns the ports of the segment's flow, or nullopt if it cannot belong to one. Reads at most
/// the 8 bytes that every ICMP error quotes.
std::optional<PortPair> read_flow_ports(const TransportSegment& segment);

}  // namespace flowring

#include "traffic/bridge/frame_classifier.h"

#include <algorithm>
#include <stdexcept>

#include <fmt/core.h>

#include "packet/ip_header.h"
#include "packet/link_header.h"

namespace flowring::bridge {
namespace {

constexpr std::uint16_t kArpEtherType = 0x0806;

/// Returns true for a discovery message that is valid only on its own link (RFC 4861, RFC 3810).
bool is_discovery_message(PacketView packet) {
  const auto header = read_ip_header<Ipv6Address>(packet);
  const PacketView message = packet.get_suffix(header.header_length);
  if (header.has_more_fragments || message.read_uint8(1) != 0) {
    return false;
  }
  switch (message.read_uint8(0)) {
    case 133:  // Router and neighbor solicitations and advertisements.
    case 134:
    case 135:
    case 136:
      return header.hop_limit == 255;
    case 130:  // Without multicast listener discovery, a snooping switch discards solicitations.
    case 131:
    case 132:
    case 143:
      return header.hop_limit == 1 && header.destination_address[0] == 0xFF;
    default:
      return false;
  }
}

}  // namespace

void check_classifier_options(const ClassifierOptions& options) {
  constexpr std::uint16_t kMinEtherType = 0x0600;  // Smaller values are IEEE 802.3 lengths.
  for (const std::uint16_t ether_type : options.passed_ether_types) {
    if (ether_type < kMinEtherType || ether_type == kIpv4EtherType ||
        ether_type == kIpv6EtherType || is_vlan_ether_type(ether_type)) {
      throw std::invalid_argument(fmt::format(
          "--pass-ether-type={:#06x} must be at least 0x0600, and not IPv4, IPv6 or a VLAN tag",
          ether_type));
    }
  }
}

ParsedPacket classify_frame(ByteSpan frame, ChecksumMode checksum_mode,
                            const ClassifierOptions& options, SegmentEndCache* segment_ends) {
  const LinkPayload payload = find_payload(frame, options);
  if (payload.ether_type == kArpEtherType ||
      std::count(options.passed_ether_types.begin(), options.passed_ether_types.end(),
                 payload.ether_type) != 0) {
    return kBypassVerdict;
  }

  ParsedPacket packet = parse_packet({.bytes = frame,
                                      .zone = payload.zone,
                                      .checksum_mode = checksum_mode,
                                      .segment_ends = segment_ends});
  const auto* steps = std::get_if<Ipv6PacketSteps>(&packet);
  if (steps != nullptr && get_kind(steps->get_descriptor()) == PacketKind::kUntracked &&
      !options.filters_neighbor_discovery && is_discovery_message(payload.bytes)) {
    packet = kBypassVerdict;
  }
  return packet;
}

}  // namespace flowring::bridge

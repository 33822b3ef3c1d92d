#pragma once

#include <cstdint>
#include <vector>

#include "packet/frame_burst.h"
#include "packet/packet_parser.h"

namespace flowring::bridge {

struct ClassifierOptions {
  /// EtherTypes that are forwarded without a verdict, in addition to ARP.
  std::vector<std::uint16_t> passed_ether_types;
  /// If true, the policy decides neighbor and multicast listener discovery too. Off because IPv6
  /// then stops under a policy without rules for them; set it if yours has such rules.
  bool filters_neighbor_discovery = false;
  /// If true, a frame's zone is its first VLAN id other than 0, and not `zone`. Off because a reply
  /// in another VLAN then finds no record; set it if VLANs reuse addresses. See
  /// journal/bugs/bridge/priority-tag-crosses-vlan-zones.md.
  bool uses_vlan_zones = false;
  std::uint16_t zone = 0;
};

/// The result for a frame that the bridge forwards without asking the cluster.
inline constexpr Verdict kBypassVerdict = make_verdict(Action::kAccept, Reason::kNotIp);

/// Throws std::invalid_argument if a passed EtherType is one that the parser interprets.
void check_classifier_options(const ClassifierOptions& options);

/// Returns what follows the VLAN tags.
inline LinkPayload find_payload(ByteSpan frame, const ClassifierOptions& options) {
  constexpr std::uint16_t kVlanIdMask = 0x0FFF;
  constexpr std::size_t kTagLength = 4;
  PacketView view(frame, frame.size());
  LinkHeader header = read_ethernet_header(view);
  std::uint16_t vlan_id = 0;
  if (is_vlan_ether_type(header.ether_type)) {
    std::size_t tag_offset = header.length;
    header = skip_vlan_tags(header, view);
    // A tag with id 0 carries only a priority.
    for (; vlan_id == 0 && tag_offset < header.length; tag_offset += kTagLength) {
      vlan_id = view.read_uint16(tag_offset) & kVlanIdMask;
    }
  }
  return {view.get_suffix(header.length), header.ether_type,
          options.uses_vlan_zones ? vlan_id : options.zone};
}

/// As parse_packet(), but returns kBypassVerdict for address resolution and the passed EtherTypes.
ParsedPacket classify_frame(ByteSpan frame, ChecksumMode checksum_mode,
                            const ClassifierOptions& options,
                            SegmentEndCache* segment_ends = nullptr);

}  // namespace flowring::bridge

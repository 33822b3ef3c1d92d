#pragma once

#include <cstdint>
#include <vector>

#include "packet/packet_parser.h"

namespace flowring::bridge {

struct ClassifierOptions {
  /// EtherTypes that are forwarded without a verdict, in addition to ARP.
  std::vector<std::uint16_t> passed_ether_types;
  /// If true, the policy decides neighbor and multicast listener discovery too.
  bool filters_neighbor_discovery = false;
  /// If true, a frame's zone is its outer VLAN id, and not `zone`.
  bool uses_vlan_zones = false;
  std::uint16_t zone = 0;
};

/// The result for a frame that the bridge forwards without asking the cluster.
inline constexpr Verdict kBypassVerdict = make_verdict(Action::kAccept, Reason::kNotIp);

/// Throws std::invalid_argument if a passed EtherType is one that the parser interprets.
void check_classifier_options(const ClassifierOptions& options);

/// As parse_packet(), but returns kBypassVerdict for address resolution and the passed EtherTypes.
ParsedPacket classify_frame(ByteSpan frame, bool is_checksum_verified,
                            const ClassifierOptions& options);

}  // namespace flowring::bridge

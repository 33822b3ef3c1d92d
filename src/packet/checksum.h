#pragma once

#include <cstdint>

#include "flowring/checksum_mode.h"
#include "packet/transport_header.h"

namespace flowring {

/// Both return false for bytes that the capture cut short. `mode` must not be kIgnore.
bool has_bad_ipv4_checksum(PacketView header, ChecksumMode mode);

/// Checks TCP, UDP, ICMP, ICMPv6 and SCTP. `addresses` are the two addresses of the IP header.
bool has_bad_transport_checksum(const TransportSegment& segment, PacketView addresses,
                                ChecksumMode mode);

}  // namespace flowring

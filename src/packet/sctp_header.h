#pragma once

#include "packet/transport_header.h"

namespace flowring {

inline std::uint32_t read_sctp_verification_tag(const TransportSegment& segment) {
  return segment.bytes.read_uint32(4);
}

/// The kind of a packet with several chunks is that of the chunk with the greatest effect.
TransportHeader parse_sctp_header(const TransportSegment& segment, PortPair ports);

}  // namespace flowring

#pragma once

#include <cstdint>

namespace flowring {

/// The bytes of a datagram's payload that one or more adjacent fragments carry.
struct FragmentExtent {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
  bool has_more_fragments = false;

  bool operator==(const FragmentExtent&) const = default;
};

struct FragmentHeader {
  /// With the zone and the addresses, identifies the datagram. For IPv4 it includes the protocol.
  std::uint32_t datagram_id = 0;
  FragmentExtent extent;
  /// The bytes before the fragment's data that count towards the length field of the IP header.
  std::uint32_t header_length = 0;
};

}  // namespace flowring

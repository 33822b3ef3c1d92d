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

/// One fragment's share of its datagram's transport checksum.
struct FragmentChecksum {
  /// A later fragment has kPart, and a first fragment names the algorithm. kNone means that the
  /// datagram is not verified, and kOmitted that only its length is.
  enum class Type : std::uint8_t { kNone, kPart, kOmitted, kSum, kSumWithLength, kCrc };

  Type type = Type::kNone;
  /// See fold_words(). A first fragment's includes the pseudo-header, except the payload's length.
  std::uint16_t word_sum = 0;
  /// The CRC32c register. A later fragment's starts from 0.
  std::uint32_t crc = 0;
  std::uint32_t expected_crc = 0;
  /// The length of the datagram that a first fragment's UDP length or TCP data offset requires.
  std::uint32_t min_length = 0;

  bool operator==(const FragmentChecksum&) const = default;
};

struct FragmentHeader {
  /// With the zone and the addresses, identifies the datagram. For IPv4 it includes the protocol.
  std::uint32_t datagram_id = 0;
  FragmentExtent extent;
  /// The bytes before the fragment's data that count towards the length field of the IP header.
  std::uint32_t header_length = 0;
  FragmentChecksum checksum{};
};

}  // namespace flowring

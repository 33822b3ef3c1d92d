#pragma once

#include <array>
#include <cstdint>

namespace flowring {

/// The bytes of a datagram's payload that one fragment carries.
struct FragmentExtent {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
  bool has_more_fragments = false;

  bool operator==(const FragmentExtent&) const = default;
};

/// One fragment's share of its datagram's transport checksum.
struct FragmentChecksum {
  /// A later fragment has kPart, and a first fragment names the algorithm. kNone means that the
  /// datagram is not verified.
  enum class Type : std::uint8_t { kNone = 0, kPart = 1, kSum = 2, kSumWithLength = 3, kCrc = 4 };

  Type type = Type::kNone;
  /// See fold_words(). A first fragment's includes the pseudo-header, except the payload's length.
  std::uint16_t word_sum = 0;
  /// The CRC32c register. A later fragment's starts from 0.
  std::uint32_t crc = 0;
  std::uint32_t expected_crc = 0;

  bool operator==(const FragmentChecksum&) const = default;
};

/// What reassembly needs of one fragment.
struct FragmentHeader {
  /// With the zone and the addresses, identifies the datagram. For IPv4 it includes the protocol.
  std::uint32_t datagram_id = 0;
  FragmentExtent extent;
  FragmentChecksum checksum{};
  /// The bytes before the fragment's data that count towards the length field of the IP header.
  std::uint16_t header_length = 0;
  /// The length of the payload that a first fragment's UDP length or TCP data offset requires.
  std::uint16_t min_length = 0;
  /// The ECN field is not 0.
  bool is_ecn_capable = false;
  /// A first fragment that ends before the TCP flags, and is otherwise valid.
  bool splits_tcp_header = false;
  /// With `splits_tcp_header`, the sequence number. In a TCP fragment at offset 8, the
  /// acknowledgement number, the data offset and the flags.
  std::array<std::byte, 6> tcp_bytes{};

  bool operator==(const FragmentHeader&) const = default;
};

}  // namespace flowring

#pragma once

#include <cstdint>
#include <span>

#include "flowring/checksum_mode.h"
#include "packet/fragment_header.h"
#include "packet/ip_protocol.h"
#include "packet/transport_header.h"

namespace flowring {

/// Ones' complement addition of 16-bit words is addition modulo this number (RFC 1071).
inline constexpr std::uint32_t kChecksumModulus = 0xFFFF;

/// Returns a number that equals the sum of the little-endian 16-bit words modulo kChecksumModulus.
/// Multiplying it by 256 converts it to the other byte order.
inline std::uint64_t sum_words(PacketView bytes) {
  const std::size_t length = bytes.get_captured_length();
  __uint128_t sum = 0;
  std::size_t offset = 0;
  for (; offset + 8 <= length; offset += 8) {
    sum += bytes.read_raw<std::uint64_t>(offset);
  }
  if (offset < length) {
    sum += offset == 0 ? bytes.read_raw<std::uint64_t>(0)
                       : bytes.read_raw<std::uint64_t>(length - 8) >> 8 * (offset + 8 - length);
  }
  return static_cast<std::uint32_t>(sum) + static_cast<std::uint64_t>(sum >> 32U);
}

/// Returns the sum of the big-endian 16-bit words, modulo kChecksumModulus.
inline std::uint32_t fold_words(PacketView bytes) {
  return __builtin_bswap16(static_cast<std::uint16_t>(sum_words(bytes) % kChecksumModulus));
}

inline constexpr std::size_t kSctpChecksumOffset = 8;

/// Returns the CRC32c of the packet with 0 in its checksum field. That field holds its complement
/// (RFC 9260, appendix A).
std::uint32_t compute_sctp_crc(PacketView packet);

/// The data packets of TCP and SCTP neither create nor close a record, except during pickup.
inline bool needs_checksum(ChecksumMode mode, std::uint8_t protocol, PacketKind kind) {
  const bool is_data =
      kind == (protocol == ip_protocol::kTcp ? PacketKind::kData : PacketKind::kSctpPayload);
  return is_data ? mode == ChecksumMode::kVerifyAll
                 : mode != ChecksumMode::kIgnore && mode != ChecksumMode::kVerifyIpHeader;
}

/// Returns true for a UDP datagram whose sender computed no checksum.
inline bool omits_checksum(const TransportSegment& segment) {
  return segment.protocol == ip_protocol::kUdp && segment.bytes.read_uint16(6) == 0;
}

/// Both return false for bytes that the capture cut short. `mode` must not be kIgnore.
bool has_bad_ipv4_checksum(PacketView header, ChecksumMode mode);

/// Checks TCP, UDP, ICMP, ICMPv6 and SCTP. `addresses` are the two addresses of the IP header.
bool has_bad_transport_checksum(const TransportSegment& segment, PacketView addresses,
                                ChecksumMode mode);

/// `segment` follows `extension_length` bytes of IPv6 extension headers in the fragment's data.
FragmentChecksum compute_first_fragment_checksum(const TransportSegment& segment,
                                                 PacketView addresses, std::size_t extension_length,
                                                 ChecksumMode mode);
FragmentChecksum compute_later_fragment_checksum(PacketView data, ChecksumMode mode);

/// `fragments` are those of a whole datagram, in order. Returns false if one is not verified.
bool has_bad_datagram_checksum(std::span<const FragmentHeader> fragments);

}  // namespace flowring

#include "packet/checksum.h"

#include <immintrin.h>

#include "packet/ip_protocol.h"

namespace flowring {
namespace {

bool is_cut_short(PacketView bytes) { return bytes.get_captured_length() < bytes.get_length(); }

/// The checksum is the CRC32c of the packet with 0 in its own field (RFC 9260, appendix A).
bool has_bad_sctp_checksum(PacketView packet, ChecksumMode mode) {
  constexpr std::size_t kChecksumOffset = 8;
  std::uint32_t crc = UINT32_MAX;
  std::size_t offset = 0;
  for (; offset + 4 <= packet.get_length(); offset += 4) {
    crc =
        _mm_crc32_u32(crc, offset == kChecksumOffset ? 0 : packet.read_raw<std::uint32_t>(offset));
  }
  for (; offset < packet.get_length(); ++offset) {
    crc = _mm_crc32_u8(crc, packet.read_uint8(offset));
  }
  const auto checksum = packet.read_raw<std::uint32_t>(kChecksumOffset);
  return checksum != ~crc && (mode != ChecksumMode::kVerifyUnlessOffloaded || checksum != 0);
}

}  // namespace

bool has_bad_ipv4_checksum(PacketView header, ChecksumMode mode) {
  return !is_cut_short(header) && fold_words(header) != 0 &&
         (mode != ChecksumMode::kVerifyUnlessOffloaded || header.read_uint16(10) != 0);
}

bool has_bad_transport_checksum(const TransportSegment& segment, PacketView addresses,
                                ChecksumMode mode) {
  const PacketView& bytes = segment.bytes;
  if (is_cut_short(bytes) || segment.is_fragment || omits_checksum(segment)) {
    return false;
  }
  std::uint16_t checksum = 0;
  switch (segment.protocol) {
    case ip_protocol::kTcp:
      checksum = bytes.read_uint16(16);
      break;
    case ip_protocol::kUdp:
      checksum = bytes.read_uint16(6);
      break;
    case ip_protocol::kIcmpv6:
      checksum = bytes.read_uint16(2);
      break;
    case ip_protocol::kIcmp:
      return fold_words(bytes) != 0 &&
             (mode != ChecksumMode::kVerifyUnlessOffloaded || bytes.read_uint16(2) != 0);
    case ip_protocol::kSctp:
      return has_bad_sctp_checksum(bytes, mode);
    default:
      return false;
  }
  // For segmentation offload, a sender may omit the length from the pseudo-header.
  const std::uint32_t sum_without_length =
      (fold_words(addresses) + segment.protocol) % kChecksumModulus;
  const std::uint64_t pseudo_header_sum =
      (sum_without_length + bytes.get_length()) % kChecksumModulus;
  const bool is_offloaded = checksum == 0 || checksum % kChecksumModulus == pseudo_header_sum ||
                            checksum % kChecksumModulus == sum_without_length;
  return (mode != ChecksumMode::kVerifyUnlessOffloaded || !is_offloaded) &&
         (pseudo_header_sum + fold_words(bytes)) % kChecksumModulus != 0;
}

}  // namespace flowring

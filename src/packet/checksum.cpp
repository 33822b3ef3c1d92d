#include "packet/checksum.h"

#include <immintrin.h>

#include <optional>

#include "packet/ip_protocol.h"

namespace flowring {
namespace {

bool is_cut_short(PacketView bytes) { return bytes.get_captured_length() < bytes.get_length(); }

std::uint32_t update_crc(std::uint32_t crc, PacketView bytes) {
  std::size_t offset = 0;
  for (; offset + 8 <= bytes.get_length(); offset += 8) {
    crc = static_cast<std::uint32_t>(_mm_crc32_u64(crc, bytes.read_raw<std::uint64_t>(offset)));
  }
  for (; offset < bytes.get_length(); ++offset) {
    crc = _mm_crc32_u8(crc, bytes.read_uint8(offset));
  }
  return crc;
}

std::uint32_t append_zeros(std::uint32_t crc, std::size_t byte_count) {
  return update_crc(crc, PacketView({}, byte_count));
}

bool has_bad_sctp_checksum(PacketView packet, ChecksumMode mode) {
  const auto checksum = packet.read_raw<std::uint32_t>(kSctpChecksumOffset);
  return checksum != ~compute_sctp_crc(packet) &&
         (mode != ChecksumMode::kVerifyUnlessOffloaded || checksum != 0);
}

/// Returns nullopt unless `protocol` has the checksum of RFC 1071.
std::optional<std::size_t> get_checksum_offset(std::uint8_t protocol) {
  switch (protocol) {
    case ip_protocol::kTcp:
      return 16;
    case ip_protocol::kUdp:
      return 6;
    case ip_protocol::kIcmp:
    case ip_protocol::kIcmpv6:
      return 2;
    default:
      return std::nullopt;
  }
}

}  // namespace

std::uint32_t compute_sctp_crc(PacketView packet) {
  const std::uint32_t crc = update_crc(UINT32_MAX, packet.get_prefix(kSctpChecksumOffset));
  return update_crc(append_zeros(crc, 4), packet.get_suffix(kSctpChecksumOffset + 4));
}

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
  const std::optional<std::size_t> offset = get_checksum_offset(segment.protocol);
  if (!offset) {
    return segment.protocol == ip_protocol::kSctp && has_bad_sctp_checksum(bytes, mode);
  }
  const std::uint16_t checksum = bytes.read_uint16(*offset);
  if (segment.protocol == ip_protocol::kIcmp) {
    return fold_words(bytes) != 0 &&
           (mode != ChecksumMode::kVerifyUnlessOffloaded || checksum != 0);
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

FragmentChecksum compute_first_fragment_checksum(const TransportSegment& segment,
                                                 PacketView addresses, std::size_t extension_length,
                                                 ChecksumMode mode) {
  using enum FragmentChecksum::Type;
  const PacketView& bytes = segment.bytes;
  const bool may_be_zero = mode == ChecksumMode::kVerifyUnlessOffloaded;
  if (is_cut_short(bytes) || omits_checksum(segment)) {
    return {};
  }
  if (segment.protocol == ip_protocol::kSctp) {
    const auto checksum = bytes.read_raw<std::uint32_t>(kSctpChecksumOffset);
    return {may_be_zero && checksum == 0 ? kNone : kCrc, 0, compute_sctp_crc(bytes), ~checksum};
  }
  const std::optional<std::size_t> offset = get_checksum_offset(segment.protocol);
  if (!offset || (may_be_zero && *offset < bytes.get_length() && bytes.read_uint16(*offset) == 0)) {
    return {};
  }
  if (segment.protocol == ip_protocol::kIcmp) {
    return {kSum, static_cast<std::uint16_t>(fold_words(bytes))};
  }
  const std::size_t sum = fold_words(bytes) + fold_words(addresses) + segment.protocol +
                          kChecksumModulus - extension_length;
  return {kSumWithLength, static_cast<std::uint16_t>(sum % kChecksumModulus)};
}

FragmentChecksum compute_later_fragment_checksum(PacketView data, ChecksumMode mode) {
  if (mode == ChecksumMode::kIgnore || mode == ChecksumMode::kVerifyIpHeader ||
      is_cut_short(data)) {
    return {};
  }
  return {FragmentChecksum::Type::kPart, static_cast<std::uint16_t>(fold_words(data)),
          update_crc(0, data)};
}

bool has_bad_datagram_checksum(std::span<const FragmentHeader> fragments) {
  using enum FragmentChecksum::Type;
  const FragmentChecksum& first = fragments.front().checksum;
  std::uint64_t sum = first.type == kSumWithLength ? fragments.back().extent.end : 0;
  std::uint32_t crc = 0;
  for (const FragmentHeader& fragment : fragments) {
    if (fragment.checksum.type == kNone) {
      return false;
    }
    sum += fragment.checksum.word_sum;
    if (first.type == kCrc) {  // A CRC is linear in its register and in its data.
      crc = append_zeros(crc, fragment.extent.end - fragment.extent.begin) ^ fragment.checksum.crc;
    }
  }
  return first.type == kCrc ? crc != first.expected_crc : sum % kChecksumModulus != 0;
}

}  // namespace flowring

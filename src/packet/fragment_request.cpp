#include "packet/fragment_request.h"

#include <bit>
#include <cstring>

#include "packet/ip_protocol.h"

namespace flowring {
namespace {

/// `sequence` holds the extent: its offset in the high half, and its length in the low one.
struct EncodedFields {
  std::uint64_t part_id;
  std::uint32_t crc;
  /// A first fragment has `expected_crc` only for SCTP, and `min_length` only for TCP and UDP.
  std::uint32_t expected_crc_or_min_length;
  std::uint16_t word_sum;
  std::uint16_t header_length;
  FragmentChecksum::Type checksum_type;
  FragmentRequest::Type type;
  Verdict verdict;
  std::uint8_t flags;
};

constexpr unsigned kIpv6Flag = 1;
constexpr unsigned kMoreFragmentsFlag = 2;
constexpr unsigned kEcnCapableFlag = 4;

/// The bytes of a descriptor.
struct EncodedRequest {
  EncodedFields fields;
  DatagramDigest digest;
  std::uint8_t protocol;
  PacketKind kind;
  std::uint32_t sequence;
  std::uint32_t reserved;
};

static_assert(sizeof(EncodedFields) == sizeof(KeyRemainder) &&
              offsetof(EncodedRequest, protocol) == offsetof(Ipv6Descriptor, protocol));

}  // namespace

Ipv6Descriptor encode_fragment_request(const DatagramDigest& digest,
                                       const FragmentRequest& request) {
  const FragmentHeader& header = request.header;
  const FragmentChecksum& checksum = header.checksum;
  const EncodedFields fields{
      request.part_id,
      checksum.crc,
      checksum.type == FragmentChecksum::Type::kCrc ? checksum.expected_crc : header.min_length,
      checksum.word_sum,
      header.header_length,
      checksum.type,
      request.type,
      request.verdict,
      static_cast<std::uint8_t>((request.is_ipv6 ? kIpv6Flag : 0) |
                                (header.extent.has_more_fragments ? kMoreFragmentsFlag : 0) |
                                (header.is_ecn_capable ? kEcnCapableFlag : 0))};
  // FlowHasher examines the kind only of ICMP descriptors, so other packets pay for no test.
  return std::bit_cast<Ipv6Descriptor>(
      EncodedRequest{fields, digest, ip_protocol::kIcmpv6, PacketKind::kFragmentRequest,
                     header.extent.begin << 16U | (header.extent.end - header.extent.begin), 0});
}

std::optional<FragmentRequest> decode_fragment_request(const Ipv6Request& request) {
  EncodedFields fields{};
  std::memcpy(&fields, &request.key, sizeof fields);
  const std::uint32_t begin = request.sequence >> 16U;
  if (fields.type > FragmentRequest::Type::kReject ||
      fields.checksum_type > FragmentChecksum::Type::kCrc ||
      get_action(fields.verdict) >= Action::kSkip) {
    return std::nullopt;
  }
  const bool has_crc = fields.checksum_type == FragmentChecksum::Type::kCrc;
  const FragmentHeader header{
      .extent = {begin, begin + (request.sequence & UINT16_MAX),
                 (fields.flags & kMoreFragmentsFlag) != 0},
      .checksum = {fields.checksum_type, fields.word_sum, fields.crc,
                   has_crc ? fields.expected_crc_or_min_length : 0},
      .header_length = fields.header_length,
      .min_length = static_cast<std::uint16_t>(has_crc ? 0 : fields.expected_crc_or_min_length),
      .is_ecn_capable = (fields.flags & kEcnCapableFlag) != 0};
  return FragmentRequest{fields.type, (fields.flags & kIpv6Flag) != 0, fields.part_id, header,
                         fields.verdict};
}

}  // namespace flowring

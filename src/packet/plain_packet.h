#pragma once

#include "packet/checksum.h"
#include "packet/flow_id.h"
#include "packet/ip_header.h"
#include "packet/segment_end_cache.h"
#include "packet/tcp_udp_header.h"

namespace flowring {

template <typename Address>
Descriptor<Address> make_descriptor(const IpHeader<Address>& header, TransportHeader transport,
                                    std::uint16_t zone) {
  return {header.source_address,
          header.destination_address,
          transport.ports.source,
          transport.ports.destination,
          zone,
          header.protocol,
          transport.kind,
          transport.sequence,
          0};
}

/// The parser's common path, inline for callers that parse a batch into an array of descriptors.
/// `packet` starts at its IP header. If it is unfragmented TCP or UDP, without IP options or
/// extension headers, and has valid lengths and checksums, writes the one descriptor that decides
/// it. Otherwise returns false with any `descriptor`, and only parse_packet() can tell the result.
/// `segment_ends` may be nullptr. Its structs are not const, so GCC splits them into registers.
template <typename Address>
[[gnu::always_inline]] inline bool parse_plain_packet(PacketView packet, std::uint16_t zone,
                                                      ChecksumMode checksum_mode,
                                                      SegmentEndCache* segment_ends,
                                                      Descriptor<Address>& descriptor) {
  constexpr std::size_t kIpLength = IpHeader<Address>::kFixedLength;
  constexpr std::size_t kUdpLength = 8;
  constexpr std::size_t kTcpLength = 20;
  // After these tests, the compiler removes the bounds checks.
  if (packet.get_captured_length() < kIpLength + kUdpLength) [[unlikely]] {
    return false;
  }
  const std::uint8_t protocol = packet.read_uint8(kIsIpv6<Address> ? 6 : 9);
  if ((kIsIpv6<Address> ? packet.read_uint8(0) >> 4U != 6 : packet.read_uint8(0) != 0x45) ||
      (protocol != ip_protocol::kTcp && protocol != ip_protocol::kUdp)) [[unlikely]] {
    return false;
  }
  auto header = read_base_header<Address>(packet);
  if (header.total_length < kIpLength + kUdpLength || header.total_length > packet.get_length() ||
      header.has_zero_length_field || header.fragment_offset != 0 || header.has_more_fragments ||
      header.hop_limit <= 1 ||
      (!kIsIpv6<Address> && checksum_mode != ChecksumMode::kIgnore &&
       sum_words(packet.get_prefix(kIpLength)) % kChecksumModulus != 0)) [[unlikely]] {
    return false;
  }

  packet = packet.get_prefix(header.total_length);
  // Each protocol has its own copy of the rest, in which few values stay in registers.
  const auto parse_segment = [&](std::uint8_t known_protocol) __attribute__((always_inline)) {
    const bool is_tcp = known_protocol == ip_protocol::kTcp;
    TransportSegment segment = {packet.get_suffix(kIpLength), known_protocol, kIsIpv6<Address>};
    header.protocol = known_protocol;
    descriptor = make_descriptor(
        header, is_tcp ? parse_tcp_header(segment) : parse_udp_header(segment), zone);
    // The addresses of the pseudo-header directly precede the segment.
    if (needs_checksum(checksum_mode, known_protocol, descriptor.kind) &&
        !omits_checksum(segment) &&
        (sum_words(packet.get_suffix(kIpLength - 2 * sizeof(Address))) +
         ((known_protocol + segment.bytes.get_length()) << 8U)) %
                kChecksumModulus !=
            0) [[unlikely]] {
      return false;
    }
    if (is_tcp && segment_ends != nullptr) {
      segment_ends->apply_segment(segment.bytes, descriptor);
    }
    return true;
  };
  return protocol == ip_protocol::kUdp ? parse_segment(ip_protocol::kUdp)
                                       : packet.get_captured_length() >= kIpLength + kTcpLength &&
                                             parse_segment(ip_protocol::kTcp);
}

}  // namespace flowring

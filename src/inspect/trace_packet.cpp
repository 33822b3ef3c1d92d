#include "inspect/trace_packet.h"

#include <algorithm>
#include <vector>

namespace flowring {
namespace {

/// 32-bit words in host byte order.
using Words = std::vector<std::uint32_t>;

void append_words(std::vector<std::byte>& bytes, const Words& words) {
  for (const std::uint32_t word : words) {
    const std::uint32_t network_word = __builtin_bswap32(word);
    std::ranges::copy(to_bytes(network_word), std::back_inserter(bytes));
  }
}

Words build_transport_header(const TracePacket& packet, const RecordSummary& tuple) {
  const std::uint32_t source_port = tuple.source_port;
  const std::uint32_t destination_port = tuple.destination_port;
  const std::uint32_t ports = source_port << 16U | destination_port;
  const std::uint32_t tcp_flags = packet.tcp_flags.value_or(TracePacket::kAckFlag);
  switch (tuple.protocol) {
    case ip_protocol::kTcp:
      return {ports, packet.sequence, 0, 5U << 28U | tcp_flags << 16U, 0};
    case ip_protocol::kUdp:
      return {ports, 8U << 16U};
    case ip_protocol::kSctp:
      return {
          ports, packet.sequence, 0, std::uint32_t{packet.sctp_chunk_type} << 24U | 20U, 1, 0, 0,
          0};
    default:
      // ICMP's type, code and identifier. Other protocols have zeros in the ports.
      return {destination_port << 16U, source_port << 16U};
  }
}

/// The length field is 0, which the parser replaces with the length of the frame.
void append_packet(std::vector<std::byte>& bytes, const TracePacket& packet,
                   const RecordSummary& tuple) {
  constexpr std::uint32_t kHopLimit = 64;
  const bool is_ipv4 = tuple.ip_version == 4;
  const std::uint32_t protocol = tuple.protocol;
  append_words(bytes, is_ipv4 ? Words{0x45U << 24U, 0, kHopLimit << 24U | protocol << 16U}
                              : Words{6U << 28U, protocol << 8U | kHopLimit});
  for (const Ipv6Address& address : {tuple.source_address, tuple.destination_address}) {
    std::ranges::copy(to_bytes(address).first(is_ipv4 ? 4 : 16), std::back_inserter(bytes));
  }
  append_words(bytes, build_transport_header(packet, tuple));
}

}  // namespace

ParsedPacket parse_trace_packet(const TracePacket& packet) {
  std::vector<std::byte> bytes;
  append_packet(bytes, packet, packet.tuple);
  if (packet.quoted_tuple) {
    append_packet(bytes, packet, *packet.quoted_tuple);
  }
  return parse_packet({.link_type = 101, .bytes = bytes, .zone = packet.tuple.zone});
}

}  // namespace flowring

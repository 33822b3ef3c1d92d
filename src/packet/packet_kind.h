#pragma once

#include "flowring/descriptor.h"
#include "flowring/verdict.h"
#include "packet/ip_protocol.h"

namespace flowring {

/// Returns `descriptor.kind` without kAuthenticationHeaderFlag.
template <typename Address>
constexpr PacketKind get_kind(const Descriptor<Address>& descriptor) {
  return static_cast<PacketKind>(static_cast<unsigned>(descriptor.kind) &
                                 ~unsigned{kAuthenticationHeaderFlag});
}

template <typename Address>
constexpr bool has_authentication_header(const Descriptor<Address>& descriptor) {
  return get_kind(descriptor) != descriptor.kind;
}

template <typename Address>
constexpr void set_kind(Descriptor<Address>& descriptor, PacketKind kind, bool is_authenticated) {
  descriptor.kind = static_cast<PacketKind>(static_cast<unsigned>(kind) |
                                            (is_authenticated ? kAuthenticationHeaderFlag : 0U));
}

/// Keeps kAuthenticationHeaderFlag.
template <typename Address>
constexpr void set_kind(Descriptor<Address>& descriptor, PacketKind kind) {
  set_kind(descriptor, kind, has_authentication_header(descriptor));
}

/// Returns true for a packet that only carries data.
constexpr bool is_payload_kind(PacketKind kind) {
  return kind == PacketKind::kData || kind == PacketKind::kSctpPayload;
}

/// Returns true for a step that precedes the one that decides its packet.
constexpr bool is_lookup(PacketKind kind) {
  return kind == PacketKind::kRelatedLookup || kind == PacketKind::kSctpTagLookup;
}

/// Returns true if Descriptor::reserved is part of the packet, and becomes Request::extension.
/// Programs may leave garbage there for every other kind.
constexpr bool has_extension(PacketKind kind) { return kind == PacketKind::kSctpTaggedInitAck; }

/// Requires a TCP packet.
constexpr bool is_tcp_reset(PacketKind kind) {
  return kind == PacketKind::kTcpRst || kind == PacketKind::kTcpRstAck ||
         kind == PacketKind::kTcpRstAtSegmentEnd;
}

/// Returns false for the auxiliary steps of a packet and for commands, so each packet counts once.
constexpr bool is_counted_packet(PacketKind kind) {
  return !is_lookup(kind) && kind != PacketKind::kFragmentRequest &&
         kind != PacketKind::kDeleteRecord && kind != PacketKind::kLoadRecord;
}

/// Returns true if the policy alone decides the packet, without a record.
constexpr bool is_stateless(PacketKind kind) {
  return (kind >= PacketKind::kRelated && kind <= PacketKind::kUntracked) ||
         kind == PacketKind::kTruncated;
}

/// Converts the make_icmp_port() of a request to that of its reply.
constexpr std::uint16_t get_icmp_reply_port(std::uint16_t request_port) {
  constexpr unsigned kIcmpv4EchoType = 8;
  const unsigned request_type = request_port >> 8U;
  return make_icmp_port(
      static_cast<std::uint8_t>(request_type == kIcmpv4EchoType ? 0 : request_type + 1),
      static_cast<std::uint8_t>(request_port));
}

}  // namespace flowring

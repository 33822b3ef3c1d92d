#pragma once

#include "flowring/descriptor.h"
#include "flowring/verdict.h"
#include "packet/ip_protocol.h"

namespace flowring {

/// The kind of a preparation is that of its packet plus this number (rule 17).
inline constexpr unsigned kPreparationKindOffset = 32;

/// The reply to a re-sent packet whose record does not await it. The client replaces it with the
/// verdict of the packet's preparation.
inline constexpr Verdict kAsPreparedVerdict = make_verdict(Action::kSkip, Reason::kEstablished);

/// Returns the verdict under which a card counts `verdict`. It does not know that of a preparation.
constexpr Verdict to_counted_verdict(Verdict verdict) {
  return verdict == kAsPreparedVerdict ? make_verdict(Action::kAccept, Reason::kEstablished)
                                       : verdict;
}

constexpr bool is_preparation(PacketKind kind) { return kind > PacketKind::kDeleteFragmentRecord; }

/// Requires needs_preparation().
constexpr PacketKind to_preparation_kind(PacketKind kind) {
  return static_cast<PacketKind>(static_cast<unsigned>(kind) + kPreparationKindOffset);
}

/// Requires is_preparation().
constexpr PacketKind to_prepared_kind(PacketKind kind) {
  return static_cast<PacketKind>(static_cast<unsigned>(kind) - kPreparationKindOffset);
}

static_assert(is_preparation(to_preparation_kind(PacketKind::kTcpFin)));

/// Returns true for a step that precedes the one that decides its packet.
constexpr bool is_lookup(PacketKind kind) {
  return kind == PacketKind::kRelatedLookup || kind == PacketKind::kSctpTagLookup ||
         is_preparation(kind);
}

/// Requires a TCP packet.
constexpr bool is_tcp_reset(PacketKind kind) {
  return kind == PacketKind::kTcpRst || kind == PacketKind::kTcpRstAck ||
         kind == PacketKind::kTcpRstAtSegmentEnd;
}

/// Returns true for a FIN, an RST and an SCTP control chunk, which must not act twice (rule 17).
constexpr bool needs_preparation(PacketKind kind, std::uint8_t protocol) {
  using enum PacketKind;
  if (kind < kTcpFin) [[likely]] {
    return false;
  }
  if (protocol == ip_protocol::kTcp) {
    return kind == kTcpFin || is_tcp_reset(kind);
  }
  return protocol == ip_protocol::kSctp &&
         (kind == kSctpShutdown || kind == kSctpAbort || kind == kSctpHeartbeatRequest ||
          kind == kSctpHeartbeatAck ||
          (kind >= kSctpInit && kind < kSctpTagLookup && kind != kSctpPayload));
}

/// Returns true if `kind` is the preparation of a packet that needs one.
constexpr bool is_valid_preparation(PacketKind kind, std::uint8_t protocol) {
  return is_preparation(kind) && needs_preparation(to_prepared_kind(kind), protocol);
}

constexpr bool is_deletion(PacketKind kind) {
  return kind == PacketKind::kDeleteRecord || kind == PacketKind::kDeleteFragmentRecord;
}

/// Returns false for the auxiliary steps of a packet and for commands, so each packet counts once.
constexpr bool is_counted_packet(PacketKind kind) {
  return !is_lookup(kind) && kind != PacketKind::kFragmentVerdict && !is_deletion(kind) &&
         kind != PacketKind::kLoadRecord;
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

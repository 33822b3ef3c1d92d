#pragma once

#include <cstdint>
#include <optional>

#include "conntrack/record.h"
#include "conntrack/tcp_sequence.h"

/// The state machines of the protocols. They know neither the policy nor the address family.
namespace flowring {

/// The fields of a Request that a state machine reads.
struct PacketEvent {
  PacketKind kind;
  bool is_reversed;
  bool is_resent;
  std::uint32_t sequence;
  std::uint32_t extension = 0;
};

enum class TransitionResult : std::uint8_t {
  kValid,
  kIgnored,  ///< Like kValid, but the packet does not restart the idle timer.
  kInvalid,  ///< The packet contradicts the record, which is unchanged.
  kReopen,   ///< The record's connection is over: decide the packet as if there were none.
};

/// Apply one packet to `value`. The caller maintains kReplySeenFlag and the idle timer.
TransitionResult apply_tcp_packet(RecordValue& value, const PacketEvent& event);
TransitionResult apply_sctp_packet(RecordValue& value, const PacketEvent& event);

/// Returns the state of the record that a packet of `kind` creates, or nullopt if it creates none.
std::optional<SctpState> get_initial_sctp_state(PacketKind kind);
/// Applies the packet that has created `value`.
void apply_first_sctp_packet(RecordValue& value, const PacketEvent& event);
/// Returns true if the packet opens an association in the reply direction, and neither restarts an
/// established one nor collides with a handshake in the original direction.
bool opens_opposite_sctp_association(const RecordValue& value, const PacketEvent& event);
/// Returns true if `event.sequence` is the verification tag of the packet's direction.
bool has_valid_sctp_tag(RecordValue value, PacketEvent event);

/// TCP's final ACK is no kind of its own.
constexpr bool is_handshake_packet(PacketKind kind) {
  return kind == PacketKind::kTcpSyn || kind == PacketKind::kTcpSynAck ||
         kind == PacketKind::kSctpInit || kind == PacketKind::kSctpTagLookup ||
         kind == PacketKind::kSctpInitAck || kind == PacketKind::kSctpCookieEcho ||
         kind == PacketKind::kSctpCookieAck || kind == PacketKind::kSctpTaggedInitAck;
}

constexpr bool is_closing_packet(PacketKind kind) {
  return (kind >= PacketKind::kTcpFin && kind <= PacketKind::kTcpRstAck) ||
         kind == PacketKind::kTcpRstAtSegmentEnd || kind == PacketKind::kSctpReflected ||
         (kind >= PacketKind::kSctpShutdownAck &&
          kind <= PacketKind::kSctpReflectedShutdownComplete);
}

/// Returns true if an RST ended the connection before any reply. Linux deletes such a record. Here
/// it remains until it expires, and counts as absent.
inline bool is_aborted(const RecordValue& value) {
  return (value.state == RecordState::kClosed && !value.is_reply_seen()) ||
         is_aborted_pickup(value);
}

}  // namespace flowring

#include "conntrack/protocol_state.h"

namespace flowring {

// `max_ack` holds the verification tag of each direction, or 0, which is never a tag, if unknown.
TransitionResult apply_sctp_packet(RecordValue& value, const PacketEvent& event) {
  const bool is_peer_tag = event.kind == PacketKind::kSctpInit ||
                           event.kind == PacketKind::kSctpInitAck ||
                           event.kind == PacketKind::kSctpReflected;
  std::uint32_t& tag = value.max_ack[static_cast<std::size_t>(event.is_reversed != is_peer_tag)];
  const bool is_mismatch = tag != 0 && tag != event.sequence;
  switch (event.kind) {
    case PacketKind::kSctpInit:
    case PacketKind::kSctpInitAck:
      tag = event.sequence;
      break;
    case PacketKind::kSctpHeartbeat:
      // The association may have restarted on another path, so a mismatch makes the tag unknown.
      tag = is_mismatch ? 0 : event.sequence;
      break;
    case PacketKind::kSctpData:
    case PacketKind::kSctpReflected:
      // These never set the tag: one stray packet would make a new owner reject the real ones.
      if (is_mismatch) {
        return TransitionResult::kInvalid;
      }
      break;
    default:
      break;
  }
  return TransitionResult::kValid;
}

}  // namespace flowring

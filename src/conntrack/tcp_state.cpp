#include "conntrack/protocol_state.h"
#include "conntrack/tcp_sequence.h"

namespace flowring {
namespace {

/// How far an RST that follows its sender's data may be ahead of the peer's acknowledgements.
constexpr std::uint32_t kMaxUnacknowledgedBytes = 65535;

bool is_reply(const RecordValue& value, const PacketEvent& event) {
  return event.is_reversed != value.is_origin_reversed();
}

bool has_shared_flag(const RecordValue& value, std::uint8_t flags) {
  return (value.shared_flags & flags) != 0;
}

/// Returns true until a SYN-ACK has been seen.
bool is_opening(const RecordValue& value) { return value.state < RecordState::kSynReceived; }

/// Ends every valid transition: replaces the flags that describe the last packet.
TransitionResult finish_transition(RecordValue& value, std::uint8_t last_packet_flag = 0) {
  value.shared_flags &= ~(tcp_flags::kLastWasIgnoredSyn | tcp_flags::kLastWasOriginalReset);
  value.shared_flags |= last_packet_flag;
  value.local_flags &= ~tcp_flags::kLastWasDataPair;
  return TransitionResult::kValid;
}

TransitionResult apply_syn(RecordValue& value, const PacketEvent& event) {
  if (is_opening(value)) {
    if (is_reply(value, event)) {
      value.state = RecordState::kSynSent2;
      value.shared_flags |= tcp_flags::kSimultaneousOpen;
    }
    return finish_transition(value);
  }
  if (value.state == RecordState::kTimeWait) {
    return TransitionResult::kReopen;
  }
  if (is_reply(value, event)) {
    return TransitionResult::kInvalid;
  }
  if (value.state == RecordState::kClosed &&
      has_shared_flag(value, tcp_flags::kFinSeenPair | tcp_flags::kLastWasOriginalReset)) {
    return TransitionResult::kReopen;
  }
  // A duplicate, a forgery or a restarted client: the server's answer shows which.
  value.shared_flags &= ~tcp_flags::kSimultaneousOpen;
  return finish_transition(value, tcp_flags::kLastWasIgnoredSyn);
}

TransitionResult apply_syn_ack(RecordValue& value, const PacketEvent& event) {
  if (!is_reply(value, event)) {
    if (value.state != RecordState::kSynSent2 && value.state != RecordState::kSynReceived) {
      return TransitionResult::kInvalid;
    }
  } else if (has_shared_flag(value, tcp_flags::kLastWasIgnoredSyn)) {
    // The server has accepted the SYN, so the record's connection was over.
    value.shared_flags &= ~tcp_flags::kFinSeenPair;
    value.local_flags &= ~(tcp_flags::kAckKnownPair | tcp_flags::kInexactResetPair);
  } else if (!is_opening(value)) {
    return finish_transition(value);  // A retransmission.
  }
  value.state = RecordState::kSynReceived;
  record_acknowledgement(value, event.is_reversed, event.sequence);
  return finish_transition(value);
}

TransitionResult apply_fin(RecordValue& value, const PacketEvent& event) {
  if (is_opening(value)) {
    return TransitionResult::kInvalid;
  }
  const std::uint8_t fin_bit = select_direction_bit(tcp_flags::kFinSeenPair, event.is_reversed);
  const bool is_applied = event.is_resent && has_shared_flag(value, fin_bit);
  if (value.state <= RecordState::kEstablished) {
    value.state = RecordState::kFinWait;
  } else if (value.state < RecordState::kLastAck && !is_applied) {
    value.state = RecordState::kLastAck;
  }
  if (value.state != RecordState::kClosed) {
    value.shared_flags |= fin_bit;
  }
  return finish_transition(value);
}

RecordState get_state_after_data(const RecordValue& value, const PacketEvent& event) {
  switch (value.state) {
    case RecordState::kSynReceived:
      return is_reply(value, event) && !has_shared_flag(value, tcp_flags::kSimultaneousOpen)
                 ? value.state
                 : RecordState::kEstablished;
    case RecordState::kFinWait:
      return RecordState::kCloseWait;
    case RecordState::kLastAck:
      // The answer to an ignored SYN is a challenge ACK (RFC 5961), not the last ACK.
      return is_reply(value, event) && has_shared_flag(value, tcp_flags::kLastWasIgnoredSyn)
                 ? value.state
                 : RecordState::kTimeWait;
    case RecordState::kClosed:
      // A host that still sends data did not send the RST.
      return (value.local_flags &
              select_direction_bit(tcp_flags::kInexactResetPair, event.is_reversed)) != 0
                 ? RecordState::kEstablished
                 : value.state;
    default:
      return value.state;
  }
}

TransitionResult apply_data(RecordValue& value, const PacketEvent& event) {
  if (is_opening(value)) {
    // A server that still has an earlier connection answers a SYN with a challenge ACK.
    return is_reply(value, event) ? finish_transition(value) : TransitionResult::kInvalid;
  }
  value.state = get_state_after_data(value, event);
  if (value.state == RecordState::kEstablished) {
    value.local_flags &= ~tcp_flags::kInexactResetPair;
  }
  finish_transition(value);
  record_data_segment(value, event.is_reversed, event.sequence);
  return TransitionResult::kValid;
}

enum class ResetClass : std::uint8_t {
  kClosing,    ///< Exact, or there is nothing to compare it with.
  kAfterData,  ///< Ahead by no more than the data that its sender may just have sent.
  kAhead,      ///< Passed on for the receiver to judge (RFC 5961). The connection stays open.
  kStale,      ///< Behind data that the receiver has acknowledged.
};

ResetClass classify_reset(const RecordValue& value, const PacketEvent& event) {
  const bool is_established = value.state == RecordState::kEstablished;
  const bool is_ack_known =
      (value.local_flags & select_direction_bit(tcp_flags::kAckKnownPair, !event.is_reversed)) != 0;
  // An RST that answers a SYN has the sequence number 0, whatever the record has seen.
  if (value.state > RecordState::kEstablished || !is_ack_known ||
      has_shared_flag(value, tcp_flags::kLastWasIgnoredSyn) ||
      (event.sequence == 0 && !is_established)) {
    return ResetClass::kClosing;
  }
  const std::uint32_t distance =
      event.sequence - value.max_ack[static_cast<std::size_t>(!event.is_reversed)];
  if (distance > INT32_MAX) {
    return ResetClass::kStale;
  }
  if (distance == 0 || !is_established) {
    return ResetClass::kClosing;
  }
  const bool is_after_data = (value.local_flags & select_direction_bit(tcp_flags::kLastWasDataPair,
                                                                       event.is_reversed)) != 0;
  return is_after_data && distance <= kMaxUnacknowledgedBytes ? ResetClass::kAfterData
                                                              : ResetClass::kAhead;
}

TransitionResult apply_reset(RecordValue& value, const PacketEvent& event) {
  switch (classify_reset(value, event)) {
    case ResetClass::kStale:
      return TransitionResult::kInvalid;
    case ResetClass::kAhead:
      return finish_transition(value);
    case ResetClass::kAfterData:
      value.local_flags |= select_direction_bit(tcp_flags::kInexactResetPair, event.is_reversed);
      break;
    case ResetClass::kClosing:
      break;
  }
  value.state = RecordState::kClosed;
  return finish_transition(value, is_reply(value, event) ? 0 : tcp_flags::kLastWasOriginalReset);
}

TransitionResult apply_linux_transition(RecordValue& value, const PacketEvent& event) {
  const bool is_reset = event.kind == PacketKind::kTcpRst || event.kind == PacketKind::kTcpRstAck;
  if (is_aborted(value)) {
    return is_reset && event.is_resent ? TransitionResult::kValid : TransitionResult::kReopen;
  }
  switch (event.kind) {
    case PacketKind::kTcpSyn:
      return apply_syn(value, event);
    case PacketKind::kTcpSynAck:
      return apply_syn_ack(value, event);
    case PacketKind::kTcpFin:
      return apply_fin(value, event);
    default:
      return is_reset ? apply_reset(value, event) : apply_data(value, event);
  }
}

}  // namespace

// Stalled interface cards can deliver the first attempts of a SYN and of its SYN-ACK after the
// handshake. No ACK follows those, so the half-open timeout would end an idle connection.
TransitionResult apply_tcp_packet(RecordValue& value, const PacketEvent& event) {
  const bool was_open = value.state >= RecordState::kEstablished && !is_fully_closed(value);
  if (value.state == RecordState::kEstablished && has_shared_flag(value, tcp_flags::kRestarted)) {
    value.state = RecordState::kSynReceived;
    value.shared_flags &= ~tcp_flags::kRestarted;
  }
  const TransitionResult result = apply_linux_transition(value, event);
  if (was_open && value.state == RecordState::kSynReceived) {
    value.state = RecordState::kEstablished;
    value.shared_flags |= tcp_flags::kRestarted;
  }
  return result;
}

}  // namespace flowring

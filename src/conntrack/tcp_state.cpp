// Each comparison of sequence numbers in this file has a bit in classify_segment().

#include "conntrack/loaded_record.h"
#include "conntrack/protocol_state.h"
#include "conntrack/tcp_sequence.h"
#include "packet/packet_kind.h"

namespace flowring {
namespace {

bool is_reply(const RecordValue& value, const PacketEvent& event) {
  return event.is_reversed != value.is_origin_reversed();
}

bool has_shared_flag(const RecordValue& value, std::uint8_t flags) {
  return (value.shared_flags & flags) != 0;
}

/// Returns true until a SYN-ACK has been seen.
bool is_opening(const RecordValue& value) { return value.state < RecordState::kSynReceived; }

/// Returns true from the end of the handshake until the connection is fully closed.
bool is_open(const RecordValue& value) {
  return value.state >= RecordState::kEstablished && !is_fully_closed(value);
}

bool has_local_flag(const RecordValue& value, std::uint8_t pair, bool is_reversed) {
  return (value.local_flags & select_direction_bit(pair, is_reversed)) != 0;
}

bool is_ack_known(const RecordValue& value, bool is_reversed) {
  return value.max_ack[static_cast<std::size_t>(is_reversed)] != 0 ||
         has_local_flag(value, tcp_flags::kAckCurrentPair, is_reversed);
}

/// Advances `max_ack`, unless the packet's number is further ahead than TCP's largest window.
void record_acknowledgement(RecordValue& value, const PacketEvent& event) {
  std::uint32_t& max_ack = value.max_ack[static_cast<std::size_t>(event.is_reversed)];
  if (!is_ack_known(value, event.is_reversed) || event.sequence - max_ack < kMaxTcpWindow) {
    max_ack = event.sequence;
    value.local_flags |= select_direction_bit(tcp_flags::kAckCurrentPair, event.is_reversed);
  }
}

/// A host that still sends did not send the RST, or has answered it with a challenge ACK (RFC
/// 5961). If the segment only crossed a right RST, the RST's sender answers it with an exact one.
void undo_provisional_reset(RecordValue& value) {
  if (value.state == RecordState::kClosed) {
    value.local_flags &= ~tcp_flags::kProvisionalReset;
  }
}

/// Ends every valid transition: replaces the flags that describe the last packet.
TransitionResult finish_transition(RecordValue& value, std::uint8_t last_packet_flag = 0) {
  value.shared_flags &= ~(tcp_flags::kLastWasIgnoredSyn | tcp_flags::kLastWasOriginalReset);
  value.shared_flags |= last_packet_flag;
  if (value.state != RecordState::kClosed) {
    value.local_flags &= ~tcp_flags::kLastWasChallengeAck;
  }
  return TransitionResult::kValid;
}

/// Ends the transition of a SYN or SYN-ACK that leaves the state unchanged.
TransitionResult ignore_handshake_packet(RecordValue& value, std::uint8_t last_packet_flag = 0) {
  finish_transition(value, last_packet_flag);
  return is_fully_closed(value) ? TransitionResult::kIgnored : TransitionResult::kValid;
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
  const bool has_fin_before_reset = has_shared_flag(value, tcp_flags::kFinSeenPair) &&
                                    (value.local_flags & tcp_flags::kFinsFollowReset) == 0;
  if (value.state == RecordState::kClosed &&
      (has_fin_before_reset || has_shared_flag(value, tcp_flags::kLastWasOriginalReset))) {
    return TransitionResult::kReopen;
  }
  // A duplicate, a forgery or a restarted client: the server's answer shows which.
  if (value.state < RecordState::kLastAck) {
    value.shared_flags &= ~tcp_flags::kSimultaneousOpen;
  }
  return ignore_handshake_packet(value, tcp_flags::kLastWasIgnoredSyn);
}

TransitionResult apply_syn_ack(RecordValue& value, const PacketEvent& event) {
  if (!is_reply(value, event)) {
    if (value.state != RecordState::kSynSent2 && value.state != RecordState::kSynReceived) {
      return TransitionResult::kInvalid;
    }
  } else if (has_shared_flag(value, tcp_flags::kLastWasIgnoredSyn)) {
    // The server has accepted the SYN, so the record's connection was over.
    value.shared_flags &= ~(tcp_flags::kFinSeenPair | tcp_flags::kUnverifiedReset);
    value.local_flags &= ~(tcp_flags::kAckCurrentPair | tcp_flags::kProvisionalReset);
    value.extra_flags &= ~RecordValue::kLostAcksFlag;
    value.max_ack = {};
  } else if (!is_opening(value)) {
    return ignore_handshake_packet(value);  // A retransmission.
  }
  value.state = RecordState::kSynReceived;
  record_acknowledgement(value, event);
  return finish_transition(value);
}

TransitionResult apply_fin(RecordValue& value, const PacketEvent& event) {
  if (is_opening(value)) {
    return TransitionResult::kInvalid;
  }
  undo_provisional_reset(value);
  record_acknowledgement(value, event);
  const std::uint8_t fin_bit = select_direction_bit(tcp_flags::kFinSeenPair, event.is_reversed);
  if (value.state <= RecordState::kEstablished) {
    value.state = RecordState::kFinWait;
  } else if (value.state < RecordState::kLastAck) {
    value.state = RecordState::kLastAck;
    value.shared_flags &= ~tcp_flags::kSimultaneousOpen;  // The bit is kLoadedClosed from here on.
  }
  if (value.state != RecordState::kClosed || has_shared_flag(value, tcp_flags::kFinSeenPair)) {
    value.shared_flags |= fin_bit;
  } else if (has_unverified_reset(value) || value.is_listed()) {
    value.shared_flags |= fin_bit;
    value.local_flags |= tcp_flags::kFinsFollowReset;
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
      return RecordState::kTimeWait;
    default:
      return value.state;
  }
}

/// In kLastAck, the answer to an ignored SYN is a challenge ACK (RFC 5961), not the last ACK.
bool is_challenge_ack(const RecordValue& value, const PacketEvent& event) {
  return value.state == RecordState::kLastAck && is_reply(value, event) &&
         has_shared_flag(value, tcp_flags::kLastWasIgnoredSyn) &&
         (value.local_flags & tcp_flags::kLastWasChallengeAck) == 0;
}

TransitionResult apply_data(RecordValue& value, const PacketEvent& event) {
  if (is_opening(value)) {
    // A server that still has an earlier connection answers a SYN with a challenge ACK.
    return is_reply(value, event) ? finish_transition(value) : TransitionResult::kInvalid;
  }
  undo_provisional_reset(value);
  record_acknowledgement(value, event);
  if (is_challenge_ack(value, event)) {
    // It may be a late ACK instead, so a SYN-ACK still restarts the connection.
    value.local_flags |= tcp_flags::kLastWasChallengeAck;
    return TransitionResult::kValid;
  }
  value.state = get_state_after_data(value, event);
  return finish_transition(value);
}

/// How an RST's sequence number relates to the acknowledgements of its receiver.
enum class ResetClass : std::uint8_t {
  kExact,      ///< It equals the last one, or is the end of the data that they do not cover yet.
  kPlausible,  ///< It answers a SYN, or follows its sender's FIN and is slightly ahead.
  kUnverified,
  kStale,  ///< Behind data that the receiver has acknowledged.
};

ResetClass classify_reset(const RecordValue& value, const PacketEvent& event) {
  if (event.sequence == 0 && is_reply(value, event) &&
      has_shared_flag(value, tcp_flags::kLastWasIgnoredSyn)) {
    return ResetClass::kPlausible;
  }
  if (!is_ack_known(value, !event.is_reversed)) {
    return ResetClass::kUnverified;
  }
  const bool is_at_segment_end = event.kind == PacketKind::kTcpRstAtSegmentEnd;
  const std::uint32_t distance =
      event.sequence - value.max_ack[static_cast<std::size_t>(!event.is_reversed)];
  if (distance > INT32_MAX) {
    // No valid ACK is beyond the segment end, but one of the tuple's previous connection can be.
    return is_at_segment_end ? ResetClass::kUnverified : ResetClass::kStale;
  }
  // After a failover, even a number that a later ACK has confirmed may be that of a duplicate.
  if (distance > kMaxUnacknowledgedBytes || value.has_lost_acks()) {
    return ResetClass::kUnverified;
  }
  if (is_at_segment_end) {
    return ResetClass::kExact;
  }
  if (!has_local_flag(value, tcp_flags::kAckCurrentPair, !event.is_reversed)) {
    return ResetClass::kUnverified;  // The number may have advanced on a failed owner.
  }
  if (distance == 0) {
    return ResetClass::kExact;
  }
  return has_shared_flag(value, select_direction_bit(tcp_flags::kFinSeenPair, event.is_reversed))
             ? ResetClass::kPlausible
             : ResetClass::kUnverified;
}

TransitionResult apply_reset(RecordValue& value, const PacketEvent& event, bool was_open) {
  const ResetClass reset_class = classify_reset(value, event);
  const bool is_established = value.state == RecordState::kEstablished;
  const bool is_checked_by_linux = value.state <= RecordState::kEstablished &&
                                   !has_shared_flag(value, tcp_flags::kLastWasIgnoredSyn) &&
                                   is_ack_known(value, !event.is_reversed) &&
                                   (is_established || event.sequence != 0);
  if (is_checked_by_linux && reset_class == ResetClass::kStale) {
    return TransitionResult::kInvalid;
  }
  // In a handshake, the end of the SYN-ACK also verifies the server's RST.
  const bool is_unverified_refusal = value.state == RecordState::kSynReceived &&
                                     is_reply(value, event) && reset_class != ResetClass::kExact &&
                                     event.kind != PacketKind::kTcpRstAtSegmentEnd;
  if (is_unverified_refusal && event.kind == PacketKind::kTcpRst) {
    return TransitionResult::kValid;
  }
  if (is_checked_by_linux && is_established && reset_class != ResetClass::kExact) {
    return finish_transition(value);  // The receiver judges it (RFC 5961).
  }
  if (reset_class == ResetClass::kExact || value.state != RecordState::kClosed) {
    value.shared_flags &= ~tcp_flags::kUnverifiedReset;
    value.local_flags &= ~tcp_flags::kProvisionalReset;
  }
  if (reset_class != ResetClass::kExact && was_open) {
    value.shared_flags |= tcp_flags::kUnverifiedReset;
    value.local_flags |= reset_class == ResetClass::kPlausible ? tcp_flags::kProvisionalReset : 0;
  } else if (is_unverified_refusal) {
    // Linux checks its acknowledgement number, which the descriptor lacks.
    value.shared_flags |= tcp_flags::kUnverifiedReset;
    value.local_flags |= tcp_flags::kProvisionalReset;
  }
  if (value.state != RecordState::kClosed) {
    const bool is_loaded_half_closed = was_open && value.state > RecordState::kEstablished &&
                                       !has_shared_flag(value, tcp_flags::kFinSeenPair);
    value.state = RecordState::kClosed;
    value.local_flags &= ~tcp_flags::kFinsFollowReset;
    value.local_flags |= is_loaded_half_closed ? tcp_flags::kLoadedHalfClosed : 0;
  }
  return finish_transition(value, is_reply(value, event) ? 0 : tcp_flags::kLastWasOriginalReset);
}

TransitionResult apply_linux_transition(RecordValue& value, const PacketEvent& event,
                                        bool was_open) {
  if (is_aborted(value)) {
    return TransitionResult::kReopen;
  }
  switch (event.kind) {
    case PacketKind::kTcpSyn:
      return apply_syn(value, event);
    case PacketKind::kTcpSynAck:
      return apply_syn_ack(value, event);
    case PacketKind::kTcpFin:
      return apply_fin(value, event);
    default:
      return is_tcp_reset(event.kind) ? apply_reset(value, event, was_open)
                                      : apply_data(value, event);
  }
}

/// Only a reply confirms a record that was picked up, so a flood stays within the unconfirmed
/// quota.
TransitionResult apply_packet_after_pickup(RecordValue& value, const PacketEvent& event) {
  if (is_aborted(value)) {
    return TransitionResult::kReopen;
  }
  if (event.kind == PacketKind::kTcpSyn) {
    return is_reply(value, event) ? TransitionResult::kInvalid : TransitionResult::kReopen;
  }
  if (!is_reply(value, event)) {
    if (is_tcp_reset(event.kind)) {
      value.shared_flags |= tcp_flags::kLastWasOriginalReset;
    } else if (event.kind != PacketKind::kTcpSynAck) {
      record_acknowledgement(value, event);  // Verifies the RST of a peer without the connection.
      if (event.kind != PacketKind::kData) {
        value.shared_flags |= select_direction_bit(tcp_flags::kFinSeenPair, event.is_reversed);
      }
    }
    return TransitionResult::kValid;
  }
  RecordValue confirmed_value = value;
  confirmed_value.state = has_shared_flag(value, tcp_flags::kFinSeenPair)
                              ? RecordState::kFinWait
                              : RecordState::kEstablished;
  confirmed_value.shared_flags |= RecordValue::kReplySeenFlag;
  const TransitionResult result = apply_linux_transition(confirmed_value, event, true);
  value = result == TransitionResult::kInvalid ? value : confirmed_value;
  return result;
}

}  // namespace

// Stalled interface cards can deliver the first attempts of a SYN and of its SYN-ACK after the
// handshake. No ACK follows those, so the half-open timeout would end an idle connection.
TransitionResult apply_tcp_packet(RecordValue& value, const PacketEvent& event) {
  if (value.state == RecordState::kUnreplied) [[unlikely]] {
    return apply_packet_after_pickup(value, event);
  }
  const bool was_open = is_open(value);
  // is_open() also holds after a listed half-closed connection's next FIN.
  const bool restarts_as_established =
      was_open && !(value.is_listed() && is_listed_as_closed(value));
  const bool had_saved_acks = has_saved_acks(value);
  const auto previous_acks = value.max_ack;
  if (had_saved_acks) {
    value.local_flags = (value.local_flags & ~tcp_flags::kAcksSaved) | tcp_flags::kAckCurrentPair;
  }
  if (value.state == RecordState::kEstablished && has_shared_flag(value, tcp_flags::kRestarted)) {
    value.state = RecordState::kSynReceived;
    value.shared_flags &= ~tcp_flags::kRestarted;
  }
  const bool was_in_handshake = value.state == RecordState::kSynReceived;
  const TransitionResult result = apply_linux_transition(value, event, was_open);
  // The end of a handshake is a write anyway.
  if (can_save_acks(value) &&
      (was_in_handshake || (had_saved_acks && value.max_ack == previous_acks))) {
    value.local_flags |= tcp_flags::kAcksSaved;
  }
  if (restarts_as_established && value.state == RecordState::kSynReceived) {
    value.state = RecordState::kEstablished;
    value.shared_flags |= tcp_flags::kRestarted;
  }
  return result;
}

}  // namespace flowring

#pragma once

#include <cstdint>

#include "conntrack/record.h"

namespace flowring {

/// The part of a connection's life that a state belongs to, whatever the protocol.
enum class ConnectionPhase : std::uint8_t { kOpening, kOpen, kClosing, kClosed };

inline ConnectionPhase get_sctp_phase(const RecordValue& value) {
  const SctpState state = get_sctp_state(value.state);
  if (state == SctpState::kClosed && (value.local_flags & sctp_flags::kOriginIsOpening) == 0) {
    return ConnectionPhase::kClosed;
  }
  if (state >= SctpState::kShutdownSent && state <= SctpState::kShutdownAckSent) {
    return ConnectionPhase::kClosing;
  }
  return state == SctpState::kEstablished && is_sctp_assured(value.state)
             ? ConnectionPhase::kOpen
             : ConnectionPhase::kOpening;
}

inline ConnectionPhase get_phase(const RecordValue& value) {
  switch (value.state) {
    case RecordState::kUnreplied:
    case RecordState::kSynSent:
    case RecordState::kSynSent2:
    case RecordState::kSynReceived:
      return ConnectionPhase::kOpening;
    case RecordState::kFinWait:
    case RecordState::kCloseWait:
      return ConnectionPhase::kClosing;
    case RecordState::kLastAck:
    case RecordState::kTimeWait:
    case RecordState::kClosed:
      return ConnectionPhase::kClosed;
    default:
      return is_sctp_state(value.state) ? get_sctp_phase(value) : ConnectionPhase::kOpen;
  }
}

}  // namespace flowring

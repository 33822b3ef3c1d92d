#include "simulation/checks/connection_model.h"

#include <algorithm>
#include <utility>

namespace flowring::simulation {

std::uint64_t ConnectionModel::encode_state() const {
  std::uint64_t state = 0;
  for (const unsigned byte :
       {static_cast<unsigned>(phase_), static_cast<unsigned>(reset_certainty_),
        unsigned{server_ack_index_} << 4U | client_ack_index_, unsigned{saved_ack_index_}}) {
    state = state << 8U | byte;
  }
  for (const bool flag :
       {is_opened_by_server_, has_reply_, has_client_fin_, has_server_fin_, follows_ignored_syn_,
        follows_reset_, has_challenge_ack_, is_restarted_, is_server_ack_current_,
        has_initial_acks_, has_fin_before_reset_, has_lost_acks_}) {
    state = state << 1U | static_cast<unsigned>(flag);
  }
  return state;
}

std::vector<ConnectionModel> ConnectionModel::list_failover_states(bool is_rollback,
                                                                   bool is_merge) const {
  if (has_initial_acks_ && !is_rollback && !is_merge) {
    return {*this};
  }
  // The last reachable card also keeps the advances between pairs to itself.
  const std::uint8_t min_ack_index = is_rollback ? saved_ack_index_ : get_ack_pair_index();
  std::vector<ConnectionModel> states;
  for (std::uint8_t ack_index = min_ack_index; ack_index <= server_ack_index_; ++ack_index) {
    ConnectionModel& state = states.emplace_back(*this);
    state.is_server_ack_current_ = state.has_initial_acks_ = false;
    state.has_lost_acks_ = is_past_handshake();
    state.server_ack_index_ = ack_index;
  }
  return states;
}

ConnectionModel::Outcome ConnectionModel::apply_packet(FlowType type, const Packet& packet) {
  switch (packet.kind) {
    case PacketKind::kRelatedLookup:
      return {has_connection() ? kAcceptEstablished : kDropUnknown};
    case PacketKind::kDeleteRecord: {
      const Verdict verdict = has_record() ? kAcceptEstablished : kDropUnknown;
      *this = {};
      return {verdict};
    }
    default:
      break;
  }
  if (!has_connection() || is_reopened_by(packet)) {
    return open_connection(type, packet);
  }
  if (is_invalid(packet)) {
    return {kDropInvalid};
  }
  if (type == FlowType::kTcp) {
    advance_tcp_phase(packet);
  }
  return accept_packet(packet);
}

bool ConnectionModel::is_invalid(const Packet& packet) const {
  if (phase_ == Phase::kSynSent) {
    return packet.kind == PacketKind::kTcpFin ||
           (packet.kind == PacketKind::kData && !packet.is_from_server);
  }
  return packet.kind == PacketKind::kTcpRst && phase_ <= Phase::kEstablished &&
         !follows_ignored_syn_ && packet.sequence < kAckNumbers[server_ack_index_];
}

ConnectionModel::Outcome ConnectionModel::open_connection(FlowType type, const Packet& packet) {
  if (type == FlowType::kTcp && packet.kind != PacketKind::kTcpSyn) {
    return {kDropUnknown};
  }
  *this = {};
  phase_ = type == FlowType::kTcp ? Phase::kSynSent : Phase::kUdp;
  is_opened_by_server_ = packet.is_from_server;
  return accept_packet(packet);
}

ConnectionModel::Outcome ConnectionModel::accept_packet(const Packet& packet) {
  has_reply_ = has_reply_ || packet.is_from_server != is_opened_by_server_;
  const bool is_handshake =
      packet.kind == PacketKind::kTcpSyn || packet.kind == PacketKind::kTcpSynAck;
  return {has_reply_ ? kAcceptEstablished : kAcceptNew, !is_handshake || !is_closed()};
}

bool ConnectionModel::is_reopened_by(const Packet& packet) const {
  return packet.kind == PacketKind::kTcpSyn &&
         (phase_ == Phase::kTimeWait ||
          (phase_ == Phase::kReset && (follows_reset_ || has_fin_before_reset_)));
}

void ConnectionModel::advance_tcp_phase(const Packet& packet) {
  if (packet.is_reset()) {
    apply_reset(packet);
  } else if (packet.kind == PacketKind::kTcpSynAck) {
    apply_syn_ack(packet);
  } else if (packet.kind == PacketKind::kTcpFin) {
    apply_fin(packet);
  } else if (packet.kind == PacketKind::kData && phase_ != Phase::kSynSent) {
    apply_data(packet);
  }
  is_restarted_ = is_restarted_ && phase_ == Phase::kEstablished;
  has_initial_acks_ = has_initial_acks_ && phase_ == Phase::kEstablished && !is_restarted_;
  has_challenge_ack_ =
      has_challenge_ack_ && phase_ == Phase::kLastAck && packet.kind == PacketKind::kData;
  follows_ignored_syn_ =
      has_challenge_ack_ || (packet.kind == PacketKind::kTcpSyn && phase_ != Phase::kSynSent);
  follows_reset_ = packet.is_reset() && phase_ == Phase::kReset;
}

ConnectionModel::Certainty ConnectionModel::get_reset_certainty(const Packet& packet) const {
  const std::uint32_t distance = packet.sequence - kAckNumbers[server_ack_index_];
  if (distance > 65535 || has_lost_acks_) {
    return Certainty::kNone;
  }
  if (packet.kind == PacketKind::kTcpRstAtSegmentEnd || (is_server_ack_current_ && distance == 0)) {
    return Certainty::kCertain;
  }
  return is_server_ack_current_ && has_client_fin_ ? Certainty::kProvisional : Certainty::kNone;
}

void ConnectionModel::apply_reset(const Packet& packet) {
  const Certainty certainty = get_reset_certainty(packet);
  const bool is_checked = phase_ == Phase::kEstablished && !is_restarted_ && !follows_ignored_syn_;
  if (certainty != Certainty::kCertain && is_checked) {
    return;
  }
  if (is_open() || certainty == Certainty::kCertain) {
    reset_certainty_ = certainty;
  }
  has_fin_before_reset_ = phase_ == Phase::kReset ? has_fin_before_reset_ : has_fin();
  phase_ = Phase::kReset;
}

void ConnectionModel::apply_syn_ack(const Packet& packet) {
  if (phase_ != Phase::kSynSent && !follows_ignored_syn_) {
    return;
  }
  is_restarted_ = is_open();
  phase_ = is_restarted_ ? Phase::kEstablished : Phase::kSynReceived;
  has_client_fin_ = has_server_fin_ = has_fin_before_reset_ = has_lost_acks_ = false;
  reset_certainty_ = Certainty::kCertain;
  server_ack_index_ = client_ack_index_ = saved_ack_index_ = 0;
  apply_acknowledgement(packet);
}

void ConnectionModel::apply_fin(const Packet& packet) {
  apply_acknowledgement(packet);
  bool& has_sender_fin = packet.is_from_server ? has_server_fin_ : has_client_fin_;
  if (phase_ < Phase::kFinWait) {
    phase_ = Phase::kFinWait;
  } else if (phase_ == Phase::kFinWait) {
    phase_ = Phase::kLastAck;
  }
  has_sender_fin = has_fin() || phase_ != Phase::kReset || reset_certainty_ == Certainty::kNone;
}

void ConnectionModel::apply_data(const Packet& packet) {
  apply_acknowledgement(packet);
  is_restarted_ = is_restarted_ && packet.is_from_server;
  if (phase_ == Phase::kSynReceived && !packet.is_from_server) {
    phase_ = Phase::kEstablished;
    has_initial_acks_ = is_server_ack_current_;
  } else if (phase_ == Phase::kLastAck) {
    has_challenge_ack_ = packet.is_from_server && follows_ignored_syn_ && !has_challenge_ack_;
    phase_ = has_challenge_ack_ ? phase_ : Phase::kTimeWait;
  }
}

void ConnectionModel::apply_acknowledgement(const Packet& packet) {
  if (reset_certainty_ == Certainty::kProvisional) {
    reset_certainty_ = Certainty::kNone;
  }
  std::uint8_t& ack_index = packet.is_from_server ? server_ack_index_ : client_ack_index_;
  if (packet.sequence >= kAckNumbers[ack_index]) {
    has_initial_acks_ = has_initial_acks_ && packet.sequence == kAckNumbers[ack_index];
    ack_index = static_cast<std::uint8_t>(std::ranges::find(kAckNumbers, packet.sequence) -
                                          kAckNumbers.begin());
    is_server_ack_current_ = is_server_ack_current_ || packet.is_from_server;
  }
}

Duration ConnectionModel::get_idle_timeout(const Timeouts& timeouts) const {
  using std::chrono::milliseconds;
  switch (phase_) {
    case Phase::kUdp:
      return milliseconds(has_reply_ ? timeouts.udp_replied_ms : timeouts.udp_unreplied_ms);
    case Phase::kSynSent:
    case Phase::kSynReceived:
      return milliseconds(timeouts.tcp_half_open_ms);
    default:
      if (is_closed()) {
        return milliseconds(timeouts.tcp_closed_ms);
      }
      return milliseconds(has_fin() ? timeouts.tcp_half_closed_ms : timeouts.tcp_established_ms);
  }
}

}  // namespace flowring::simulation

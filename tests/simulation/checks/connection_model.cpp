#include "simulation/checks/connection_model.h"

#include <bit>

namespace flowring::simulation {

std::uint64_t ConnectionModel::encode_state() const { return std::bit_cast<std::uint64_t>(*this); }

ConnectionModel::Outcome ConnectionModel::apply_packet(FlowType type, const Packet& packet,
                                                       bool is_resent) {
  switch (packet.kind) {
    case PacketKind::kRelatedLookup:
      return {has_connection() ? kAcceptEstablished : kDropUnknown};
    case PacketKind::kDeleteRecord: {
      const Verdict verdict = has_record() ? kAcceptEstablished : kDropUnknown;
      *this = {};
      return {verdict};
    }
    case PacketKind::kLaterFragment:
      return {has_record() ? fragment_verdict_ : kDropUnknown};
    case PacketKind::kFragmentVerdict:
      phase_ = Phase::kFragment;
      fragment_verdict_ = static_cast<Verdict>(packet.sequence);
      return {kAcceptEstablished, true};
    default:
      break;
  }
  const bool repeats_reset = has_record() && is_resent && packet.kind == PacketKind::kTcpRst;
  if ((!has_connection() && !repeats_reset) || is_reopened_by(packet)) {
    return open_connection(type, packet);
  }
  if (phase_ == Phase::kSynSent && (packet.kind == PacketKind::kTcpFin ||
                                    (packet.kind == PacketKind::kData && !packet.is_from_server))) {
    return {kDropInvalid};
  }
  if (type == FlowType::kTcp) {
    advance_tcp_phase(packet, is_resent);
  }
  return accept_packet(packet);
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
  return {has_reply_ ? kAcceptEstablished : kAcceptNew, true};
}

bool ConnectionModel::is_reopened_by(const Packet& packet) const {
  return packet.kind == PacketKind::kTcpSyn &&
         (phase_ == Phase::kTimeWait ||
          (phase_ == Phase::kReset && (follows_reset_ || has_fin_[0] || has_fin_[1])));
}

void ConnectionModel::advance_tcp_phase(const Packet& packet, bool is_resent) {
  if (packet.kind == PacketKind::kTcpRst) {
    phase_ = Phase::kReset;
  } else if (packet.kind == PacketKind::kTcpSynAck) {
    if (phase_ == Phase::kSynSent || follows_ignored_syn_) {
      phase_ =
          phase_ >= Phase::kEstablished && !is_closed() ? Phase::kEstablished : Phase::kSynReceived;
      has_fin_ = {};
    }
  } else if (packet.kind == PacketKind::kTcpFin && phase_ != Phase::kReset) {
    bool& has_fin = has_fin_[packet.is_from_server ? 1 : 0];
    if (phase_ < Phase::kFinWait) {
      phase_ = Phase::kFinWait;
    } else if (phase_ == Phase::kFinWait && !(is_resent && has_fin)) {
      phase_ = Phase::kLastAck;
    }
    has_fin = true;
  } else if (packet.kind == PacketKind::kData) {
    if (phase_ == Phase::kSynReceived && !packet.is_from_server) {
      phase_ = Phase::kEstablished;
    } else if (phase_ == Phase::kLastAck && !(packet.is_from_server && follows_ignored_syn_)) {
      phase_ = Phase::kTimeWait;
    }
  }
  follows_ignored_syn_ = packet.kind == PacketKind::kTcpSyn && phase_ != Phase::kSynSent;
  follows_reset_ = packet.kind == PacketKind::kTcpRst;
}

Duration ConnectionModel::get_idle_timeout(const Timeouts& timeouts) const {
  using std::chrono::milliseconds;
  switch (phase_) {
    case Phase::kFragment:
      return milliseconds(timeouts.fragment_record_ms);
    case Phase::kUdp:
      return milliseconds(has_reply_ ? timeouts.udp_replied_ms : timeouts.udp_unreplied_ms);
    case Phase::kSynSent:
    case Phase::kSynReceived:
      return milliseconds(timeouts.tcp_half_open_ms);
    case Phase::kEstablished:
      return milliseconds(timeouts.tcp_established_ms);
    default:
      return milliseconds(is_closed() ? timeouts.tcp_closed_ms : timeouts.tcp_half_closed_ms);
  }
}

}  // namespace flowring::simulation

#pragma once

#include "conntrack/timeouts.h"
#include "simulation/checks/history.h"

namespace flowring::simulation {

/// The sequential specification of one key, for the packets that the simulator sends: a SYN or an
/// exact RST only from the client, and a SYN-ACK only from the server. It uses no product code.
class ConnectionModel {
 public:
  struct Outcome {
    Verdict verdict;
    bool restarts_idle_timer = false;
  };

  /// Decides `packet` under a policy that permits the flow.
  Outcome apply_packet(FlowType type, const Packet& packet, bool is_resent);
  bool has_record() const { return phase_ != Phase::kAbsent; }
  bool is_past_handshake() const { return phase_ >= Phase::kEstablished; }
  Duration get_idle_timeout(const Timeouts& timeouts) const;
  /// Returns a value that is equal exactly for equal states.
  std::uint64_t encode_state() const;

 private:
  enum class Phase : std::uint8_t {
    kAbsent,
    kFragment,
    kUdp,
    kSynSent,
    kSynReceived,
    kEstablished,
    kFinWait,
    kLastAck,
    kTimeWait,
    kReset,
  };

  /// A connection that was reset before any reply keeps a record, but acts as absent.
  bool has_connection() const { return has_record() && (phase_ != Phase::kReset || has_reply_); }
  bool is_closed() const { return phase_ == Phase::kReset || (has_fin_[0] && has_fin_[1]); }
  Outcome open_connection(FlowType type, const Packet& packet);
  Outcome accept_packet(const Packet& packet);
  bool is_reopened_by(const Packet& packet) const;
  void advance_tcp_phase(const Packet& packet, bool is_resent);

  Phase phase_ = Phase::kAbsent;
  bool is_opened_by_server_ = false;
  bool has_reply_ = false;
  /// By Packet::is_from_server.
  std::array<bool, 2> has_fin_{};
  bool follows_ignored_syn_ = false;
  bool follows_reset_ = false;
  Verdict fragment_verdict_{};
};

}  // namespace flowring::simulation

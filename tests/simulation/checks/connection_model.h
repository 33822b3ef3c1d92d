#pragma once

#include "conntrack/timeouts.h"
#include "simulation/checks/history.h"

namespace flowring::simulation {

/// The sequential specification of one key, for the packets that the simulator sends: a SYN or an
/// RST only from the client, and a SYN-ACK only from the server. It uses no product code.
class ConnectionModel {
 public:
  struct Outcome {
    Verdict verdict;
    bool restarts_idle_timer = false;
  };

  /// Decides `packet` under a policy that permits the flow.
  Outcome apply_packet(FlowType type, const Packet& packet);
  /// Records that every copy has the server's number, if it has left the pair of `previous`.
  void save_ack_advance(const ConnectionModel& previous) {
    if (get_ack_pair_index() != previous.get_ack_pair_index()) {
      saved_ack_index_ = get_ack_pair_index();
    }
  }
  /// Returns the states that a failover can leave.
  std::vector<ConnectionModel> list_failover_states(bool is_rollback, bool is_merge) const;
  /// Returns the state once every segment from before the last failover has left the network.
  ConnectionModel end_segment_lifetime() const {
    ConnectionModel model = *this;
    model.has_lost_acks_ = false;
    return model;
  }
  bool has_record() const { return phase_ != Phase::kAbsent; }
  bool is_past_handshake() const { return phase_ >= Phase::kEstablished; }
  Duration get_idle_timeout(const Timeouts& timeouts) const;
  /// Returns a value that is equal exactly for equal states.
  std::uint64_t encode_state() const;

 private:
  enum class Phase : std::uint8_t {
    kAbsent,
    kUdp,
    kSynSent,
    kSynReceived,
    kEstablished,
    kFinWait,
    kLastAck,
    kTimeWait,
    kReset,
  };

  /// How certain it is that an RST ended the connection.
  enum class Certainty : std::uint8_t { kCertain, kProvisional, kNone };

  /// A connection that was reset before any reply keeps a record, but acts as absent.
  bool has_connection() const { return has_record() && (phase_ != Phase::kReset || has_reply_); }
  bool has_fin() const { return has_client_fin_ || has_server_fin_; }
  bool is_closed() const {
    return (phase_ == Phase::kReset && reset_certainty_ != Certainty::kNone) ||
           (has_client_fin_ && has_server_fin_);
  }
  bool is_open() const { return is_past_handshake() && !is_closed(); }
  /// Returns the index of the first number in the pair of `server_ack_index_`.
  std::uint8_t get_ack_pair_index() const { return server_ack_index_ - server_ack_index_ % 2; }
  bool is_invalid(const Packet& packet) const;
  Certainty get_reset_certainty(const Packet& packet) const;
  void apply_reset(const Packet& packet);
  void apply_syn_ack(const Packet& packet);
  void apply_fin(const Packet& packet);
  void apply_data(const Packet& packet);
  void apply_acknowledgement(const Packet& packet);
  Outcome open_connection(FlowType type, const Packet& packet);
  Outcome accept_packet(const Packet& packet);
  bool is_reopened_by(const Packet& packet) const;
  void advance_tcp_phase(const Packet& packet);

  Phase phase_ = Phase::kAbsent;
  Certainty reset_certainty_ = Certainty::kCertain;
  bool is_opened_by_server_ = false;
  bool has_reply_ = false;
  bool has_client_fin_ = false;
  bool has_server_fin_ = false;
  bool has_fin_before_reset_ = false;
  bool follows_ignored_syn_ = false;
  bool follows_reset_ = false;
  /// Only in kLastAck: the server has answered an ignored SYN.
  bool has_challenge_ack_ = false;
  /// A repeated handshake awaits its last ACK.
  bool is_restarted_ = false;
  bool is_server_ack_current_ = false;
  /// No acknowledgement number has advanced since the handshake, so a failover loses none.
  bool has_initial_acks_ = false;
  /// A failover has lost an acknowledgement number, so that no RST is verified.
  bool has_lost_acks_ = false;
  /// Indexes into kAckNumbers.
  std::uint8_t server_ack_index_ = 0;
  std::uint8_t client_ack_index_ = 0;
  /// A lower bound on `server_ack_index_` after a rollback.
  std::uint8_t saved_ack_index_ = 0;
};

}  // namespace flowring::simulation

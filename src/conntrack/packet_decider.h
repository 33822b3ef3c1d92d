#pragma once

#include <algorithm>
#include <utility>

#include "conntrack/connection_phase.h"
#include "conntrack/dns_flow.h"
#include "conntrack/loaded_record.h"
#include "conntrack/protocol_state.h"
#include "conntrack/record_policy.h"
#include "packet/ip_protocol.h"

namespace flowring {

inline constexpr Verdict kFoundVerdict = make_verdict(Action::kAccept, Reason::kEstablished);
inline constexpr Verdict kNotFoundVerdict = make_verdict(Action::kDrop, Reason::kUnknown);

/// Returns true if a flow of `protocol` can contain a packet of `kind`.
template <typename Address>
bool is_flow_packet(PacketKind kind, std::uint8_t protocol) {
  switch (protocol) {
    case ip_protocol::kTcp:
      return kind <= PacketKind::kTcpRstAck || kind == PacketKind::kTcpRstAtSegmentEnd;
    case ip_protocol::kIcmpOf<Address>:
      return kind == PacketKind::kIcmpRequest || kind == PacketKind::kIcmpReply;
    case ip_protocol::kSctp:
      return kind == PacketKind::kData || kind == PacketKind::kSctpShutdown ||
             kind == PacketKind::kSctpAbort || kind == PacketKind::kSctpHeartbeatRequest ||
             kind == PacketKind::kSctpHeartbeatAck || kind == PacketKind::kSctpBundledHeartbeat ||
             kind == PacketKind::kSctpTaggedInitAck ||
             (kind >= PacketKind::kSctpInit && kind < PacketKind::kSctpTagLookup);
    default:
      return kind == PacketKind::kData;
  }
}

/// Returns the state of the record that a packet creates, or kEmpty if it cannot create one.
inline RecordState get_initial_state(PacketKind kind, std::uint8_t protocol,
                                     bool is_pickup_enabled) {
  switch (protocol) {
    case ip_protocol::kTcp:
      if (kind == PacketKind::kData && is_pickup_enabled) {
        return RecordState::kUnreplied;
      }
      return kind == PacketKind::kTcpSyn ? RecordState::kSynSent : RecordState::kEmpty;
    case ip_protocol::kSctp: {
      const std::optional<SctpState> state = get_initial_sctp_state(kind);
      return state ? make_record_state(*state) : RecordState::kEmpty;
    }
    default:
      return kind == PacketKind::kIcmpReply ? RecordState::kEmpty : RecordState::kUnreplied;
  }
}

/// Sets kExactAgeFlag if the next packet, should there be one, normally changes the record's state.
/// The flag then costs no write of its own.
template <typename Address>
void mark_if_transient(const FlowKey<Address>& key, RecordValue& value) {
  const auto is_closing = [&] {
    return is_sctp_state(value.state)
               ? get_sctp_state(value.state) != SctpState::kEstablished
               : value.state >= RecordState::kTimeWait && is_fully_closed(value);
  };
  if (is_unconfirmed(value.state) || is_closing() ||
      (value.state == RecordState::kReplied && is_dns_exchange(key, value))) {
    value.mark_exact_age();
  }
}

/// The arguments and the result of one decide_packet() call.
template <typename Address>
class PacketDecider {
 public:
  PacketDecider(const Request<Address>& request, const TrackerRules& rules, std::uint32_t now_ms,
                DevicePathId path_id, Decision& decision, StatementHandler* handler)
      : key_(request.key),
        event_{request.get_kind(), request.is_reversed(), request.is_resent(), request.sequence,
               request.extension},
        is_authenticated_(kIsIpv6<Address> && request.is_authenticated),
        rules_(rules),
        now_ms_(now_ms),
        path_id_(path_id),
        decision_(decision),
        handler_(handler) {}

  void decide_packet(const RecordValue* existing) {
    if (is_flow_packet<Address>(event_.kind, key_.protocol)) [[likely]] {
      if (!load_record(existing) || !continue_connection()) {
        open_connection(existing);
      }
      if (existing != nullptr && get_action(decision_.verdict) == Action::kDrop) [[unlikely]] {
        undo_change_if_untracked();
      }
      return;
    }
    switch (event_.kind) {
      case PacketKind::kRelatedLookup:
        decision_.verdict = load_record(existing) && !is_aborted(decision_.value)
                                ? kFoundVerdict
                                : kNotFoundVerdict;
        break;
      case PacketKind::kSctpTagLookup:
        if (load_record(existing)) {
          decision_.verdict = has_valid_sctp_tag(decision_.value, event_)
                                  ? kFoundVerdict
                                  : make_verdict(Action::kDrop, Reason::kInvalid);
        }
        break;
      case PacketKind::kLoadRecord:
        store_loaded_record(existing);
        break;
      case PacketKind::kDeleteRecord:
        if (load_record(existing)) {
          decision_.verdict = kFoundVerdict;
        }
        decision_.change = existing != nullptr ? RecordChange::kDelete : RecordChange::kNone;
        break;
      case PacketKind::kLaterFragment:
        break;
      case PacketKind::kFragmentRequest:
        decision_.change = kIsIpv6<Address> ? RecordChange::kReassemble : RecordChange::kNone;
        break;
      case PacketKind::kRelated:
        apply_policy(TrackingState::kRelated, Reason::kRelated);
        break;
      case PacketKind::kUntracked:
        apply_policy(TrackingState::kUntracked, Reason::kPolicy);
        break;
      default:
        apply_policy(TrackingState::kInvalid,
                     event_.kind == PacketKind::kUnrelated ? Reason::kUnknown : Reason::kInvalid);
    }
  }

  /// Applies the policy to a connection's first packet. Returns true if it has created a record.
  bool admit_connection(const RecordValue* existing, RecordState state,
                        std::uint8_t shared_flags = 0) {
    const bool is_accepted = apply_policy(TrackingState::kNew, Reason::kNew);
    if (is_accepted) {
      create_record(existing, state,
                    shared_flags | (event_.is_reversed ? RecordValue::kOriginReversedFlag : 0));
    }
    return is_accepted;
  }

  /// Decides a packet that has no record and cannot create one.
  void reject_unknown_packet() { apply_policy(TrackingState::kInvalid, Reason::kUnknown); }

 private:
  /// Copies a usable record into the decision, or schedules the deletion of an unusable one.
  bool load_record(const RecordValue* existing) {
    if (existing == nullptr) {
      return false;
    }
    decision_.value = *existing;
    decision_.has_expired = is_expired(key_, *existing, *rules_.timeouts, now_ms_);
    const bool is_usable =
        !decision_.has_expired &&
        revalidate_value(key_, decision_.value, decision_.device_path_id, rules_);
    decision_.change = is_usable ? RecordChange::kLocal : RecordChange::kDelete;
    return is_usable;
  }

  void create_record(const RecordValue* existing, RecordState state, std::uint8_t shared_flags) {
    const std::uint8_t dirty_flag =
        existing != nullptr ? existing->local_flags & RecordValue::kDirtyFlag : 0;
    const std::uint32_t extra_flags = is_authenticated_ ? RecordValue::kAuthenticatedFlag : 0;
    RecordValue timed{};
    timed.set_change_time(now_ms_, needs_change_time(state));
    decision_.value = RecordValue::from_words(
        timed.max_ack[0], now_ms_,
        static_cast<std::uint32_t>(state) | extra_flags << 5U | std::uint32_t{shared_flags} << 8U |
            static_cast<std::uint32_t>(dirty_flag | timed.local_flags) << 16U,
        rules_.policy_generation);
    decision_.change = existing != nullptr ? RecordChange::kWrite : RecordChange::kCreate;
    decision_.device_path_id = path_id_;
    decision_.is_new_record = true;
  }

  /// Rule 18: the result of the packet's write may be gone when the packet is re-sent.
  bool needs_change_time(RecordState state) const {
    // Branch-free: the protocols of new connections are unpredictable.
    return (state <= RecordState::kReplied) & (key_.protocol != ip_protocol::kTcp);
  }

  /// A packet that a chain drops before connection tracking leaves its record as it was.
  void undo_change_if_untracked() {
    if (rules_.policy->drops_before_tracking(
            make_query(key_, event_.is_reversed, rules_.get_device_path(path_id_),
                       TrackingState::kInvalid, event_.kind, is_authenticated_))) {
      decision_.change = RecordChange::kNone;
      decision_.has_expired = false;
    }
  }

  PolicyMatch find_rule(TrackingState state, StatementHandler* handler = nullptr) const {
    if (state == TrackingState::kEstablished && !rules_.policy->filters_established()) {
      return {true, *rules_.policy->get_established_rule_index()};
    }
    decision_.depends_on_key = true;
    if (state == TrackingState::kInvalid && rules_.policy->get_invalid_match()) {
      return *rules_.policy->get_invalid_match();
    }
    return rules_.policy->evaluate(
        make_query(key_, event_.is_reversed, rules_.get_device_path(path_id_), state, event_.kind,
                   is_authenticated_),
        handler);
  }

  /// Sets the verdict of the packet as one whose `ct state` is `state`. Returns true on accept.
  bool apply_policy(TrackingState state, Reason reason) {
    const PolicyMatch match = find_rule(state, handler_);
    decision_.rule_index = match.rule_index;
    decision_.verdict =
        match.is_accepted
            ? make_verdict(Action::kAccept, reason)
            : make_drop_verdict(match.rule_index,
                                state == TrackingState::kInvalid ? reason : Reason::kPolicy);
    return match.is_accepted;
  }

  Verdict make_drop_verdict(std::uint32_t rule_index, Reason reason) const {
    const RejectReply* const reply = rules_.policy->find_reject_reply(rule_index);
    if (reply == nullptr) {
      return make_verdict(Action::kDrop, reason);
    }
    const std::uint8_t icmp_code = kIsIpv6<Address> ? reply->icmpv6_code : reply->icmp_code;
    return make_rejection(reason, reply->is_tcp_reset ? kTcpResetCode : icmp_code);
  }

  void open_connection(const RecordValue* existing) {
    const RecordState state =
        get_initial_state(event_.kind, key_.protocol, rules_.is_pickup_enabled);
    if (state == RecordState::kEmpty) {
      reject_unknown_packet();
    } else if (admit_connection(existing, state)) {
      if (is_sctp_state(state)) {
        apply_first_sctp_packet(decision_.value, event_);
      } else if (state == RecordState::kUnreplied && key_.protocol == ip_protocol::kTcp) {
        apply_tcp_packet(decision_.value, event_);
      }
    }
  }

  /// Returns true if the packet may open another connection, which would continue in this record.
  bool starts_successor() const {
    RecordValue value = decision_.value;
    if (event_.kind == PacketKind::kSctpInit) {
      return get_phase(value) >= ConnectionPhase::kClosing;
    }
    return event_.kind == PacketKind::kTcpSyn && get_phase(value) != ConnectionPhase::kOpening &&
           apply_tcp_packet(value, event_) <= TransitionResult::kIgnored;
  }

  bool has_opener_devices() const {
    decision_.depends_on_key = true;
    return path_id_ == decision_.device_path_id &&
           event_.is_reversed == decision_.value.is_opener_reversed();
  }

  /// Returns false if the policy denies the packet's direction and devices. Otherwise gives them to
  /// the record, unless a stray SYN or INIT may have hit a connection that is not closed: see
  /// finishes_restart() and confirms_successor().
  bool admit_successor() {
    const RecordValue& value = decision_.value;
    if (has_opener_devices()) {
      return true;
    }
    if (!apply_policy(TrackingState::kNew, Reason::kNew)) {
      return false;
    }
    if (is_sctp_state(value.state) ? get_phase(value) == ConnectionPhase::kClosed
                                   : is_fully_closed(value)) {
      store_devices();
    }
    return true;
  }

  /// Returns true for the client's answer to a SYN-ACK that has restarted an open connection.
  bool finishes_restart(bool is_reply) const {
    return decision_.value.state == RecordState::kEstablished &&
           (decision_.value.shared_flags & tcp_flags::kRestarted) != 0 && !is_reply &&
           !is_handshake_packet(event_.kind) && !is_tcp_reset(event_.kind);
  }

  /// Returns true for a COOKIE ECHO that follows its sender's INIT on an ended association's
  /// record.
  bool confirms_successor(bool is_reply) const {
    const RecordValue& value = decision_.value;
    const SctpState state = get_sctp_state(value.state);
    const bool is_cookie_echo =
        event_.kind == PacketKind::kSctpCookieEcho ||
        (event_.kind == PacketKind::kSctpData && state == SctpState::kCookieWait);
    return is_cookie_echo && is_sctp_assured(value.state) && state != SctpState::kEstablished &&
           (value.shared_flags &
            select_direction_bit(sctp_flags::kInitPendingPair, event_.is_reversed)) != 0 &&
           !(is_reply && (value.local_flags & sctp_flags::kOriginIsOpening) != 0) &&
           has_valid_sctp_tag(value, event_);
  }

  bool reopens_connection() const {
    RecordValue value = decision_.value;
    return key_.protocol == ip_protocol::kTcp &&
           apply_tcp_packet(value, event_) == TransitionResult::kReopen;
  }

  /// Requires that the policy admits the packet as `ct state new`.
  void store_devices() {
    if (is_sctp_state(decision_.value.state) &&
        event_.is_reversed != decision_.value.is_opener_reversed()) {
      decision_.value.local_flags ^= sctp_flags::kOpenedByReplySide;
    }
    decision_.value.policy_generation = rules_.policy_generation;
    decision_.device_path_id = path_id_;
    decision_.change = RecordChange::kWrite;
  }

  /// Decides a packet from its record. Returns false if the record's connection is over.
  bool continue_connection() {
    const bool is_reply = event_.is_reversed != decision_.value.is_origin_reversed();
    // As in Linux, a client cannot continue without the header with which it was admitted.
    if (kIsIpv6<Address> && decision_.value.is_authenticated() && !is_authenticated_ && !is_reply)
        [[unlikely]] {
      decision_.change = RecordChange::kDelete;
      return false;
    }
    if (starts_successor() && !admit_successor()) [[unlikely]] {
      return true;
    }
    const bool may_have_successor = is_listed_as_ending(decision_.value);
    TransitionResult result = TransitionResult::kValid;
    if (key_.protocol == ip_protocol::kTcp) {
      if (may_have_successor && is_reply && event_.kind == PacketKind::kTcpSynAck) [[unlikely]] {
        decision_.value.shared_flags |= tcp_flags::kLastWasIgnoredSyn;
      }
      if (finishes_restart(is_reply) && !has_opener_devices() &&
          find_rule(TrackingState::kNew).is_accepted) [[unlikely]] {
        store_devices();
      }
      if (is_late_segment(decision_.value, event_.kind, compute_idle_ms(decision_.value, now_ms_)))
          [[unlikely]] {
        decision_.value.local_flags |= tcp_flags::kLateSegment;
      }
      result = apply_tcp_packet(decision_.value, event_);
    } else if (key_.protocol == ip_protocol::kSctp) {
      if (opens_opposite_sctp_association(decision_.value, event_) &&
          !apply_policy(TrackingState::kNew, Reason::kNew)) {
        return true;
      }
      if (confirms_successor(is_reply) && !has_opener_devices() &&
          find_rule(TrackingState::kNew).is_accepted) [[unlikely]] {
        store_devices();
      }
      result = apply_sctp_packet(decision_.value, event_);
    } else if (is_dns_exchange(key_, decision_.value)) {
      apply_dns_packet(decision_.value, compute_idle_ms(decision_.value, now_ms_));
    } else if (event_.kind == (is_reply ? PacketKind::kIcmpRequest : PacketKind::kIcmpReply)) {
      // The opposite query has another FlowId, so the descriptor names no request's type.
      reject_unknown_packet();
      return true;
    }

    if (result == TransitionResult::kValid) {
      restart_idle_timer(decision_.value, now_ms_);
    }
    if (result <= TransitionResult::kIgnored) {
      decide_valid_packet(is_reply, may_have_successor);
    } else if (result == TransitionResult::kInvalid) {
      apply_policy(TrackingState::kInvalid, Reason::kInvalid);
    } else if (!is_aborted(decision_.value)) {
      decision_.change = RecordChange::kDelete;
    }
    return result != TransitionResult::kReopen;
  }

  /// Returns true if the applied packet has opened or closed a listed connection. One side's FIN
  /// does not end the successor of a record that is_listed_as_ending().
  bool overrides_listing(bool may_have_successor) const {
    const bool has_both_fins =
        (decision_.value.shared_flags & tcp_flags::kFinSeenPair) == tcp_flags::kFinSeenPair;
    return is_handshake_packet(event_.kind) ||
           (is_closing_packet(event_.kind) &&
            (!may_have_successor || is_tcp_reset(event_.kind) || has_both_fins));
  }

  /// As in Linux, a valid packet updates its record even if the policy then drops it.
  void decide_valid_packet(bool is_reply, bool may_have_successor) {
    RecordValue& value = decision_.value;
    value.local_flags &= ~RecordValue::kSteadyFlag;
    if (value.is_listed() && overrides_listing(may_have_successor)) {
      value.local_flags &= ~RecordValue::kListedFlag;
    }
    if (!value.is_reply_seen()) {
      if (!is_reply) {
        apply_policy(TrackingState::kNew, Reason::kNew);
        return;
      }
      value.shared_flags |= is_aborted(value) ? 0 : RecordValue::kReplySeenFlag;
      value.state = value.state == RecordState::kUnreplied ? RecordState::kReplied : value.state;
      value.set_change_time(now_ms_, needs_change_time(value.state));
    }
    apply_policy(TrackingState::kEstablished, Reason::kEstablished);
    if (is_stable()) {
      mark_if_steady();
    }
  }

  void mark_if_steady() {
    RecordValue& value = decision_.value;
    if (reaches_established_rule(*rules_.policy, key_)) {
      value.local_flags |= RecordValue::kSteadyFlag;
      if (rules_.staged_policy_filters_established) [[unlikely]] {
        value.policy_generation = rules_.policy_generation;  // The flag holds only under this one.
      }
    } else if (rules_.has_sides) {
      const unsigned side = rules_.policy->get_side(rules_.get_device_path(path_id_)) ^
                            static_cast<unsigned>(event_.is_reversed);
      if (reaches_established_rule(*rules_.policy, key_, side)) {
        value.local_flags |= RecordValue::kSteadyFlag;
        value.policy_generation = TrackerRules::get_side_generation(rules_.policy_generation, side);
      }
    }
  }

  bool is_stable() const {
    const RecordValue& value = decision_.value;
    // The short timeout of DNS would lower get_min_steady_timeout_ms() for all other flows.
    const bool has_stable_state =
        value.state == RecordState::kReplied
            ? key_.protocol != ip_protocol::kIcmpOf<Address> && !is_dns_exchange(key_, value)
            : value.state == RecordState::kEstablished &&
                  (value.shared_flags & (tcp_flags::kLastWasIgnoredSyn | tcp_flags::kRestarted)) ==
                      0;
    return has_stable_state && !value.is_authenticated();
  }

  // Defined in packet_decider_load.cpp.
  /// Lets the record expire after `listed_ms`, or after its timeout. A listing does not say how
  /// long a connection has been idle, so no idle time is invented, which a lower timeout would
  /// exceed.
  void apply_listed_time(std::uint32_t listed_ms);
  /// Returns by how much apply_listed_time() would prolong the record.
  std::int64_t compute_extension_ms(std::uint32_t listed_ms) const;
  /// Creates a record, or replaces or prolongs the existing one.
  void store_loaded_record(const RecordValue* existing);

  const FlowKey<Address>& key_;
  const PacketEvent event_;
  const bool is_authenticated_;
  const TrackerRules& rules_;
  const std::uint32_t now_ms_;
  /// Of the packet.
  const DevicePathId path_id_;
  Decision& decision_;
  StatementHandler* const handler_;
};

/// As decide_packet(), with an `existing` of nullptr. The usual packets skip the branches on their
/// protocol and kind, which are unpredictable.
template <typename Address>
Decision decide_without_record(const Request<Address>& request, const TrackerRules& rules,
                               std::uint32_t now_ms, DevicePathId path_id,
                               StatementHandler* handler = nullptr) {
  const bool is_tcp = request.key.protocol == ip_protocol::kTcp;
  const bool is_data = request.get_kind() == PacketKind::kData;
  const bool is_syn = is_tcp & (request.get_kind() == PacketKind::kTcpSyn);
  const bool is_datagram = (request.key.protocol == ip_protocol::kUdp) & is_data;
  Decision decision = {{}, kNoRule, kNotFoundVerdict, RecordChange::kNone};
  PacketDecider<Address> decider(request, rules, now_ms, path_id, decision, handler);
  if (static_cast<int>(is_syn) + static_cast<int>(is_datagram) != 0) {
    constexpr std::array kStates = {RecordState::kUnreplied, RecordState::kSynSent};
    static_assert(std::ranges::all_of(kStates, is_unconfirmed));  // See mark_if_transient().
    decider.admit_connection(nullptr, kStates[static_cast<std::size_t>(is_syn)],
                             RecordValue::kExactAgeFlag);
  } else if (is_tcp && is_data && !rules.is_pickup_enabled) {
    decider.reject_unknown_packet();
  } else {
    decision = decide_packet(request, nullptr, rules, now_ms, {path_id, 0}, handler);
  }
  return decision;
}

}  // namespace flowring

#include "conntrack/tracker.h"

#include <utility>

#include "conntrack/connection_phase.h"
#include "conntrack/fragment_record.h"
#include "conntrack/loaded_record.h"
#include "conntrack/protocol_state.h"
#include "packet/ip_protocol.h"
#include "policy/policy.h"

namespace flowring {
namespace {

constexpr Verdict kFoundVerdict = make_verdict(Action::kAccept, Reason::kEstablished);
constexpr Verdict kNotFoundVerdict = make_verdict(Action::kDrop, Reason::kUnknown);

template <typename Address>
PolicyQuery<Address> make_query(const FlowKey<Address>& key, bool is_reversed,
                                const DevicePath& path, TrackingState state,
                                PacketKind kind = PacketKind::kData) {
  // The direction is unpredictable, so it selects by index and not by branch.
  const std::array addresses = {&key.low_address, &key.high_address};
  const std::array ports = {key.low_port, key.high_port};
  const auto source_index = static_cast<std::size_t>(is_reversed);
  const std::uint16_t destination_port = ports[1 - source_index];
  const std::uint16_t icmp_port =
      kind == PacketKind::kIcmpReply ? get_icmp_reply_port(ports[source_index]) : destination_port;
  return {.source_address = *addresses[source_index],
          .destination_address = *addresses[1 - source_index],
          .source_port = ports[source_index],
          .destination_port = destination_port,
          .zone = key.zone,
          .protocol = key.protocol,
          .icmp_type = static_cast<std::uint8_t>(icmp_port >> 8U),
          .icmp_code = static_cast<std::uint8_t>(icmp_port),
          .has_transport_header = kind != PacketKind::kTruncated,
          .state = state,
          .device_path = &path};
}

/// Returns the query of a connection's first packet.
template <typename Address>
PolicyQuery<Address> make_opening_query(const FlowKey<Address>& key, const RecordValue& value,
                                        const DevicePath& path) {
  return make_query(key, value.is_opener_reversed(), path, TrackingState::kNew);
}

template <typename Address>
PolicyMatch find_opening_match(const Policy& policy, const FlowKey<Address>& key,
                               const RecordValue& value, DevicePathId path_id,
                               const TrackerRules& rules) {
  return is_unknown_path(path_id)
             ? policy.evaluate_on_any_path(make_opening_query(key, value, kUnnamedDevicePath))
             : policy.evaluate(make_opening_query(key, value, rules.get_device_path(path_id)));
}

/// Returns true if the established rule decides the established packets of both directions,
/// whatever their devices.
template <typename Address>
bool reaches_established_rule(const Policy& policy, const FlowKey<Address>& key) {
  const auto reaches_rule = [&](bool is_reversed) {
    return policy.reaches_established_rule(
        make_query(key, is_reversed, kUnnamedDevicePath, TrackingState::kEstablished));
  };
  return !policy.filters_established() || (reaches_rule(false) && reaches_rule(true));
}

const Policy* find_retention_filter(const TrackerRules& rules, std::uint8_t generation) {
  return generation == rules.previous_policy_generation ? rules.retention_filter : nullptr;
}

template <typename Address>
bool revalidate_value(const FlowKey<Address>& key, RecordValue& value, DevicePathId path_id,
                      const TrackerRules& rules) {
  if (rules.is_validated(value)) [[likely]] {
    return true;
  }
  const auto is_accepted = [&](const Policy& policy) {
    return find_opening_match(policy, key, value, path_id, rules).is_accepted;
  };
  // The filter and the previous policy may accept the record on different paths.
  const Policy* const filter =
      is_unknown_path(path_id) ? nullptr : find_retention_filter(rules, value.policy_generation);
  const bool is_retained =
      value.state == RecordState::kFragment || (filter != nullptr && is_accepted(*filter));
  if (!is_retained && !is_accepted(*rules.policy)) {
    return false;
  }
  value.policy_generation = rules.policy_generation;
  if ((value.local_flags & RecordValue::kSteadyFlag) != 0 &&
      !(is_retained && rules.retains_matches) && !reaches_established_rule(*rules.policy, key)) {
    value.local_flags &= ~RecordValue::kSteadyFlag;
  }
  return true;
}

template <typename Address>
bool has_dns_port(const FlowKey<Address>& key) {
  return key.low_port == kDnsPort || key.high_port == kDnsPort;
}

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
             kind == PacketKind::kSctpHeartbeatAck ||
             (kind >= PacketKind::kSctpInit && kind < PacketKind::kSctpTagLookup);
    default:
      return kind == PacketKind::kData;
  }
}

/// Returns the state of the record that a packet creates, or kEmpty if it cannot create one.
RecordState get_initial_state(PacketKind kind, std::uint8_t protocol, bool is_pickup_enabled) {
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

/// The arguments and the result of one decide_packet() call.
template <typename Address>
class PacketDecider {
 public:
  PacketDecider(const Request<Address>& request, const TrackerRules& rules, std::uint32_t now_ms,
                DevicePathId path_id, Decision& decision, std::uint32_t wait_ms = 0)
      : key_(request.key),
        event_{request.get_kind(), request.is_reversed(), request.is_resent(), request.sequence},
        rules_(rules),
        now_ms_(now_ms),
        submission_ms_(now_ms - wait_ms),
        path_id_(path_id),
        decision_(decision) {}

  void decide_packet(const RecordValue* existing) {
    if (is_flow_packet<Address>(event_.kind, key_.protocol)) [[likely]] {
      if (!load_record(existing) || !continue_connection()) {
        open_connection(existing);
      }
      return;
    }
    switch (event_.kind) {
      case PacketKind::kRelatedLookup:
        // An ICMP error travels against the packet that it quotes.
        decision_.verdict = load_record(existing) && !is_aborted(decision_.value) &&
                                    holds_on_packet_devices(!event_.is_reversed)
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
        find_fragment_verdict(existing);
        break;
      case PacketKind::kFragmentVerdict:
      case PacketKind::kDeleteFragmentRecord:
        change_fragment_verdict(existing);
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
  bool admit_connection(const RecordValue* existing, RecordState state) {
    const bool is_accepted = apply_policy(TrackingState::kNew, Reason::kNew);
    if (is_accepted) {
      create_record(existing, state, event_.is_reversed ? RecordValue::kOriginReversedFlag : 0);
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
    decision_.has_expired = is_expired(key_, *existing, *rules_.timeouts,
                                       is_connection(existing->state) ? submission_ms_ : now_ms_);
    const bool is_usable =
        !decision_.has_expired &&
        revalidate_value(key_, decision_.value, decision_.device_path_id, rules_);
    decision_.change = is_usable ? RecordChange::kLocal : RecordChange::kDelete;
    return is_usable;
  }

  void create_record(const RecordValue* existing, RecordState state, std::uint8_t shared_flags) {
    const std::uint8_t dirty_flag =
        existing != nullptr ? existing->local_flags & RecordValue::kDirtyFlag : 0;
    decision_.value =
        RecordValue{{0, 0}, now_ms_, state, 0, shared_flags, dirty_flag, rules_.policy_generation};
    decision_.change = existing != nullptr ? RecordChange::kWrite : RecordChange::kCreate;
    decision_.device_path_id = path_id_;
    decision_.is_new_record = true;
    record_change_time();
  }

  /// Rule 18: the result of the packet's write may be gone when the packet is re-sent.
  void record_change_time() {
    RecordValue& value = decision_.value;
    if ((value.state == RecordState::kUnreplied || value.state == RecordState::kReplied) &&
        key_.protocol != ip_protocol::kTcp) {
      value.set_change_time(now_ms_);
    }
  }

  PolicyMatch find_rule(TrackingState state) const {
    if (state == TrackingState::kEstablished && !rules_.policy->filters_established()) {
      return {true, *rules_.policy->get_established_rule_index()};
    }
    if (state == TrackingState::kInvalid && rules_.policy->get_invalid_match()) {
      return *rules_.policy->get_invalid_match();
    }
    return rules_.policy->evaluate(
        make_query(key_, event_.is_reversed, rules_.get_device_path(path_id_), state, event_.kind));
  }

  /// Sets the verdict of the packet as one whose `ct state` is `state`. Returns true on accept.
  bool apply_policy(TrackingState state, Reason reason) {
    const PolicyMatch match = find_rule(state);
    decision_.rule_index = match.rule_index;
    decision_.verdict =
        match.is_accepted
            ? make_verdict(Action::kAccept, reason)
            : make_verdict(Action::kDrop,
                           state == TrackingState::kInvalid ? reason : Reason::kPolicy);
    return match.is_accepted;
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

  bool lacks_devices() const { return is_unknown_path(decision_.device_path_id); }

  /// Returns the packet's path, with its devices swapped if it is a reply.
  DevicePath get_original_path(bool is_reply) const {
    const DevicePath& path = rules_.get_device_path(path_id_);
    return is_reply ? DevicePath{path.output, path.input} : path;
  }

  /// Returns 0 if no client has registered `path`.
  DevicePathId find_path_id(const DevicePath& path) const {
    const std::vector<DevicePath>& paths = *rules_.device_paths;
    return static_cast<DevicePathId>((std::ranges::find(paths, path) - paths.begin()) %
                                     std::ssize(paths));
  }

  bool admits_new_connection(bool is_reversed, const DevicePath& path) const {
    return rules_.policy->evaluate(make_query(key_, is_reversed, path, TrackingState::kNew))
        .is_accepted;
  }

  bool has_handshake() const {
    return key_.protocol == ip_protocol::kTcp || key_.protocol == ip_protocol::kSctp;
  }

  bool can_open_connection() const {
    return get_initial_state(event_.kind, key_.protocol, rules_.is_pickup_enabled) !=
           RecordState::kEmpty;
  }

  /// Requires lacks_devices().
  bool is_denied_path(const DevicePath& path) const {
    return decision_.device_path_id != kUnknownDevicePathId &&
           decision_.device_path_id == make_denied_path_id(find_path_id(path));
  }

  /// Returns false if the record lacks devices, and would have ended had it those of a packet that
  /// travels in the direction `is_reversed`. `may_restart` ignores what earlier policies denied.
  bool holds_on_packet_devices(bool is_reversed, bool may_restart = false) const {
    if (!lacks_devices()) [[likely]] {
      return true;
    }
    const bool is_opener_reversed = decision_.value.is_opener_reversed();
    const DevicePath path = get_original_path(is_reversed != is_opener_reversed);
    return (may_restart || !is_denied_path(path)) &&
           admits_new_connection(is_opener_reversed, path);
  }

  /// Decides a packet for which holds_on_packet_devices() is false as one without a record. The
  /// packet may be forged, so the record stays for other devices, and remembers the denied ones.
  /// Returns false if the connection is over.
  bool decide_on_denied_devices(bool is_reply) {
    // A bit of `shared_flags` without a handshake: the origin itself has sent on the denied path.
    constexpr std::uint8_t kDeniedOriginFlag = 0x20;
    if (path_id_ == 0) {
      decision_.change = RecordChange::kDelete;
      return false;
    }
    const DevicePath path = get_original_path(is_reply);
    std::uint8_t& flags = decision_.value.shared_flags;
    const std::uint8_t origin_flag = has_handshake() ? 0 : kDeniedOriginFlag;
    if (const DevicePathId id = find_path_id(path);
        id != 0 && decision_.device_path_id == kUnknownDevicePathId) {
      decision_.device_path_id = make_denied_path_id(id);
      decision_.change = RecordChange::kWrite;
      flags &= ~origin_flag;
    }
    flags |= !is_reply && is_denied_path(path) ? origin_flag : 0;
    // One record cannot hold the opposite connection too, and no single packet may replace it
    // unless the policy denies it by default.
    if (!is_reply || !can_open_connection() ||
        ((flags & origin_flag) != 0 && is_denied_path(path)) ||
        !admits_new_connection(!event_.is_reversed, kUnnamedDevicePath)) {
      return false;
    }
    if (has_handshake()) {
      apply_policy(TrackingState::kInvalid, Reason::kInvalid);
    } else {
      decision_.verdict = make_verdict(Action::kDrop, Reason::kPolicy);
    }
    return true;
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
    if (lacks_devices()) [[unlikely]] {
      // A handshake that is now permitted restarts the record, which a forged one leaves intact.
      const bool may_restart = has_handshake() && !is_reply && can_open_connection();
      if (!holds_on_packet_devices(event_.is_reversed, may_restart) && !reopens_connection()) {
        return decide_on_denied_devices(is_reply);
      }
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
      if (finishes_restart(is_reply) && path_id_ != decision_.device_path_id &&
          find_rule(TrackingState::kNew).is_accepted) [[unlikely]] {
        store_devices();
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
    if (lacks_devices() && event_.is_reversed == value.is_opener_reversed()) [[unlikely]] {
      store_devices();
    }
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
      record_change_time();
    }
    apply_policy(TrackingState::kEstablished, Reason::kEstablished);
    if (is_steady()) {
      value.local_flags |= RecordValue::kSteadyFlag;
      if (rules_.staged_policy_filters_established) [[unlikely]] {
        value.policy_generation = rules_.policy_generation;  // The flag holds only under this one.
      }
    }
  }

  bool is_steady() const {
    const RecordValue& value = decision_.value;
    // The short timeout of DNS would lower get_min_steady_timeout_ms() for all other flows.
    const bool is_stable =
        value.state == RecordState::kReplied
            ? key_.protocol != ip_protocol::kIcmpOf<Address> && !has_dns_port(key_)
            : value.state == RecordState::kEstablished &&
                  (value.shared_flags & (tcp_flags::kLastWasIgnoredSyn | tcp_flags::kRestarted)) ==
                      0;
    return is_stable && !lacks_devices() && reaches_established_rule(*rules_.policy, key_);
  }

  /// Lets the record expire after `listed_ms`, or after its timeout. A listing does not say how
  /// long a connection has been idle, so no idle time is invented, which a lower timeout would
  /// exceed.
  void apply_listed_time(std::uint32_t listed_ms) {
    RecordValue& value = decision_.value;
    restart_idle_timer(value, now_ms_);
    value.mark_exact_age();
    if (listed_ms < get_timeout_ms(key_, value, *rules_.timeouts)) {
      value.set_deadline(now_ms_ + listed_ms);
    }
  }

  /// Returns by how much apply_listed_time() would prolong the record.
  std::int64_t compute_extension_ms(std::uint32_t listed_ms) const {
    const RecordValue& value = decision_.value;
    return compute_idle_ms(value, now_ms_) - get_timeout_ms(key_, value, *rules_.timeouts) +
           std::min(listed_ms, get_state_timeout_ms(key_, value, *rules_.timeouts));
  }

  /// Creates a record, or replaces or prolongs the existing one.
  void store_loaded_record(const RecordValue* existing) {
    const auto record = std::bit_cast<LoadedRecord>(event_.sequence);
    const std::optional<RecordValue> loaded =
        make_loaded_value(record, key_.protocol, event_.is_reversed, *rules_.timeouts);
    if (!loaded || !find_rule(TrackingState::kNew).is_accepted) {
      decision_.verdict = make_verdict(Action::kDrop, loaded ? Reason::kPolicy : Reason::kInvalid);
      return;
    }
    const std::uint32_t listed_ms = std::max<std::uint32_t>(record.timeout_s, 1) * 1000;

    RecordValue& value = decision_.value;
    const bool may_update = record.is_exclusive == 0;
    const bool has_record = load_record(existing);
    const bool is_new = !has_record || (may_update && supersedes_record(*loaded, value));
    if (is_new) {
      // A packet of the original direction has the real devices, and a listing has none.
      const bool keeps_devices = has_record && (!value.is_listed() || path_id_ == 0) &&
                                 value.is_origin_reversed() == event_.is_reversed;
      const DevicePathId listed_path_id = path_id_ == 0 ? kUnknownDevicePathId : path_id_;
      const DevicePathId path_id = keeps_devices ? decision_.device_path_id : listed_path_id;
      // The client does not repeat a handshake's last ACK that passed on the predecessor's record.
      const bool has_final_ack = has_record && loaded->state == RecordState::kSynReceived &&
                                 is_listed_as_ending(value) &&
                                 value.is_origin_reversed() == event_.is_reversed &&
                                 value.max_ack[static_cast<std::size_t>(event_.is_reversed)] != 0;
      const RecordState state = has_final_ack ? RecordState::kEstablished : loaded->state;
      const bool keeps_fin =
          has_record && is_listed_as_ending(value) &&
          (state == RecordState::kEstablished || state == RecordState::kSynReceived);
      const std::uint8_t fin_flag = keeps_fin ? value.shared_flags & tcp_flags::kFinSeenPair : 0;
      create_record(existing, fin_flag != 0 ? RecordState::kFinWait : state,
                    loaded->shared_flags | fin_flag);
      decision_.device_path_id = path_id;
      value.local_flags |= fin_flag != 0 ? 0 : loaded->local_flags;
      apply_listed_time(has_final_ack || fin_flag != 0 ? UINT32_MAX : listed_ms);
    } else if (may_update && value.state == loaded->state && compute_extension_ms(listed_ms) > 0) {
      apply_listed_time(listed_ms);
      decision_.change = RecordChange::kWrite;
    }
    if (may_update && lacks_devices() && value.is_opener_reversed() == event_.is_reversed) {
      if (path_id_ != 0) {
        store_devices();
      } else if (std::exchange(decision_.device_path_id, kUnknownDevicePathId) !=
                 kUnknownDevicePathId) {
        decision_.change =
            RecordChange::kWrite;  // A load also revives a connection that has ended.
      }
    }
    decision_.verdict = is_new ? make_verdict(Action::kAccept, Reason::kNew) : kFoundVerdict;
  }

  /// A fragment record holds only for the device paths that have its input group, and that the
  /// policy treats as it does its own. IPv4 keys of different groups can be equal.
  bool matches_fragment_path() const {
    const DevicePath& record_path = rules_.get_device_path(decision_.device_path_id);
    const DevicePath& path = rules_.get_device_path(path_id_);
    return record_path.input.group == path.input.group &&
           !rules_.policy->distinguishes_paths(std::is_same_v<Address, Ipv6Address>, record_path,
                                               path);
  }

  bool has_fragment_verdict() const {
    return decision_.value.shared_flags != kNoFragmentVerdict && matches_fragment_path();
  }

  void change_fragment_verdict(const RecordValue* existing) {
    const auto change = std::bit_cast<FragmentChange>(event_.sequence);
    const bool deletes_verdict = is_deletion(event_.kind);
    // Later fragments return this byte as their reply, so it must not be one of the reply codes.
    if (!deletes_verdict && change.verdict >= kNoFragmentVerdict) {
      decision_.verdict = make_verdict(Action::kDrop, Reason::kInvalid);
      return;
    }
    RecordValue& value = decision_.value;
    const bool has_record = load_record(existing);
    auto history = has_record ? std::bit_cast<FragmentHistory>(value.max_ack) : FragmentHistory{};
    if (event_.is_resent && history.has_change(deletes_verdict, change.nonce)) {
      decision_.verdict = kFoundVerdict;
    } else if (!deletes_verdict || (has_record && has_fragment_verdict() &&
                                    (change.names_write == 0 || history.is_obsolete(change)))) {
      create_record(existing, RecordState::kFragment,
                    deletes_verdict ? kNoFragmentVerdict : change.verdict);
      history.add_change(deletes_verdict, change);
      value.max_ack = std::bit_cast<decltype(value.max_ack)>(history);
      decision_.verdict = kFoundVerdict;
    }
  }

  void find_fragment_verdict(const RecordValue* existing) {
    const auto read = std::bit_cast<FragmentChange>(event_.sequence);
    const bool has_record = load_record(existing) && matches_fragment_path();
    const auto history = std::bit_cast<FragmentHistory>(decision_.value.max_ack);
    if (has_record && decision_.value.shared_flags != kNoFragmentVerdict &&
        !history.is_obsolete(read)) {
      decision_.verdict = static_cast<Verdict>(decision_.value.shared_flags);
    } else if (has_record && history.keeps_verdict(read)) {
      decision_.verdict = static_cast<Verdict>(read.verdict);
    } else {
      decision_.verdict = kOrphanFragmentVerdict;
      decision_.change = RecordChange::kAwaitFragment;
    }
  }

  const FlowKey<Address>& key_;
  const PacketEvent event_;
  const TrackerRules& rules_;
  const std::uint32_t now_ms_;
  const std::uint32_t submission_ms_;
  /// Of the packet.
  const DevicePathId path_id_;
  Decision& decision_;
};

bool needs_ack_write(const RecordValue& before, const RecordValue& after) {
  return ((before.max_ack[0] ^ after.max_ack[0]) | (before.max_ack[1] ^ after.max_ack[1])) >=
         get_ack_range_size(before.local_flags);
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
      (value.state == RecordState::kReplied && has_dns_port(key))) {
    value.mark_exact_age();
  }
}

}  // namespace

bool has_state_change(const RecordValue& before, const RecordValue& after) {
  static_assert(sctp_flags::kOriginIsOpening == tcp_flags::kProvisionalReset);
  constexpr unsigned kStateFlags = tcp_flags::kProvisionalReset | tcp_flags::kLastWasChallengeAck;
  return ((before.shared_flags ^ after.shared_flags) & ~RecordValue::kExactAgeFlag) != 0 ||
         (((before.local_flags ^ after.local_flags) & kStateFlags) != 0 &&
          after.state != RecordState::kEstablished) ||
         before.is_listed() != after.is_listed() ||
         get_replicated_state(before.state) != get_replicated_state(after.state) ||
         (is_sctp_state(after.state) && before.max_ack != after.max_ack);
}

bool is_handshake_step(PacketKind kind, const RecordValue& before, const RecordValue& after) {
  if (!has_state_change(before, after)) {
    return is_handshake_packet(kind) && get_phase(before) == ConnectionPhase::kClosed;
  }
  // Heartbeats with new tags open a path of an association that has restarted on another.
  const bool replaces_tags =
      is_sctp_state(after.state) &&
      ((before.shared_flags ^ after.shared_flags) & sctp_flags::kHeartbeatMismatchPair) != 0;
  return is_handshake_packet(kind) || replaces_tags || is_unconfirmed(before.state) ||
         is_unconfirmed(after.state) || get_phase(before) == ConnectionPhase::kOpening;
}

template <typename Address>
[[gnu::flatten, gnu::noinline]] Decision decide_packet(const Request<Address>& request,
                                                       const RecordValue* existing,
                                                       const TrackerRules& rules,
                                                       std::uint32_t now_ms, DevicePathIds path_ids,
                                                       std::uint32_t wait_ms) {
  Decision decision = {{}, kNoRule, kNotFoundVerdict, RecordChange::kNone, path_ids.record};
  PacketDecider<Address>(request, rules, now_ms, path_ids.packet, decision, wait_ms)
      .decide_packet(existing);
  if (existing == nullptr || decision.change != RecordChange::kLocal) {
    mark_if_transient(request.key, decision.value);
  } else if (has_state_change(*existing, decision.value)) {
    mark_if_transient(request.key, decision.value);
    decision.change = RecordChange::kWrite;
  } else if (existing->has_exact_age()) {
    if (decision.value.last_seen_ms == existing->last_seen_ms &&
        decision.value.max_ack == existing->max_ack) {
      mark_if_transient(request.key, decision.value);
    }
    // This write clears the flag, so the next packets need none.
    decision.change = decision.value.has_exact_age() ? RecordChange::kLocal : RecordChange::kWrite;
  } else if (needs_ack_write(*existing, decision.value)) {
    decision.change = RecordChange::kWrite;
  }
  return decision;
}

// The usual packets skip the branches on their protocol and kind, which are unpredictable.
template <typename Address>
[[gnu::flatten]] Decision decide_without_record(const Request<Address>& request,
                                                const TrackerRules& rules, std::uint32_t now_ms,
                                                DevicePathId path_id) {
  const bool is_tcp = request.key.protocol == ip_protocol::kTcp;
  const bool is_data = request.get_kind() == PacketKind::kData;
  const bool is_syn = is_tcp & (request.get_kind() == PacketKind::kTcpSyn);
  const bool is_datagram = (request.key.protocol == ip_protocol::kUdp) & is_data;
  Decision decision = {{}, kNoRule, kNotFoundVerdict, RecordChange::kNone};
  PacketDecider<Address> decider(request, rules, now_ms, path_id, decision);
  if (static_cast<int>(is_syn) + static_cast<int>(is_datagram) != 0) {
    constexpr std::array kStates = {RecordState::kUnreplied, RecordState::kSynSent};
    if (decider.admit_connection(nullptr, kStates[static_cast<std::size_t>(is_syn)])) {
      mark_if_transient(request.key, decision.value);
    }
  } else if (is_tcp && is_data && !rules.is_pickup_enabled) {
    decider.reject_unknown_packet();
  } else {
    decision = decide_packet(request, nullptr, rules, now_ms, {path_id, 0});
  }
  return decision;
}

template <typename Address>
bool revalidate_policy(Entry<Address>& entry, const TrackerRules& rules) {
  return revalidate_value(entry.key, entry.value, entry.device_path_id, rules);
}

bool is_revalidation_fast(const TrackerRules& rules, std::uint8_t generation) {
  const Policy* const filter = find_retention_filter(rules, generation);
  return rules.policy->is_small() ||
         (filter != nullptr && filter->is_small() &&
          (rules.retains_matches || !rules.policy->filters_established()));
}

template <typename Address>
std::uint32_t find_admitting_rule(const Entry<Address>& entry, const TrackerRules& rules) {
  return find_opening_match(*rules.policy, entry.key, entry.value, entry.device_path_id, rules)
      .rule_index;
}

template std::uint32_t find_admitting_rule(const Entry<Ipv4Address>&, const TrackerRules&);
template std::uint32_t find_admitting_rule(const Entry<Ipv6Address>&, const TrackerRules&);
template Decision decide_packet(const Ipv4Request&, const RecordValue*, const TrackerRules&,
                                std::uint32_t, DevicePathIds, std::uint32_t);
template Decision decide_packet(const Ipv6Request&, const RecordValue*, const TrackerRules&,
                                std::uint32_t, DevicePathIds, std::uint32_t);
template Decision decide_without_record(const Ipv4Request&, const TrackerRules&, std::uint32_t,
                                        DevicePathId);
template Decision decide_without_record(const Ipv6Request&, const TrackerRules&, std::uint32_t,
                                        DevicePathId);
template bool revalidate_policy(Entry<Ipv4Address>&, const TrackerRules&);
template bool revalidate_policy(Entry<Ipv6Address>&, const TrackerRules&);

}  // namespace flowring

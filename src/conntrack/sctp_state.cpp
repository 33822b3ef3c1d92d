#include "conntrack/protocol_state.h"
#include "conntrack/tcp_sequence.h"

namespace flowring {
namespace {

using enum PacketKind;
using enum SctpState;
using sctp_flags::kHeartbeatMismatchPair;
using sctp_flags::kInitPendingPair;

/// Returns the state after a chunk that is valid in `state`.
SctpState get_next_state(SctpState state, PacketKind chunk, bool is_reply) {
  const auto advance_if = [&](bool condition, SctpState next_state) {
    // Before a HEARTBEAT ACK, a path has no association to which the chunk could belong.
    const SctpState default_state = state == kHeartbeatSent ? kClosed : state;
    return condition ? next_state : default_state;
  };
  const bool is_shutting_down = state == kShutdownSent || state == kShutdownReceived;
  switch (chunk) {
    case kSctpInit:
      return state == kHeartbeatSent ? kCookieWait
                                     : advance_if(is_shutting_down && !is_reply, kClosed);
    case kSctpInitAck:
      return advance_if(state == kClosed && is_reply, kCookieWait);
    case kSctpCookieEcho:
      return advance_if(state == kCookieWait, kCookieEchoed);
    case kSctpCookieAck:
      return advance_if(state == kCookieEchoed, kEstablished);
    case kSctpError:  // A stale cookie.
      return advance_if(state == kCookieEchoed && is_reply, kClosed);
    case kSctpShutdown:
      return advance_if(state == kEstablished, is_reply ? kShutdownReceived : kShutdownSent);
    case kSctpShutdownAck:
      return advance_if(is_shutting_down || state == kHeartbeatSent, kShutdownAckSent);
    case kSctpShutdownComplete:
    case kSctpReflectedShutdownComplete:
      return advance_if(state == kShutdownAckSent, kClosed);
    case kSctpAbort:
    case kSctpReflected:
      return kClosed;
    case kSctpHeartbeatAck:
      return state == kHeartbeatSent && is_reply ? kEstablished : state;
    default:
      return state;
  }
}

/// One packet and its record. `max_ack` holds the verification tag of each direction, or 0, which
/// is never a tag, if it is unknown.
class SctpTransition {
 public:
  SctpTransition(RecordValue& value, const PacketEvent& event)
      : value_(value),
        event_(event),
        state_(get_sctp_state(value.state)),
        is_reply_(event.is_reversed != value.is_origin_reversed()),
        own_tag_(value.max_ack[static_cast<std::size_t>(event.is_reversed)]),
        peer_tag_(value.max_ack[static_cast<std::size_t>(!event.is_reversed)]) {}

  TransitionResult apply_packet() {
    const PacketKind chunk = identify_chunk();
    const bool is_association_control = chunk != kData && chunk != kSctpPayload &&
                                        chunk != kSctpHeartbeatRequest &&
                                        chunk != kSctpHeartbeatAck;
    if (state_ == kHeartbeatSent && is_reply_ && is_association_control) {
      return TransitionResult::kInvalid;
    }
    const TransitionResult result = apply_tag(chunk);
    if (result == TransitionResult::kValid) {
      const SctpState next_state = get_next_state(state_, chunk, is_reply_);
      const bool is_replied = is_reply_ || value_.is_reply_seen();
      value_.state = make_record_state(
          next_state, is_sctp_assured(value_.state) || (next_state == kEstablished && is_replied));
      value_.shared_flags &= ~(chunk == kSctpCookieAck ? kInitPendingPair : 0);
      if (next_state >= kEstablished || chunk == kSctpAbort || chunk == kSctpReflected) {
        value_.local_flags &= ~sctp_flags::kOriginIsOpening;
      }
    }
    return result;
  }

 private:
  std::uint8_t get_own_bit(std::uint8_t pair) const {
    return select_direction_bit(pair, event_.is_reversed);
  }
  bool has_flags(std::uint8_t flags) const { return (value_.shared_flags & flags) == flags; }
  bool has_peer_bit(std::uint8_t pair) const { return has_flags(pair & ~get_own_bit(pair)); }

  /// Replaces a kind that stands for several chunks with the chunk that the record expects.
  PacketKind identify_chunk() const {
    if (event_.kind == kSctpHeartbeat) {
      return (state_ == kHeartbeatSent && is_reply_) || has_peer_bit(kHeartbeatMismatchPair)
                 ? kSctpHeartbeatAck
                 : kSctpHeartbeatRequest;
    }
    if (event_.kind == kSctpBundledHeartbeat) {  // It can teach a tag, but not contradict one.
      return own_tag_ == 0 || own_tag_ == event_.sequence ? kSctpHeartbeatRequest : kSctpPayload;
    }
    if (event_.kind != kSctpData) {
      return event_.kind == kSctpTaggedInitAck ? kSctpInitAck : event_.kind;
    }
    if (state_ == kCookieWait) {
      return kSctpCookieEcho;
    }
    return state_ == kCookieEchoed ? kSctpCookieAck : kSctpPayload;
  }

  /// Verifies or learns the packet's tag.
  TransitionResult apply_tag(PacketKind chunk) {
    switch (chunk) {
      case kData:
      case kSctpShutdownAck:  // Its receiver may have no association (RFC 9260, section 8.4).
        return TransitionResult::kValid;
      case kSctpInit:
        return apply_init();
      case kSctpInitAck:
        return apply_init_ack();
      case kSctpHeartbeatRequest:
      case kSctpHeartbeatAck:
        return apply_heartbeat(chunk);
      case kSctpReflected:
      case kSctpReflectedShutdownComplete:
        return verify_tag(peer_tag_);
      case kSctpPayload:
        own_tag_ = is_missing_after_load(own_tag_) ? event_.sequence : own_tag_;
        [[fallthrough]];
      default:
        return verify_tag(own_tag_);
    }
  }

  bool is_missing_after_load(std::uint32_t tag) const {
    return tag == 0 && has_flags(sctp_flags::kLoaded);
  }

  /// A chunk that cannot be verified may complete a handshake, but it ends no association.
  TransitionResult verify_tag(std::uint32_t expected_tag) const {
    if (is_missing_after_load(expected_tag)) {
      return state_ < kEstablished ? TransitionResult::kValid : TransitionResult::kIgnored;
    }
    return event_.sequence == expected_tag ? TransitionResult::kValid : TransitionResult::kInvalid;
  }

  /// A duplicate announces nothing, so that its INIT ACK cannot replace the tag in use.
  TransitionResult apply_init() {
    value_.local_flags |= is_reply_ ? 0 : sctp_flags::kOriginIsOpening;
    if (event_.sequence != peer_tag_) {
      value_.shared_flags &= ~(has_flags(kInitPendingPair) ? kInitPendingPair : 0);
      value_.shared_flags |= get_own_bit(kInitPendingPair);
      peer_tag_ = event_.sequence;
    }
    return state_ == kClosed ? TransitionResult::kIgnored : TransitionResult::kValid;
  }

  /// After INITs from both sides, an INIT ACK must repeat the tag of its sender's INIT.
  TransitionResult apply_init_ack() {
    if (!has_flags(kInitPendingPair) && (has_peer_bit(kInitPendingPair) || peer_tag_ == 0)) {
      peer_tag_ = event_.sequence;
    }
    return verify_tag(peer_tag_);
  }

  /// An association that has restarted on another path has new tags. They are learned only if both
  /// sides use them: in a HEARTBEAT and then in its HEARTBEAT ACK.
  TransitionResult apply_heartbeat(PacketKind chunk) {
    // A tag that a load has left unknown may be new too, if the other one can be outdated.
    const bool is_unknown = is_missing_after_load(own_tag_) && peer_tag_ != 0;
    if (is_unknown || (own_tag_ != 0 && own_tag_ != event_.sequence)) {
      own_tag_ = is_unknown ? event_.sequence : own_tag_;
      if (chunk == kSctpHeartbeatRequest) {
        value_.shared_flags =
            (value_.shared_flags & ~kHeartbeatMismatchPair) | get_own_bit(kHeartbeatMismatchPair);
        return is_unknown ? TransitionResult::kValid : TransitionResult::kIgnored;
      }
      if (has_peer_bit(kHeartbeatMismatchPair)) {
        peer_tag_ = 0;
      } else if (!is_unknown) {
        return TransitionResult::kInvalid;
      }
    }
    // A tag that is only learned says nothing about an earlier mismatch.
    value_.shared_flags &= ~(own_tag_ != 0 ? kHeartbeatMismatchPair : 0);
    own_tag_ = event_.sequence;
    return TransitionResult::kValid;
  }

  RecordValue& value_;
  const PacketEvent& event_;
  const SctpState state_;
  const bool is_reply_;
  std::uint32_t& own_tag_;   ///< The tag of the packets in the direction of `event_`.
  std::uint32_t& peer_tag_;  ///< The tag of the opposite direction.
};

}  // namespace

TransitionResult apply_sctp_packet(RecordValue& value, const PacketEvent& event) {
  if (event.kind == kSctpTaggedInitAck &&
      !has_valid_sctp_tag(value,
                          {event.kind, event.is_reversed, event.is_resent, event.extension})) {
    return TransitionResult::kInvalid;
  }
  return SctpTransition(value, event).apply_packet();
}

std::optional<SctpState> get_initial_sctp_state(PacketKind kind) {
  switch (kind) {
    case kSctpInit:
    case kSctpHeartbeatAck:
      return kClosed;
    case kSctpHeartbeat:
    case kSctpHeartbeatRequest:
      return kHeartbeatSent;
    case kSctpShutdownAck:
      return kShutdownAckSent;
    case kData:
      return kEstablished;
    default:
      return std::nullopt;
  }
}

void apply_first_sctp_packet(RecordValue& value, const PacketEvent& event) {
  // A host without the association answers with a SHUTDOWN COMPLETE that has the same tag.
  if (event.kind == kSctpShutdownAck) {
    value.max_ack[static_cast<std::size_t>(!event.is_reversed)] = event.sequence;
  }
  apply_sctp_packet(value, event);
}

bool opens_opposite_sctp_association(const RecordValue& value, const PacketEvent& event) {
  return (event.kind == kSctpInit || event.kind == kSctpCookieEcho) &&
         event.is_reversed != value.is_origin_reversed() &&
         get_sctp_state(value.state) != kEstablished &&
         (value.local_flags & sctp_flags::kOriginIsOpening) == 0;
}

bool has_valid_sctp_tag(RecordValue value, PacketEvent event) {
  event.kind = kSctpPayload;
  return apply_sctp_packet(value, event) != TransitionResult::kInvalid;
}

}  // namespace flowring

#include "conntrack/loaded_record.h"

#include "conntrack/connection_phase.h"
#include "conntrack/tcp_sequence.h"
#include "conntrack/tracker.h"

namespace flowring {

std::optional<RecordValue> make_loaded_value(LoadedRecord record, std::uint8_t protocol,
                                             bool is_reversed, const Timeouts& timeouts) {
  using enum RecordState;
  RecordValue value{};
  const auto listed_state = static_cast<RecordState>(record.state);  // It can exceed the bit field.
  value.state = listed_state;
  bool is_reply_seen = record.is_reply_seen != 0;
  if (protocol == ip_protocol::kTcp) {
    if (!is_tcp_state(listed_state)) {
      return std::nullopt;
    }
    // No FIN flag is set, since a listing does not say who closed.
    is_reply_seen |= value.state != kSynSent && value.state != kClosed;
    value.shared_flags = value.state == kSynSent2 ? tcp_flags::kSimultaneousOpen : 0;
    value.shared_flags |= follows_second_fin(value.state) ? tcp_flags::kLoadedClosed : 0;
    // Only a connection that has survived an RST is listed as an assured CLOSE with a longer time.
    if (value.state == kClosed && record.is_assured != 0 &&
        std::uint32_t{record.timeout_s} * 1000 >
            std::max(timeouts.tcp_closed_ms, kLinuxCloseTimeoutMs)) {
      value.shared_flags = tcp_flags::kUnverifiedReset;
    }
  } else if (protocol == ip_protocol::kSctp) {
    const SctpState state = get_sctp_state(value.state);
    if (listed_state != make_record_state(state)) {
      return std::nullopt;
    }
    value.state = make_record_state(state, is_reply_seen && state >= SctpState::kEstablished &&
                                               state != SctpState::kHeartbeatSent);
    value.shared_flags = sctp_flags::kLoaded;
  } else {
    value.state = is_reply_seen ? kReplied : kUnreplied;
    if (is_reply_seen) {  // Only UDP to port 53 reads these flags.
      value.shared_flags =
          (record.is_assured != 0 ? dns_flags::kLasting : 0) |
          (std::uint32_t{record.timeout_s} * 1000 > timeouts.dns_ms ? dns_flags::kContinued : 0);
    }
  }
  value.shared_flags |= RecordValue::kExactAgeFlag |
                        (is_reversed ? RecordValue::kOriginReversedFlag : 0) |
                        (is_reply_seen ? RecordValue::kReplySeenFlag : 0);
  value.local_flags = RecordValue::kListedFlag;
  return value;
}

bool is_listed_as_closed(const RecordValue& value) {
  return value.is_listed() && is_tcp_state(value.state) && value.is_reply_seen() &&
         get_phase(value) == ConnectionPhase::kClosed && !has_unverified_reset(value);
}

bool is_listed_as_ending(const RecordValue& value) {
  return value.is_listed() && is_tcp_state(value.state) &&
         (get_phase(value) == ConnectionPhase::kClosing || is_listed_as_closed(value));
}

bool supersedes_record(const RecordValue& loaded, const RecordValue& existing) {
  using enum ConnectionPhase;
  const ConnectionPhase phase = get_phase(loaded);
  const bool is_opposite = loaded.is_origin_reversed() != existing.is_origin_reversed();
  if (existing.is_listed()) {
    if (get_phase(existing) == kOpen) {
      return phase == kOpen && is_opposite;
    }
    // A FIN since the earlier listing has taken the record beyond this one.
    const bool is_ahead = phase == kClosing && is_tcp_state(existing.state) &&
                          existing.state != RecordState::kClosed &&
                          (existing.shared_flags & tcp_flags::kFinSeenPair) != 0;
    return is_opposite || (phase != get_phase(existing) && !is_ahead) ||
           (phase == kOpening && loaded.state > existing.state);
  }
  if (!is_unconfirmed(existing.state) || is_unconfirmed(loaded.state)) {
    return false;
  }
  // Any other record may have been created in mid-stream, by a packet of either direction.
  const bool has_seen_handshake =
      is_tcp_state(existing.state) ||
      (is_sctp_state(existing.state) && (existing.local_flags & sctp_flags::kOriginIsOpening) != 0);
  return has_seen_handshake ? phase == kOpen && !is_opposite : phase != kClosed;
}

}  // namespace flowring

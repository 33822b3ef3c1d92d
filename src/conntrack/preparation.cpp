// The part of the tracker that lets a re-sent packet change its record at most once (rule 17).
//
//   1. The packet's preparation returns the verdict that the packet would get. If the packet would
//      change the state, it sets the direction's bit of RecordValue::prepared_mask, in a write.
//   2. The write that changes the state clears the bit. A new record lacks it too.
//   3. Without the bit, a re-sent packet changes no state, and keeps the verdict of step 1.

#include "conntrack/protocol_state.h"
#include "conntrack/tracker.h"

namespace flowring {
namespace {

template <typename Address>
Request<Address> replace_kind(Request<Address> request, PacketKind kind) {
  request.key.flags =
      (request.key.flags & ~FlowKey<Address>::kKindMask) | static_cast<std::uint8_t>(kind);
  return request;
}

/// Returns true if `after` has an SCTP tag that no earlier attempt can have stored in `before`.
bool adds_sctp_tag(const RecordValue& before, const RecordValue& after) {
  return is_sctp_state(before.state) && ((before.max_ack[0] == 0 && after.max_ack[0] != 0) ||
                                         (before.max_ack[1] == 0 && after.max_ack[1] != 0));
}

/// Decides a packet that needs_preparation(), or its preparation.
template <typename Address>
[[gnu::noinline]] Decision decide_prepared_packet(const Request<Address>& request,
                                                  const RecordValue* existing,
                                                  const TrackerRules& rules, std::uint32_t now_ms,
                                                  DevicePathIds path_ids, std::uint32_t wait_ms) {
  const auto decide_as = [&](PacketKind kind) {
    return decide_attempt(replace_kind(request, kind), existing, rules, now_ms, path_ids, wait_ms);
  };
  const PacketKind kind = request.get_kind();
  Decision attempt = decide_as(is_preparation(kind) ? to_prepared_kind(kind) : kind);
  // It has no effect, except that it deletes a record that has expired or is now denied.
  Decision lookup = decide_as(PacketKind::kRelatedLookup);
  const bool has_record = existing != nullptr && lookup.change != RecordChange::kDelete;
  const bool changes_state = has_record && has_state_change(lookup.value, attempt.value);
  const auto direction_bit = static_cast<std::uint8_t>(1U << unsigned{request.is_reversed()});

  if (is_preparation(kind)) {
    // A packet on denied devices has no second step. Its effect on the record is idempotent.
    if (is_unknown_path(path_ids.record) && !changes_state &&
        (attempt.change == RecordChange::kDelete ||
         (is_unknown_path(attempt.device_path_id) && attempt.device_path_id != path_ids.record))) {
      return attempt;
    }
    lookup.verdict = attempt.verdict;
    if (changes_state && (lookup.value.prepared_mask & direction_bit) == 0) {
      lookup.value.prepared_mask |= direction_bit;
      lookup.change = RecordChange::kWrite;
    }
    return lookup;
  }

  // A preparation that finds no record cannot set the bit, nor does its verdict show that a record
  // was saved. So without one, a chunk that can create it is decided anew. It may also add its tag
  // to the record that the other side has created since.
  const bool can_create_record =
      request.key.protocol == ip_protocol::kSctp && get_initial_sctp_state(kind).has_value();
  const bool is_awaited = has_record ? (lookup.value.prepared_mask & direction_bit) != 0 ||
                                           adds_sctp_tag(lookup.value, attempt.value)
                                     : can_create_record;
  if (request.is_resent() && !is_awaited) {
    Decision& decision = changes_state ? lookup : attempt;
    decision.verdict = kAsPreparedVerdict;
    decision.rule_index = kNoRule;
    return decision;
  }
  if (changes_state) {
    attempt.value.prepared_mask &= ~direction_bit;
  }
  return attempt;
}

}  // namespace

template <typename Address>
Decision decide_packet(const Request<Address>& request, const RecordValue* existing,
                       const TrackerRules& rules, std::uint32_t now_ms, DevicePathIds path_ids,
                       std::uint32_t wait_ms) {
  if (needs_preparation(request.get_kind(), request.key.protocol) ||
      is_valid_preparation(request.get_kind(), request.key.protocol)) {
    return decide_prepared_packet(request, existing, rules, now_ms, path_ids, wait_ms);
  }
  return decide_attempt(request, existing, rules, now_ms, path_ids, wait_ms);
}

template Decision decide_packet(const Ipv4Request&, const RecordValue*, const TrackerRules&,
                                std::uint32_t, DevicePathIds, std::uint32_t);
template Decision decide_packet(const Ipv6Request&, const RecordValue*, const TrackerRules&,
                                std::uint32_t, DevicePathIds, std::uint32_t);

}  // namespace flowring

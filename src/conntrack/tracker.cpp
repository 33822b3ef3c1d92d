#include "conntrack/tracker.h"

#include "conntrack/packet_decider.h"

namespace flowring {
namespace {

bool needs_ack_write(const RecordValue& before, const RecordValue& after) {
  return ((before.max_ack[0] ^ after.max_ack[0]) | (before.max_ack[1] ^ after.max_ack[1])) >=
         get_ack_range_size(before.local_flags);
}

}  // namespace

bool has_state_change(const RecordValue& before, const RecordValue& after) {
  static_assert(sctp_flags::kOriginIsOpening == tcp_flags::kProvisionalReset &&
                tcp_flags::kLateSegment == tcp_flags::kProvisionalReset);
  constexpr unsigned kStateFlags = tcp_flags::kProvisionalReset | tcp_flags::kLastWasChallengeAck;
  return ((before.shared_flags ^ after.shared_flags) & ~RecordValue::kExactAgeFlag) != 0 ||
         (((before.local_flags ^ after.local_flags) & kStateFlags) != 0 &&
          after.state != RecordState::kEstablished) ||
         before.is_listed() != after.is_listed() ||
         get_replicated_state(before.state) != get_replicated_state(after.state) ||
         (is_sctp_state(after.state) && before.max_ack != after.max_ack);
}

template <typename Address>
[[gnu::flatten, gnu::noinline]] Decision decide_packet(const Request<Address>& request,
                                                       const RecordValue* existing,
                                                       const TrackerRules& rules,
                                                       std::uint32_t now_ms, DevicePathIds path_ids,
                                                       StatementHandler* handler) {
  Decision decision = {{}, kNoRule, kNotFoundVerdict, RecordChange::kNone, path_ids.record};
  PacketDecider<Address>(request, rules, now_ms, path_ids.packet, decision, handler)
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
                                std::uint32_t, DevicePathIds, StatementHandler*);
template Decision decide_packet(const Ipv6Request&, const RecordValue*, const TrackerRules&,
                                std::uint32_t, DevicePathIds, StatementHandler*);
template bool revalidate_policy(Entry<Ipv4Address>&, const TrackerRules&);
template bool revalidate_policy(Entry<Ipv6Address>&, const TrackerRules&);

}  // namespace flowring

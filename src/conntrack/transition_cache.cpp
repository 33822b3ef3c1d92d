#include "conntrack/transition_cache.h"

#include <algorithm>
#include <cstring>

#include "conntrack/packet_decider.h"
#include "conntrack/timeout_history.h"

namespace flowring {
namespace {

Transition compute_transition(const RecordValue& value, std::uint8_t flags, std::uint32_t sequence,
                              const TrackerRules& rules, std::uint32_t now_ms) {
  Ipv6Request request{};
  request.key.protocol = ip_protocol::kTcp;
  request.key.flags = flags;
  request.sequence = sequence;
  // The owner revises the decision of a re-sent packet, and first updates a record's kLostAcksFlag.
  if (!is_flow_packet<Ipv6Address>(request.get_kind(), ip_protocol::kTcp) || request.is_resent() ||
      value.has_lost_acks()) {
    return {};
  }
  Decision decision = decide_packet(request, &value, rules, now_ms);
  log_ignored_reset(request, decision);
  const auto direction = static_cast<std::size_t>(request.is_reversed());
  const Transition transition{
      decision.value.get_state_word(),
      static_cast<std::uint8_t>(decision.value.max_ack[direction] != value.max_ack[direction]),
      static_cast<std::uint8_t>(decision.value.last_seen_ms != value.last_seen_ms),
      describe_update(request, value, decision)};
  const RecordValue computed = transition.compute_value(value, direction != 0, sequence, now_ms);
  const bool is_cacheable = !decision.depends_on_key && decision.verdict == kFoundVerdict &&
                            std::memcmp(&computed, &decision.value, sizeof computed) == 0;
  return is_cacheable ? transition : Transition{};
}

}  // namespace

std::uint32_t TransitionCache::compute_idle_limit_ms(const TrackerRules& rules, RecordState state) {
  if (rules.policy->filters_established() || rules.staged_policy_filters_established ||
      !rules.timeout_history->is_empty()) {
    return 0;
  }
  const Timeouts& timeouts = *rules.timeouts;
  const std::uint32_t established_ms = get_min_steady_timeout_ms(timeouts, ip_protocol::kTcp);
  return state == RecordState::kEstablished
             ? established_ms
             : std::min({established_ms, timeouts.tcp_half_open_ms, timeouts.tcp_half_closed_ms,
                         timeouts.tcp_closed_ms});
}

const Transition& TransitionCache::find_or_add_transition(
    std::uint64_t signature, const RecordValue& value, std::uint8_t flags, std::uint32_t sequence,
    const TrackerRules& rules, std::uint32_t now_ms) {
  if (entry_count_ == entries_.size() / 2) {
    entries_.fill({});
    entry_count_ = 0;
  }
  std::size_t index = get_home_index(signature);
  while (entries_[index].signature != signature && entries_[index].signature != 0) {
    index = (index + 1) % entries_.size();
  }
  if (entries_[index].signature == 0) {
    entries_[index] = {signature, compute_transition(value, flags, sequence, rules, now_ms)};
    ++entry_count_;
  }
  return entries_[index].transition;
}

}  // namespace flowring

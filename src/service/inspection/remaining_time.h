#pragma once

#include "conntrack/tracker.h"
#include "service/partition/record_expiry.h"

namespace flowring {

/// Returns the time until a live record with its current value expires, or 0 if it has.
template <typename Address>
std::uint32_t compute_time_to_expiry_ms(const Entry<Address>& entry, const TrackerRules& rules,
                                        TimePoint now) {
  if (is_expired(entry.key, entry.value, *rules.timeouts, to_tick_ms(now))) {
    return 0;
  }
  // The sweep has yet to cut a deadline to a lowered timeout.
  return std::min<std::int64_t>(
      get_timeout_ms(entry, *rules.timeouts) - compute_idle_ms(entry.value, to_tick_ms(now)),
      get_state_timeout_ms(entry.key, entry.value, *rules.timeouts));
}

/// Returns the time until a live record expires, or 0 if a packet would treat it as absent because
/// it has expired or the policy now denies it. `entry` is a copy, since revalidation changes it.
template <typename Address>
std::uint32_t compute_remaining_ms(const Partition& partition, Entry<Address> entry,
                                   const TrackerRules& rules, TimePoint now) {
  entry.value = apply_timeout_history(
      partition, entry.key, partition.get_current_value(entry.value, now), rules, to_tick_ms(now));
  return revalidate_policy(entry, rules) ? compute_time_to_expiry_ms(entry, rules, now) : 0;
}

}  // namespace flowring

#pragma once

#include "conntrack/tracker.h"
#include "service/partition/partition.h"

namespace flowring {

/// Returns the time until a live record expires, or 0 if a packet would treat it as absent because
/// it has expired or the policy now denies it. `entry` is a copy, since revalidation changes it.
template <typename Address>
std::uint32_t compute_remaining_ms(const Partition& partition, Entry<Address> entry,
                                   const TrackerRules& rules, TimePoint now) {
  if (!revalidate_policy(entry, rules)) {
    return 0;
  }
  const std::uint32_t idle_ms =
      to_tick_ms(now) - partition.get_current_value(entry.value, now).last_seen_ms;
  const std::uint32_t timeout_ms = get_timeout_ms(entry, *rules.timeouts);
  return timeout_ms - std::min(timeout_ms, idle_ms);
}

}  // namespace flowring

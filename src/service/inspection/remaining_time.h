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
  // An owner without a replica expires nothing.
  const std::uint32_t idle_ms =
      partition.remote_copies.empty() ? 0 : partition.get_idle_ms(entry.value, now);
  const std::uint32_t timeout_ms = get_timeout_ms(entry, *rules.timeouts);
  return timeout_ms - std::min(timeout_ms, idle_ms);
}

}  // namespace flowring

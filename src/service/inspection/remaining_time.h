#pragma once

#include <optional>

#include "conntrack/tracker.h"
#include "service/partition/record_expiry.h"

namespace flowring {

/// Returns the whole seconds that remain of the timeout of a live record with its current value.
/// They exclude the grace period, or a load of the listed time would add it once more.
template <typename Address>
std::uint32_t compute_remaining_s(const Entry<Address>& entry, const TrackerRules& rules,
                                  TimePoint now) {
  // The sweep has yet to cut a deadline to a lowered timeout.
  const std::int64_t remaining_ms = std::clamp<std::int64_t>(
      get_timeout_ms(entry, *rules.timeouts) - compute_idle_ms(entry.value, to_tick_ms(now)), 0,
      get_state_timeout_ms(entry.key, entry.value, *rules.timeouts));
  return remaining_ms / 1000;
}

/// As compute_remaining_s(), for a live entry of `partition`. Returns nullopt if a packet would
/// treat it as absent, because it has expired or the policy now denies it. `entry` is a copy, since
/// revalidation changes it.
template <typename Address>
std::optional<std::uint32_t> find_remaining_s(const Partition& partition, Entry<Address> entry,
                                              const TrackerRules& rules, TimePoint now) {
  if (has_entry_expired(partition, entry.key, entry.value, rules, now) ||
      !revalidate_policy(entry, rules)) {
    return std::nullopt;
  }
  entry.value = partition.get_current_value(entry.value, now);
  return compute_remaining_s(entry, rules, now);
}

}  // namespace flowring

#pragma once

#include "conntrack/record_summary.h"
#include "conntrack/timeout_history.h"
#include "conntrack/tracker.h"
#include "service/partition/partition.h"

namespace flowring {

/// Returns when earlier timeouts ended an entry's connection, if they did.
template <typename Address>
std::optional<std::uint32_t> find_earlier_expiry_ms(const Partition& partition,
                                                    const FlowKey<Address>& key,
                                                    const RecordValue& value,
                                                    const TrackerRules& rules) {
  if (rules.timeout_history->is_empty() || !is_connection(value.state)) [[likely]] {
    return std::nullopt;
  }
  return rules.timeout_history->find_expiry_ms(key, value, partition.get_copy().created_version);
}

/// Returns an entry's `value`, marked as expired if earlier timeouts had ended its connection
/// by `time_ms`.
template <typename Address>
RecordValue apply_timeout_history(const Partition& partition, const FlowKey<Address>& key,
                                  RecordValue value, const TrackerRules& rules,
                                  std::uint32_t time_ms) {
  const std::optional<std::uint32_t> expiry_ms =
      find_earlier_expiry_ms(partition, key, value, rules);
  if (expiry_ms && compute_idle_ms(value, time_ms) >= *expiry_ms - value.last_seen_ms)
      [[unlikely]] {
    value.mark_expired(time_ms);
  }
  return value;
}

}  // namespace flowring

#pragma once

#include "conntrack/record_summary.h"
#include "conntrack/timeout_history.h"
#include "conntrack/tracker.h"
#include "service/partition/partition.h"

namespace flowring {

/// Returns an entry's `value`, marked as expired if earlier timeouts have ended its connection.
template <typename Address>
RecordValue apply_timeout_history(const Partition& partition, const FlowKey<Address>& key,
                                  RecordValue value, const TrackerRules& rules, TimePoint now) {
  if (!rules.timeout_history->is_empty() && is_connection(value.state) &&
      rules.timeout_history->has_expired(key, value, partition.get_copy().created_version))
      [[unlikely]] {
    value.mark_expired(to_tick_ms(now));
  }
  return value;
}

/// Returns true if the next packet of the live entry `value` would find it expired.
template <typename Address>
bool has_entry_expired(const Partition& partition, const FlowKey<Address>& key,
                       const RecordValue& value, const TrackerRules& rules, TimePoint now) {
  return is_expired(
      key,
      apply_timeout_history(partition, key, partition.get_current_value(value, now), rules, now),
      *rules.timeouts, to_tick_ms(now));
}

}  // namespace flowring

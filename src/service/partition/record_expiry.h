#pragma once

#include "conntrack/record_summary.h"
#include "conntrack/timeout_history.h"
#include "conntrack/tracker.h"
#include "service/partition/partition.h"

namespace flowring {

/// Returns an entry's `value`, marked as expired if earlier timeouts had ended its connection
/// by `time_ms`.
template <typename Address>
RecordValue apply_timeout_history(const Partition& partition, const FlowKey<Address>& key,
                                  RecordValue value, const TrackerRules& rules,
                                  std::uint32_t time_ms) {
  if (!rules.timeout_history->is_empty() && is_connection(value.state) &&
      rules.timeout_history->has_expired(key, value, partition.get_copy().created_version, time_ms))
      [[unlikely]] {
    value.mark_expired(time_ms);
  }
  return value;
}

}  // namespace flowring

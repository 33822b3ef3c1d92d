#pragma once

#include <string>

#include "policy/element_deadlines.h"

namespace flowring::policy {

/// True if format_elements() writes `interval` as one value and a length.
bool is_prefix(const Interval& interval, StoredSet::Type type);

/// Returns a set's elements as nftables text, with the timeouts that remain at `now`.
std::string format_elements(const StoredSets& sets, std::size_t set_index,
                            std::chrono::system_clock::time_point now);

}  // namespace flowring::policy

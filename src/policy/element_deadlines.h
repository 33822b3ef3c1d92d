#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "policy/interval_set.h"
#include "policy/stored_set.h"

// The elements of a set with timeouts. Every chunk must have its bytes.
//
// A chunk of StoredSet::Type::kDeadlines holds records in the order of their deadlines: the seconds
// since 1970 in 4 bytes, then an interval as in the set itself. The intervals are disjoint. See
// journal/decisions/policy-element-timeouts.md.

namespace flowring {

/// On the wall clock, so that it means the same after a restart and on another host.
using Deadline = std::chrono::sys_seconds;

/// Returns the earliest deadline in `sets`.
std::optional<Deadline> find_next_deadline(const StoredSets& sets);

namespace policy {

inline constexpr Deadline kNoDeadline{std::chrono::seconds(UINT32_MAX)};

struct TimedInterval {
  Interval values;
  Deadline deadline;
};
using TimedIntervals = std::vector<TimedInterval>;

/// Returns the end of `timeout`, or kNoDeadline without one.
Deadline compute_deadline(std::optional<std::chrono::seconds> timeout,
                          std::chrono::system_clock::time_point now);

bool has_deadlines(const StoredSets& sets, std::size_t set_index);

// These require has_deadlines().

/// Returns the set's values in ascending order.
TimedIntervals list_timed_intervals(const StoredSets& sets, std::size_t set_index);
/// A value that is present or repeated gets the latest of its deadlines.
void add_timed_values(StoredSets& sets, std::size_t set_index, const TimedIntervals& additions);
void delete_timed_values(StoredSets& sets, std::size_t set_index, const IntervalSet& values);
/// Deletes the values whose deadline is not after `now`.
void delete_expired_values(StoredSets& sets, std::size_t set_index, Deadline now);

}  // namespace policy
}  // namespace flowring

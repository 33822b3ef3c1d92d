#pragma once

#include <cstring>
#include <optional>
#include <string_view>

#include "policy/data_type.h"
#include "policy/stored_set.h"

// Conversions between stored sets and intervals. Every chunk must have its bytes.

namespace flowring::policy {

const DataType& get_data_type(StoredSet::Type type);
std::optional<StoredSet::Type> find_stored_type(const DataType& type);

/// Returns a bound of a chunk. Interval N has the bounds 2 * N and 2 * N + 1.
template <typename Key>
Key read_bound(const char* chunk_bytes, std::size_t bound_index) {
  Key bound{};
  std::memcpy(&bound, chunk_bytes + bound_index * sizeof bound, sizeof bound);
  return bound;
}

std::size_t get_interval_bytes(StoredSet::Type type);
Interval read_interval(StoredSet::Type type, const char* bytes);
void append_interval(StoredSet::Type type, const Interval& interval, std::string& bytes);

std::size_t count_bytes(const StoredSet& set);
std::size_t count_intervals(const StoredSet& set);
void append_stored_intervals(const StoredSet& set, Intervals& output);

/// Returns `set` with or without `values`. The chunks that they do not touch stay the same.
StoredSet update_stored_set(const StoredSet& set, const IntervalSet& values, bool are_members);

/// Appends intervals that cover every value that is in only one of two sets of the same type.
/// Returns false once `output` has more than `max_count`.
bool append_differences(const StoredSet& left, const StoredSet& right, std::size_t max_count,
                        Intervals& output);

}  // namespace flowring::policy

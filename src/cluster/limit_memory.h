#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "policy/statement.h"

// The sizes of a service card's state for a policy's limits, by its record limit.
// See journal/decisions/subscriber-limits.md.

namespace flowring {

/// Returns the most `ct count` limits that one connection can reach.
inline std::uint64_t count_connection_limits(std::span<const Limit> limits) {
  const auto count_family = [&](bool is_ipv6) {
    return std::ranges::count_if(limits, [&](const Limit& limit) {
      return limit.kind == Limit::Kind::kConnectionCount && limit.is_ipv6 == is_ipv6;
    });
  };
  return std::max(count_family(false), count_family(true));
}

/// For each `ct count` that one connection can reach. A card owns about half of its records.
constexpr std::uint64_t compute_max_indexed_connection_count(std::uint64_t record_limit) {
  return record_limit + record_limit / 4 + 16'384;
}

/// Of counts, and again of rates.
constexpr std::uint64_t compute_max_tracked_subscriber_count(std::uint64_t record_limit) {
  return std::max<std::uint64_t>(record_limit / 128, 4096);
}

constexpr std::uint64_t compute_rate_cell_count(std::uint64_t record_limit) {
  return std::clamp<std::uint64_t>(record_limit / 64, 4096, 1U << 20U);
}

/// Returns the most memory that a card takes for a policy with limits.
constexpr std::uint64_t compute_limit_bytes(std::uint64_t connection_limit_count,
                                            std::uint64_t record_limit) {
  // An entry in a list with spare capacity, and its share of the counters.
  constexpr std::uint64_t kBytesPerIndexedConnection = 13;
  // Its count, its rate, its share of the aggregator's state, and the cells.
  constexpr std::uint64_t kBytesPerTrackedSubscriber = 1024;
  return connection_limit_count * kBytesPerIndexedConnection *
             compute_max_indexed_connection_count(record_limit) +
         kBytesPerTrackedSubscriber * compute_max_tracked_subscriber_count(record_limit);
}

}  // namespace flowring

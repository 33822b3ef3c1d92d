#pragma once

#include <algorithm>
#include <cstdint>
#include <memory_resource>
#include <random>

#include "packet/flow_hasher.h"

namespace flowring {

/// What all tables of one card share: memory, the hash function and the load factor policy.
///
/// Tables stay sparse, and so fast, while the card is far from `entry_limit`. Closer to it they
/// stop growing, and reach a load factor of at least 0.8 at the limit.
struct TableContext {
  TableContext(std::pmr::memory_resource& memory, const HashKey& hash_key,
               std::uint64_t entry_limit)
      : hasher(hash_key), memory(memory), entry_limit(std::max<std::uint64_t>(entry_limit, 1)) {}

  /// Returns the load factor above which a table grows.
  double get_max_load_factor() const { return std::max(0.62, 0.9 * get_occupancy()); }

  /// Returns the load factor for a resized table. It is random, because tables of equal size would
  /// all grow at the same moment.
  double choose_load_factor() {
    return std::max(std::uniform_real_distribution(0.34, 0.48)(random), 0.8 * get_occupancy());
  }

  double get_occupancy() const {
    return std::min(1.0, static_cast<double>(entry_count) / static_cast<double>(entry_limit));
  }

  /// Returns the memory needed at `entry_limit`, fragmentation included, for the present mix of
  /// families.
  std::size_t estimate_peak_size() const {
    return entry_bytes * 29 / 20 / (entry_count + 1) * entry_limit;
  }

  FlowHasher hasher;
  std::pmr::memory_resource& memory;
  std::uint64_t entry_limit;
  std::uint64_t entry_count = 0;
  std::uint64_t entry_bytes = 0;
  std::uint64_t allocated_bytes = 0;
  std::minstd_rand random;
};

}  // namespace flowring

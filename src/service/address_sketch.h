#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <vector>

#include "base/clock.h"
#include "packet/flow_hasher.h"

namespace flowring {

/// A count-min sketch of connections by source and by destination: an IPv4 address or an IPv6 /64,
/// within one zone. Counts decay exponentially with a time constant of 4 s. The hash is keyed, so
/// an outsider cannot choose addresses that share a victim's counters. Not thread-safe.
class AddressSketch {
 public:
  static constexpr std::size_t kRowCount = 4;

  /// The counter of one address in each row.
  using CounterIndexes = std::array<std::uint16_t, kRowCount>;

  explicit AddressSketch(const HashKey& hash_key);

  /// Returns the counters of a connection's source or destination.
  /// `is_reversed`: the high endpoint of `key` opened the connection.
  template <typename Address>
  CounterIndexes hash_address(const FlowKey<Address>& key, bool is_reversed, bool is_source) const {
    const Address& address =
        *std::array{&key.low_address, &key.high_address}[is_reversed == is_source ? 1 : 0];
    std::uint64_t prefix = 0;
    std::memcpy(&prefix, address.data(), std::min(sizeof prefix, sizeof address));
    return hash_prefix(prefix, std::uint64_t{key.zone} << 16U | sizeof address << 8U |
                                   static_cast<std::uint64_t>(is_source));
  }

  /// Applies the decay up to `now`, unless the sketch counts fewer than `retained_count`
  /// connections. The first call allocates the counters (64 KiB), and must precede any call of the
  /// methods below.
  void decay_counts(std::int64_t retained_count, TimePoint now) {
    if (now >= next_decay_time_) [[unlikely]] {
      run_decay_steps(retained_count, now);
    }
  }

  /// Returns true if the address has `count` connections, beyond those of others in its counters.
  bool has_reached_count(const CounterIndexes& indexes, std::int64_t count) const {
    return std::ranges::all_of(indexes, [&](std::uint16_t index) {
      return (counters_[index] - mean_counter_) / kCountUnit >= count;
    });
  }
  /// Adds `count`, which may be negative, to both addresses. A counter saturates at 0.
  template <typename Address>
  void add_count(const FlowKey<Address>& key, bool is_reversed, int count) {
    add_to_counters(hash_address(key, is_reversed, false), count);
    add_to_counters(hash_address(key, is_reversed, true), count);
  }

 private:
  /// The fixed-point value of one connection.
  static constexpr std::int32_t kCountUnit = 64;

  CounterIndexes hash_prefix(std::uint64_t prefix, std::uint64_t domain) const;
  void run_decay_steps(std::int64_t retained_count, TimePoint now);
  void add_to_counters(const CounterIndexes& indexes, int count);

  Aes128 cipher_;
  /// Fixed-point values, row by row.
  std::vector<std::int32_t> counters_;
  /// As of the last decay step.
  std::int32_t mean_counter_ = 0;
  TimePoint next_decay_time_ = TimePoint::min();
};

}  // namespace flowring

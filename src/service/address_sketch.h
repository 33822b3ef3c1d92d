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
  /// The counters of both addresses of a connection.
  using Endpoints = std::array<CounterIndexes, 2>;

  explicit AddressSketch(const HashKey& hash_key);

  /// `is_reversed`: the high endpoint of `key` opened the connection.
  template <typename Address>
  Endpoints hash_endpoints(const FlowKey<Address>& key, bool is_reversed) const {
    const auto hash_address = [&](const Address& address, bool is_source) {
      std::uint64_t prefix = 0;
      std::memcpy(&prefix, address.data(), std::min(sizeof prefix, sizeof address));
      return hash_prefix(prefix, std::uint64_t{key.zone} << 16U | sizeof address << 8U |
                                     static_cast<std::uint64_t>(is_source));
    };
    return {hash_address(key.low_address, !is_reversed),
            hash_address(key.high_address, is_reversed)};
  }

  /// Applies the decay up to `now`. The first call allocates the counters (64 KiB), and must
  /// precede any call of the methods below.
  void decay_counts(TimePoint now);

  /// Returns an upper bound on the count of the heavier endpoint.
  std::uint32_t estimate_count(const Endpoints& endpoints) const;
  /// Adds `count`, which may be negative, to both endpoints. A counter saturates at 0.
  void add_count(const Endpoints& endpoints, int count);

 private:
  CounterIndexes hash_prefix(std::uint64_t prefix, std::uint64_t domain) const;

  Aes128 cipher_;
  /// Fixed-point values, row by row.
  std::vector<std::int32_t> counters_;
  TimePoint next_decay_time_ = TimePoint::min();
};

}  // namespace flowring

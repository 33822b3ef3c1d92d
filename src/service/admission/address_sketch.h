#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <vector>

#include "base/clock.h"
#include "base/prefetch.h"
#include "packet/flow_hasher.h"

namespace flowring {

/// The connections that share a count. An address is an IPv4 address or an IPv6 /64 in one zone.
enum class Scope : std::uint8_t {
  kSource,
  kService,  ///< A destination address, protocol and port.
  kDestination,
};

/// A connection counts in each scope up to the first that is already suspect. So one source cannot
/// make a service heavy, nor one service its address. See journal/decisions/refusal-scopes.md.
inline constexpr std::array kScopes = {Scope::kSource, Scope::kService, Scope::kDestination};

struct SketchKey {
  std::uint64_t prefix = 0;
  /// The zone, the address family and the Scope, and a service's protocol and port. Never 0.
  std::uint64_t domain = 0;

  Scope get_scope() const { return static_cast<Scope>(domain & UINT8_MAX); }

  bool operator==(const SketchKey&) const = default;
  friend std::size_t hash_value(const SketchKey& key) {
    return key.prefix ^ std::rotl(key.domain, 32);
  }
};

/// `is_reversed`: the high endpoint of `key` opened the connection.
template <typename Address>
[[gnu::always_inline]] inline SketchKey make_sketch_key(const FlowKey<Address>& key,
                                                        bool is_reversed, Scope scope) {
  const bool is_high = is_reversed == (scope == Scope::kSource);
  const std::array addresses{&key.low_address, &key.high_address};
  const std::array<std::uint64_t, 2> ports{key.low_port, key.high_port};
  std::conditional_t<sizeof(Address) == 4, std::uint32_t, std::uint64_t> prefix = 0;
  std::memcpy(&prefix, addresses[is_high]->data(), sizeof prefix);
  const std::uint64_t service = scope == Scope::kService ? ports[is_high] << 8U | key.protocol : 0;
  return {prefix, service << 32U | std::uint64_t{key.zone} << 16U | sizeof(Address) << 8U |
                      static_cast<std::uint64_t>(scope)};
}

/// A count-min sketch of connections by SketchKey. Counts decay exponentially with a time constant
/// of 4 s. The hash is keyed, so an outsider cannot choose addresses that share a victim's
/// counters. Not thread-safe.
class AddressSketch {
 public:
  static constexpr std::size_t kRowCount = 4;
  static constexpr std::chrono::seconds kSlowTimeConstant{16};

  /// The counter of one address in each row.
  using CounterIndexes = std::array<std::uint16_t, kRowCount>;

  explicit AddressSketch(const HashKey& hash_key);

  CounterIndexes hash_key(SketchKey key) const;

  /// Multiplies every count by `factor`, which is at most 1.
  void scale_counts(double factor);

  /// Applies the decay up to `now`. The first call allocates the counters (64 KiB), and must
  /// precede any call of the methods below. `is_slow` selects kSlowTimeConstant.
  void decay_counts(bool is_slow, TimePoint now) {
    if (now >= next_decay_time_) [[unlikely]] {
      run_decay_steps(is_slow, now);
    }
  }

  /// Returns the connections per counter, as of the last decay step.
  std::int64_t get_mean_count() const { return mean_counter_ / kCountUnit; }
  /// Returns true if the address has `count` connections, beyond those of others in its counters.
  bool has_reached_count(const CounterIndexes& indexes, std::int64_t count) const {
    return std::ranges::all_of(indexes, [&](std::uint16_t index) {
      return (counters_[index] - mean_counter_) / kCountUnit >= count;
    });
  }
  /// Adds `count`, which may be negative. A counter saturates at 0, unless `is_signed`.
  void add_count(const CounterIndexes& indexes, double count, bool is_signed);

  /// Starts loading the counters of each scope. They need not be allocated.
  template <typename Address>
  [[gnu::noinline]] void prefetch_counters(const FlowKey<Address>& key, bool is_reversed) const {
#pragma GCC unroll 3
    for (const Scope scope : kScopes) {
      for (const std::uint16_t index : hash_key(make_sketch_key(key, is_reversed, scope))) {
        prefetch_line(std::bit_cast<const void*>(std::bit_cast<std::uintptr_t>(counters_.data()) +
                                                 index * sizeof(std::int32_t)));
      }
    }
  }

 private:
  /// The fixed-point value of one connection.
  static constexpr std::int32_t kCountUnit = 64;

  void run_decay_steps(bool is_slow, TimePoint now);

  Aes128 cipher_;
  /// Fixed-point values, row by row.
  std::vector<std::int32_t> counters_;
  /// As of the last decay step.
  std::int32_t mean_counter_ = 0;
  TimePoint next_decay_time_ = TimePoint::min();
};

}  // namespace flowring

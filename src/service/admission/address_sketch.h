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

/// A source or a destination: an IPv4 address or an IPv6 /64, within one zone.
struct SketchKey {
  std::uint64_t prefix = 0;
  /// The zone, the address family and the direction. Never 0.
  std::uint64_t domain = 0;

  bool operator==(const SketchKey&) const = default;
  friend std::size_t hash_value(const SketchKey& key) { return key.prefix ^ key.domain << 32U; }
};

/// `is_reversed`: the high endpoint of `key` opened the connection.
template <typename Address>
SketchKey make_sketch_key(const FlowKey<Address>& key, bool is_reversed, bool is_source) {
  const std::array addresses{&key.low_address, &key.high_address};
  std::conditional_t<sizeof(Address) == 4, std::uint32_t, std::uint64_t> prefix = 0;
  std::memcpy(&prefix, addresses[is_reversed == is_source ? 1 : 0]->data(), sizeof prefix);
  return {prefix, std::uint64_t{key.zone} << 16U | sizeof(Address) << 8U |
                      static_cast<std::uint64_t>(is_source)};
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
  /// Adds `count`, which may be negative, to both addresses. A counter saturates at 0, unless
  /// `is_signed`.
  template <typename Address>
  void add_count(const FlowKey<Address>& key, bool is_reversed, double count, bool is_signed) {
    add_to_counters(hash_key(make_sketch_key(key, is_reversed, false)), count, is_signed);
    add_to_counters(hash_key(make_sketch_key(key, is_reversed, true)), count, is_signed);
  }

  /// Starts loading the counters of both addresses. They need not be allocated.
  template <typename Address>
  [[gnu::noinline]] void prefetch_counters(const FlowKey<Address>& key, bool is_reversed) const {
    for (const bool is_source : {false, true}) {
      for (const std::uint16_t index : hash_key(make_sketch_key(key, is_reversed, is_source))) {
        prefetch_line(std::bit_cast<const void*>(std::bit_cast<std::uintptr_t>(counters_.data()) +
                                                 index * sizeof(std::int32_t)));
      }
    }
  }

 private:
  /// The fixed-point value of one connection.
  static constexpr std::int32_t kCountUnit = 64;

  void run_decay_steps(bool is_slow, TimePoint now);
  void add_to_counters(const CounterIndexes& indexes, double count, bool is_signed);

  Aes128 cipher_;
  /// Fixed-point values, row by row.
  std::vector<std::int32_t> counters_;
  /// As of the last decay step.
  std::int32_t mean_counter_ = 0;
  TimePoint next_decay_time_ = TimePoint::min();
};

}  // namespace flowring

#pragma once

#include <cstdint>

namespace flowring {

inline constexpr std::uint64_t kMaxCapacity = 1'000'000'000'000;

/// The capacity that the operator last asked for.
struct CapacitySetting {
  /// 0 if it is unknown.
  std::uint64_t connection_count = 0;
  /// The record limit for a card of weight 1, from `capacity set`. 0 if each card has that of its
  /// own configuration.
  std::uint64_t unit_record_limit = 0;

  bool operator==(const CapacitySetting&) const = default;
};

}  // namespace flowring

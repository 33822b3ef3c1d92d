#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/partition.h"

namespace flowring {

/// Says how far from one home slot its displaced entries are, so that a probe skips the lines in
/// between. The entries form eight groups by their hash, and each group has the distance of its
/// nearest entry, or kMaxDistance if that is less. A distance of 0 gives no information.
class DisplacementHints {
 public:
  std::uint32_t get_distance(FlowHash hash) const {
    return bits_ >> get_shift(hash) & kMaxDistance;
  }

  void add_entry(FlowHash hash, std::size_t distance) {
    const std::uint32_t known_distance = get_distance(hash);
    if (distance != 0 && (known_distance == 0 || distance < known_distance)) {
      bits_ ^= (known_distance ^ limit_distance(distance)) << get_shift(hash);
    }
  }

  /// The caller must then remove and add each farther entry of the group, as a backward shift does.
  void remove_entry(FlowHash hash, std::size_t distance) {
    if (distance != 0 && get_distance(hash) == limit_distance(distance)) {
      bits_ &= ~(kMaxDistance << get_shift(hash));
    }
  }

 private:
  static constexpr std::uint32_t kMaxDistance = 15;

  /// The home slot depends least on the lowest bits of the hash.
  static std::uint32_t get_shift(FlowHash hash) { return hash % 8 * 4; }
  static std::uint32_t limit_distance(std::size_t distance) {
    return static_cast<std::uint32_t>(std::min<std::size_t>(distance, kMaxDistance));
  }

  std::uint32_t bits_ = 0;
};

}  // namespace flowring

#pragma once

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "policy/boundary_tree.h"
#include "policy/rule.h"

namespace flowring::policy {

/// A query's field values. Key is the integer type of an address.
template <typename Key>
struct Point {
  std::array<Key, 2> addresses;
  /// The fields from kSourcePort to kProtocol.
  alignas(16) std::array<std::uint32_t, 4> short_fields;
  std::uint32_t state;

  Key get_value(Field field) const {
    return field < kSourcePort ? addresses[field] : short_fields[field - kSourcePort];
  }
};

/// A rule, or a part of one, that matches a single interval in each field.
template <typename Key>
struct Box {
  std::array<Key, 2> first_addresses;
  std::array<Key, 2> address_spans;
  std::array<std::uint16_t, 4> first_short_fields;
  std::array<std::uint16_t, 4> last_short_fields;
  /// Bit N is set if the box matches TrackingState N.
  std::uint16_t state_mask;
  std::uint16_t result;

  /// Returns `result`, or UINT32_MAX if `point` is outside the box. Has no branches.
  std::uint32_t match_point(const Point<Key>& point) const {
    const auto widen = [](const std::array<std::uint16_t, 4>& values) {
      return _mm_cvtepu16_epi32(_mm_loadu_si64(values.data()));
    };
    const auto values = std::bit_cast<__m128i>(point.short_fields);
    const __m128i is_outside = _mm_cmpgt_epi32(widen(first_short_fields), values) |
                               _mm_cmpgt_epi32(values, widen(last_short_fields));
    std::uint32_t is_inside = state_mask >> point.state & _mm_testz_si128(is_outside, is_outside);
    is_inside &= point.addresses[0] - first_addresses[0] <= address_spans[0];
    is_inside &= point.addresses[1] - first_addresses[1] <= address_spans[1];
    return result | (is_inside - 1);
  }
};

/// Added to Point::state for a packet without a transport header.
inline constexpr std::uint32_t kAbsentHeaderStateOffset = 8;

inline constexpr std::size_t kMaxBoxIndexCount = 6;

/// Boxes that barely overlap in one field, sorted by it, so that one search yields a fixed window
/// of candidates. Immutable.
template <typename Key>
class BoxIndex {
 public:
  static constexpr std::size_t kWindowLength = 4;

  /// Moves out of `boxes` as many as one index on `field` can hold.
  BoxIndex(std::vector<Box<Key>>& boxes, Field field);

  /// Returns the lowest result of the boxes in `indexes` that contain `point`, or UINT32_MAX.
  /// The searches advance level by level, so that their latencies overlap.
  static std::uint32_t find_min_result(std::span<const BoxIndex> indexes, const Point<Key>& point) {
    std::array<Key, kMaxBoxIndexCount> keys;
    std::array<std::size_t, kMaxBoxIndexCount> positions;
    for (std::size_t search = 0; search < indexes.size(); ++search) {
      keys[search] = point.get_value(indexes[search].field_);
      positions[search] = indexes[search].tree_.search_root(keys[search]);
    }
    std::size_t level_count = 0;
    for (const BoxIndex& index : indexes) {
      level_count = std::max(level_count, index.tree_.get_level_count());
    }
    for (std::size_t level = 0; level < level_count; ++level) {
      for (std::size_t search = 0; search < indexes.size(); ++search) {
        positions[search] =
            indexes[search].tree_.search_level(level, positions[search], keys[search]);
      }
    }
    std::uint32_t min_result = UINT32_MAX;
    for (std::size_t search = 0; search < indexes.size(); ++search) {
      const Box<Key>* window = &indexes[search].boxes_[positions[search]];
#pragma GCC unroll 4
      for (std::size_t index = 0; index < kWindowLength; ++index) {
        min_result = std::min(min_result, window[index].match_point(point));
      }
    }
    return min_result;
  }

  std::size_t get_byte_count() const {
    return tree_.get_byte_count() + std::span(boxes_).size_bytes();
  }

 private:
  Field field_;
  BoundaryTree<Key> tree_;
  /// Ends with a window of empty boxes.
  std::vector<Box<Key>> boxes_;
};

/// Indexes what it can of `rule_indexes`, and removes from it the rules that are fully covered.
template <typename Key>
std::vector<BoxIndex<Key>> extract_box_indexes(std::span<const Rule> rules,
                                               std::vector<std::uint32_t>& rule_indexes);

}  // namespace flowring::policy

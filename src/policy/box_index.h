#pragma once

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "policy/boundary_tree.h"
#include "policy/rule.h"

namespace flowring::policy {

/// One 16-bit value for each Field up to kProtocol, and two more. An address is represented by its
/// rank: the index of its interval between the bounds of all boxes.
struct alignas(16) Lanes : std::array<std::uint16_t, 8> {};

/// Added to the state of a packet without a transport header.
inline constexpr std::uint32_t kAbsentHeaderStateOffset = 8;

/// A rule, or a part of one, that matches a single interval in each field.
struct alignas(32) Box {
  /// Bit N of this lane of `first_values` is set if the box does not match state N.
  static constexpr std::size_t kExcludedStatesLane = kProtocol + 1;
  /// This lane of `first_values` holds encode_result().
  static constexpr std::size_t kResultLane = kProtocol + 2;

  /// Returns the result, or UINT32_MAX if `point` is outside the box. Has no branches.
  std::uint32_t match_point(__m128i point, __m128i state_bit) const {
    const auto first = std::bit_cast<__m128i>(first_values);
    const __m128i excess =
        _mm_subs_epu16(_mm_sub_epi16(point, first), std::bit_cast<__m128i>(spans)) |
        (first & state_bit);
    return first_values[kResultLane] |
           static_cast<std::uint32_t>(_mm_testz_si128(excess, excess) - 1);
  }

  std::uint16_t get_last_value(Field field) const { return first_values[field] + spans[field]; }
  bool is_empty() const { return first_values[kExcludedStatesLane] == UINT16_MAX; }

  Lanes first_values{{0, 0, 0, 0, 0, 0, UINT16_MAX, 0}};
  Lanes spans{{0, 0, 0, 0, 0, 0, UINT16_MAX, UINT16_MAX}};
};

/// Boxes that barely overlap in one field, sorted by it, so that the field's value selects a fixed
/// window of candidates. Immutable.
class BoxIndex {
 public:
  static constexpr std::size_t kWindowLength = 4;

  /// Moves out of `boxes` as many as one index on `field` can hold.
  BoxIndex(std::vector<Box>& boxes, Field field);

  std::span<const Box, kWindowLength> find_window(const Lanes& point) const {
    const std::size_t value = std::min<std::size_t>(point[field_], window_starts_.size() - 1);
    return std::span(boxes_).subspan(window_starts_[value]).first<kWindowLength>();
  }

  void list_memory(MemoryRanges& ranges) const { append_memory(ranges, window_starts_, boxes_); }

 private:
  Field field_;
  /// Indexed by the field's value. The last element also serves all higher values.
  std::vector<std::uint16_t> window_starts_;
  /// Ends with a window of empty boxes.
  std::vector<Box> boxes_;
};

/// The box indexes of one address family. Key is the integer type of an address. Immutable.
template <typename Key>
class BoxClassifier {
 public:
  BoxClassifier() = default;
  /// Indexes what it can of `rule_indexes`, and removes from it the rules that are fully covered.
  BoxClassifier(std::span<const Rule> rules, std::vector<std::uint32_t>& rule_indexes);

  bool is_empty() const { return indexes_.empty(); }

  /// Requires !is_empty(). `field` is one of the two address fields.
  std::uint16_t find_rank(std::size_t field, Key address) const {
    return static_cast<std::uint16_t>(address_trees_[field].find_interval(address));
  }

  /// Returns the lowest result, from `lower_bound` on, of the boxes that contain `point` in
  /// `state`, or UINT32_MAX.
  std::uint32_t find_min_result(__m128i point, std::uint32_t state,
                                std::uint32_t lower_bound) const {
    const auto lanes = std::bit_cast<Lanes>(point);
    const __m128i state_bit =
        _mm_slli_si128(_mm_cvtsi32_si128(1 << state), 2 * Box::kExcludedStatesLane);
    // The comparisons would fill the CPU's schedulers before it reaches the next index's misses.
    for (const BoxIndex& index : indexes_) {
      const std::span window = index.find_window(lanes);
      prefetch_line(&window[0]);
      prefetch_line(&window[2]);
      prefetch_line(&window[3]);
    }
    std::uint32_t min_result = UINT32_MAX;
    for (const BoxIndex& index : indexes_) {
#pragma GCC unroll 4
      for (const Box& box : index.find_window(lanes)) {
        const std::uint32_t result = box.match_point(point, state_bit);
        min_result = std::min(min_result, result < lower_bound ? UINT32_MAX : result);
      }
    }
    return min_result;
  }

  void list_memory(MemoryRanges& ranges) const;

 private:
  void append_boxes(const Rule& rule, std::uint32_t rule_index, std::vector<Box>& boxes) const;

  std::array<BoundaryTree<Key>, 2> address_trees_;
  std::vector<BoxIndex> indexes_;
};

}  // namespace flowring::policy

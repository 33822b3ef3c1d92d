#pragma once

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <vector>

#include "policy/interval_set.h"
#include "policy/memory_ranges.h"

namespace flowring::policy {

/// Sorted keys that one SIMD pass compares with a query. AVX2 compares only signed integers, so
/// every word is stored with its sign bit inverted.
template <typename Key>
class BoundaryNode;

template <>
class alignas(64) BoundaryNode<std::uint32_t> {
 public:
  static constexpr std::size_t kKeyCount = 16;

  void set_key(std::size_t index, std::uint32_t key) { keys_[index] = invert_sign(key); }

  unsigned count_keys_below(std::uint32_t key) const {
    const __m256i query = _mm256_set1_epi32(invert_sign(key));
    const auto* keys = reinterpret_cast<const __m256i*>(keys_.data());
    const __m256i is_below =
        _mm256_packs_epi32(_mm256_cmpgt_epi32(query, keys[0]), _mm256_cmpgt_epi32(query, keys[1]));
    return static_cast<unsigned>(_mm_popcnt_u32(_mm256_movemask_epi8(is_below))) / 2;
  }

 private:
  static std::int32_t invert_sign(std::uint32_t word) {
    return static_cast<std::int32_t>(word ^ 1U << 31U);
  }

  std::array<std::int32_t, kKeyCount> keys_;
};

template <>
class alignas(64) BoundaryNode<FieldValue> {
 public:
  static constexpr std::size_t kKeyCount = 8;

  void set_key(std::size_t index, FieldValue key) {
    high_words_[index] = invert_sign(key >> 64U);
    low_words_[index] = invert_sign(key);
  }

  unsigned count_keys_below(FieldValue key) const {
    const __m256i query_high = _mm256_set1_epi64x(invert_sign(key >> 64U));
    const __m256i query_low = _mm256_set1_epi64x(invert_sign(key));
    const auto compare_half = [&](std::size_t half) {
      const __m256i high = reinterpret_cast<const __m256i*>(high_words_.data())[half];
      const __m256i low = reinterpret_cast<const __m256i*>(low_words_.data())[half];
      return _mm256_cmpgt_epi64(query_high, high) |
             (_mm256_cmpeq_epi64(query_high, high) & _mm256_cmpgt_epi64(query_low, low));
    };
    const __m256i is_below = _mm256_packs_epi32(compare_half(0), compare_half(1));
    return static_cast<unsigned>(_mm_popcnt_u32(_mm256_movemask_epi8(is_below))) / 4;
  }

 private:
  static std::int64_t invert_sign(std::uint64_t word) {
    return static_cast<std::int64_t>(word ^ std::uint64_t{1} << 63U);
  }

  std::array<std::int64_t, kKeyCount> high_words_;
  std::array<std::int64_t, kKeyCount> low_words_;
};

/// An immutable B+ tree without pointers that maps a key to its interval. No branch of a search
/// depends on the key.
template <typename Key>
class BoundaryTree {
 public:
  BoundaryTree() = default;

  /// `last_keys` holds each interval's inclusive upper bound, ascending, up to the maximum Key.
  explicit BoundaryTree(const std::vector<Key>& last_keys) {
    std::size_t stride = 1;
    while (stride * Node::kKeyCount < last_keys.size()) {
      stride *= Node::kKeyCount;
    }
    append_level(last_keys, stride);
    while ((stride /= Node::kKeyCount) != 0) {
      level_offsets_.at(level_count_++) = static_cast<std::uint32_t>(nodes_.size());
      append_level(last_keys, stride);
    }
    nodes_.shrink_to_fit();
  }

  std::size_t find_interval(Key key) const {
    std::size_t index = search_root(key);
    for (std::size_t level = 0; level < level_count_; ++level) {
      index = search_level(level, index, key);
    }
    return index;
  }

  /// The steps of find_interval(), for a caller that interleaves several searches. `level` counts
  /// from below the root; descending past the last level returns `index`.
  std::size_t search_root(Key key) const { return nodes_[0].count_keys_below(key); }
  std::size_t search_level(std::size_t level, std::size_t index, Key key) const {
    return level < get_level_count()
               ? index * Node::kKeyCount +
                     nodes_[level_offsets_[level] + index].count_keys_below(key)
               : index;
  }
  std::size_t get_level_count() const { return level_count_; }

  void list_memory(MemoryRanges& ranges) const { append_memory(ranges, nodes_); }

 private:
  using Node = BoundaryNode<Key>;

  /// Appends the last of every `stride` keys, padded with the maximum Key.
  void append_level(const std::vector<Key>& last_keys, std::size_t stride) {
    for (std::size_t end = 0; end < last_keys.size();) {
      Node& node = nodes_.emplace_back();
      for (std::size_t index = 0; index < Node::kKeyCount; ++index) {
        end = std::min(end + stride, last_keys.size());
        node.set_key(index, last_keys[end - 1]);
      }
    }
  }

  std::vector<Node> nodes_;
  /// The first node of each level below the root.
  std::array<std::uint32_t, 8> level_offsets_{};
  std::size_t level_count_ = 0;
};

}  // namespace flowring::policy

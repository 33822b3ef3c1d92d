#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "policy/boundary_tree.h"
#include "policy/interval_set.h"
#include "policy/token.h"

namespace flowring::policy {

inline constexpr std::size_t kRulesPerBlock = 512;
inline constexpr std::size_t kRulesPerWord = 64;
inline constexpr std::size_t kMaxBlockCount = 64;

/// One bit for each rule of a block.
struct alignas(kRulesPerBlock / 8) RuleBitmap {
  std::array<std::uint64_t, kRulesPerBlock / kRulesPerWord> words;

  bool operator==(const RuleBitmap&) const = default;
};

/// The values of one packet field that one rule matches.
struct FieldConstraint {
  const IntervalSet* values;
  Token rule_source;
};

/// A view of the rules that match one value of a field.
class RuleRow {
 public:
  /// A row is a 64-bit summary followed by one bitmap index per block.
  static constexpr std::size_t kSummaryLength = sizeof(std::uint64_t) / sizeof(std::uint16_t);

  RuleRow(const std::uint16_t* row, const std::vector<RuleBitmap>* bitmaps_by_block)
      : row_(row), bitmaps_by_block_(bitmaps_by_block) {}

  /// Bit N is set if block N has a matching rule.
  std::uint64_t get_summary() const {
    std::uint64_t summary = 0;
    std::memcpy(&summary, row_, sizeof summary);
    return summary;
  }

  const RuleBitmap& get_bitmap(std::size_t block) const {
    return bitmaps_by_block_[block][row_[kSummaryLength + block]];
  }

 private:
  const std::uint16_t* row_;
  const std::vector<RuleBitmap>* bitmaps_by_block_;
};

/// The distinct rows and bitmaps of one field.
struct RowTable {
  std::vector<std::uint16_t> rows;
  std::vector<std::vector<RuleBitmap>> bitmaps_by_block;
  std::size_t byte_count = 0;
};

/// Maps a value of one packet field to the rules that match it. Immutable. Key is std::uint32_t
/// or FieldValue.
template <typename Key>
class FieldIndex {
 public:
  FieldIndex() = default;
  /// `constraints[N]` becomes bit N. Throws PolicyError beyond kMaxFieldIndexBytes.
  explicit FieldIndex(std::span<const FieldConstraint> constraints);

  /// Requires more than kRulesPerWord constraints.
  RuleRow find_row(Key key) const {
    return {&table_.rows[row_offsets_[tree_.find_interval(key)]], table_.bitmaps_by_block.data()};
  }

  /// Returns the matching rules with two dependent loads fewer than find_row(). Requires at most
  /// kRulesPerWord constraints.
  std::uint64_t find_word(Key key) const { return words_[tree_.find_interval(key)]; }

  /// True if a rule matches only one of the keys.
  bool distinguishes_keys(Key left, Key right) const {
    const auto has_other_entry = [&](const auto& entries) {
      return entries[tree_.find_interval(left)] != entries[tree_.find_interval(right)];
    };
    return is_tested_ && (words_.empty() ? has_other_entry(row_offsets_) : has_other_entry(words_));
  }

  /// False if every rule matches every key.
  bool is_tested() const { return is_tested_; }
  /// As find_word(), for a field that few policies test.
  std::uint64_t find_word_if_tested(Key key) const {
    return is_tested_ ? find_word(key) : UINT64_MAX;
  }

  void list_memory(MemoryRanges& ranges) const {
    tree_.list_memory(ranges);
    append_memory(ranges, words_, row_offsets_, table_.rows);
    for (const std::vector<RuleBitmap>& bitmaps : table_.bitmaps_by_block) {
      append_memory(ranges, bitmaps);
    }
  }

 private:
  bool is_tested_ = false;
  BoundaryTree<Key> tree_;
  std::vector<std::uint64_t> words_;
  std::vector<std::uint32_t> row_offsets_;
  RowTable table_;
};

}  // namespace flowring::policy

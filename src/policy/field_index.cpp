#include "policy/field_index.h"

#include <algorithm>
#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <string_view>

#include "policy/policy_limits.h"

namespace flowring::policy {
namespace {

static_assert(kMaxRuleCount <= kRulesPerBlock * kMaxBlockCount);

struct BytewiseHash {
  template <typename Element>
  std::size_t operator()(std::span<const Element> elements) const {
    return std::hash<std::string_view>()(
        {reinterpret_cast<const char*>(elements.data()), elements.size_bytes()});
  }
  std::size_t operator()(const RuleBitmap& bitmap) const {
    return operator()<std::uint64_t>(bitmap.words);
  }
  std::size_t operator()(const std::vector<std::uint16_t>& row) const {
    return operator()<std::uint16_t>(row);
  }
};

/// Tracks the matching rules during a sweep over a field's values, and stores each distinct row and
/// bitmap once. Adjacent intervals differ in few rules, so they share most of their bitmaps.
class RowTableBuilder {
 public:
  explicit RowTableBuilder(std::size_t block_count)
      : blocks_(block_count),
        row_(RuleRow::kSummaryLength + block_count),
        changed_blocks_(static_cast<std::uint64_t>(make_low_mask(block_count))) {
    table_.bitmaps_by_block.resize(block_count);
  }

  void toggle_rule(std::size_t bit_index, const Token& rule_source) {
    const std::size_t block = bit_index / kRulesPerBlock;
    blocks_[block].bitmap.words[bit_index % kRulesPerBlock / 64] ^= std::uint64_t{1}
                                                                    << bit_index % 64;
    changed_blocks_ |= std::uint64_t{1} << block;
    rule_source_ = rule_source;
  }

  /// Returns the offset of the row of the currently matching rules.
  std::uint32_t intern_row() {
    for (; changed_blocks_ != 0; changed_blocks_ &= changed_blocks_ - 1) {
      intern_bitmap(std::countr_zero(changed_blocks_));
    }
    std::memcpy(row_.data(), &summary_, sizeof summary_);
    const auto [entry, is_new] = row_offsets_.try_emplace(row_, table_.rows.size());
    if (is_new) {
      table_.rows.insert(table_.rows.end(), row_.begin(), row_.end());
      table_.byte_count += std::span(row_).size_bytes();
      check_limit(rule_source_, "field_index_bytes", table_.byte_count, kMaxFieldIndexBytes);
    }
    return entry->second;
  }

  std::uint64_t get_first_word() const { return blocks_.empty() ? 0 : blocks_[0].bitmap.words[0]; }
  const RowTable& get_table() const { return table_; }

 private:
  struct Block {
    RuleBitmap bitmap{};
    boost::unordered_flat_map<RuleBitmap, std::uint16_t, BytewiseHash> bitmap_indexes;
  };

  void intern_bitmap(std::size_t block) {
    auto& [bitmap, bitmap_indexes] = blocks_[block];
    std::vector<RuleBitmap>& bitmaps = table_.bitmaps_by_block[block];
    const auto [entry, is_new] = bitmap_indexes.try_emplace(bitmap, bitmaps.size());
    if (is_new) {
      check_limit(rule_source_, "rule_combination_count", bitmaps.size(), UINT16_MAX);
      bitmaps.push_back(bitmap);
      table_.byte_count += sizeof bitmap;
    }
    row_[RuleRow::kSummaryLength + block] = entry->second;
    const std::uint64_t block_bit = std::uint64_t{1} << block;
    summary_ = bitmap == RuleBitmap{} ? summary_ & ~block_bit : summary_ | block_bit;
  }

  RowTable table_;
  std::vector<Block> blocks_;
  std::vector<std::uint16_t> row_;
  boost::unordered_flat_map<std::vector<std::uint16_t>, std::uint32_t, BytewiseHash> row_offsets_;
  std::uint64_t summary_ = 0;
  std::uint64_t changed_blocks_;
  Token rule_source_;
};

/// The lowest key at which a rule starts or stops matching.
template <typename Key>
struct Boundary {
  Key key;
  std::uint32_t bit_index;
};

template <typename Key>
std::vector<Boundary<Key>> collect_boundaries(std::span<const FieldConstraint> constraints) {
  constexpr Key kMaxKey = ~Key{0};
  std::vector<Boundary<Key>> boundaries;
  boundaries.reserve(2 * constraints.size());
  for (std::uint32_t bit_index = 0; bit_index < constraints.size(); ++bit_index) {
    for (const auto& [first, last] : constraints[bit_index].values->get_intervals()) {
      if (first <= kMaxKey) {
        boundaries.push_back({static_cast<Key>(first), bit_index});
      }
      if (last < kMaxKey) {
        boundaries.push_back({static_cast<Key>(last + 1), bit_index});
      }
    }
  }
  std::sort(boundaries.begin(), boundaries.end(),
            [](const auto& left, const auto& right) { return left.key < right.key; });
  return boundaries;
}

}  // namespace

template <typename Key>
FieldIndex<Key>::FieldIndex(std::span<const FieldConstraint> constraints)
    : is_tested_(!std::ranges::all_of(constraints, [](const FieldConstraint& constraint) {
        return constraint.values->contains(0, ~Key{0});
      })) {
  RowTableBuilder builder((constraints.size() + kRulesPerBlock - 1) / kRulesPerBlock);
  std::vector<Key> last_keys;
  const auto end_interval = [&](Key last_key) {
    last_keys.push_back(last_key);
    if (constraints.size() <= kRulesPerWord) {
      words_.push_back(builder.get_first_word());
    } else {
      row_offsets_.push_back(builder.intern_row());
    }
  };
  Key first_key = 0;
  for (const auto& [key, bit_index] : collect_boundaries<Key>(constraints)) {
    if (key != first_key) {
      end_interval(key - 1);
      first_key = key;
    }
    builder.toggle_rule(bit_index, constraints[bit_index].rule_source);
  }
  end_interval(~Key{0});
  words_.shrink_to_fit();
  row_offsets_.shrink_to_fit();
  tree_ = BoundaryTree<Key>(last_keys);
  table_ = builder.get_table();  // The copy has no spare capacity.
}

template class FieldIndex<std::uint32_t>;
template class FieldIndex<FieldValue>;

}  // namespace flowring::policy

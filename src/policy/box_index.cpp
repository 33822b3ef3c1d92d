#include "policy/box_index.h"

#include <utility>

#include "policy/field_index.h"

namespace flowring::policy {
namespace {

constexpr std::size_t kMaxBoxesPerRule = 4;
/// Each box adds up to two ranks, which have 16 bits.
constexpr std::size_t kMaxBoxCount = UINT16_MAX / 2;
constexpr std::size_t kMaxIndexCount = 8;
/// Fewer boxes cost less as bit vectors than the search of another index does.
constexpr std::size_t kMinBoxesPerIndex = 32;

/// Returns the size of the cross product of the rule's intervals, or any value above
/// kMaxBoxesPerRule if it exceeds that.
std::size_t count_boxes(const Rule& rule) {
  std::size_t count = 1;
  for (std::size_t field = 0; field <= kProtocol && count <= kMaxBoxesPerRule; ++field) {
    count *= rule.fields[field].get_intervals().size();
  }
  return count;
}

std::vector<std::uint32_t> select_box_rules(std::span<const Rule> rules,
                                            std::span<const std::uint32_t> rule_indexes) {
  std::vector<std::uint32_t> selected;
  std::size_t total_count = 0;
  for (const std::uint32_t rule_index : rule_indexes) {
    const std::size_t count = count_boxes(rules[rule_index]);
    if (count <= kMaxBoxesPerRule && total_count + count <= kMaxBoxCount &&
        !rules[rule_index].tests_devices()) {
      selected.push_back(rule_index);
      total_count += count;
    }
  }
  return selected;
}

template <typename Key>
BoundaryTree<Key> build_address_tree(std::span<const Rule> rules,
                                     std::span<const std::uint32_t> rule_indexes, Field field) {
  std::vector<Key> last_keys;
  for (const std::uint32_t rule_index : rule_indexes) {
    for (const auto& [first, last] : rules[rule_index].fields[field].get_intervals()) {
      last_keys.push_back(static_cast<Key>(first - 1));  // Wraps around to the maximum.
      last_keys.push_back(static_cast<Key>(last));
    }
  }
  std::erase(last_keys, ~Key{0});
  std::sort(last_keys.begin(), last_keys.end());
  last_keys.erase(std::unique(last_keys.begin(), last_keys.end()), last_keys.end());
  last_keys.push_back(~Key{0});
  return BoundaryTree<Key>(last_keys);
}

std::uint16_t compute_excluded_states(const Rule& rule) {
  unsigned mask = 0;
  for (unsigned state = 0; state < kAbsentHeaderStateOffset; ++state) {
    mask |= (rule.fields[kState].contains(state) ? 1U : 0U) << state;
  }
  if (rule.fields[kSourcePort].contains(kAbsentPort) &&
      rule.fields[kDestinationPort].contains(kAbsentPort)) {
    mask |= mask << kAbsentHeaderStateOffset;
  }
  return ~mask;
}

/// Greedy interval scheduling. Returns indexes into `boxes` by ascending upper bound, such that
/// each box starts after the end of the one that is a window length before it.
std::vector<std::size_t> select_boxes(const std::vector<Box>& boxes, Field field) {
  // Each is `last_value << 16 | index`.
  std::vector<std::uint32_t> candidates(boxes.size());
  for (std::uint32_t index = 0; index < boxes.size(); ++index) {
    candidates[index] = std::uint32_t{boxes[index].get_last_value(field)} << 16U | index;
  }
  if (!std::ranges::is_sorted(candidates)) {  // They are if no rule tests the field.
    std::ranges::sort(candidates);
  }
  std::vector<std::size_t> selected;
  for (const std::uint32_t candidate : candidates) {
    const std::size_t index = candidate & UINT16_MAX;
    if (selected.size() < BoxIndex::kWindowLength ||
        boxes[index].first_values[field] >
            boxes[selected[selected.size() - BoxIndex::kWindowLength]].get_last_value(field)) {
      selected.push_back(index);
    }
  }
  return selected;
}

/// Leaves the boxes that no index holds in `boxes`.
std::vector<BoxIndex> extract_indexes(std::vector<Box>& boxes) {
  std::vector<BoxIndex> indexes;
  while (indexes.size() < kMaxIndexCount) {
    std::pair<std::size_t, Field> best_choice{};
    for (const Field field : kSelectiveFields) {
      best_choice = std::max(best_choice, {select_boxes(boxes, field).size(), field});
    }
    if (best_choice.first < kMinBoxesPerIndex) {
      break;
    }
    indexes.emplace_back(boxes, best_choice.second);
  }
  return indexes;
}

}  // namespace

BoxIndex::BoxIndex(std::vector<Box>& boxes, Field field) : field_(field) {
  const std::vector<std::size_t> selected = select_boxes(boxes, field);
  boxes_.resize(selected.size() + kWindowLength);
  for (std::size_t index = 0; index < selected.size(); ++index) {
    std::swap(boxes_[index], boxes[selected[index]]);
    window_starts_.resize(boxes_[index].get_last_value(field) + 1, index);
  }
  window_starts_.shrink_to_fit();
  std::erase_if(boxes, [](const Box& box) { return box.is_empty(); });
}

template <typename Key>
BoxClassifier<Key>::BoxClassifier(std::span<const Rule> rules,
                                  std::vector<std::uint32_t>& rule_indexes) {
  if (rule_indexes.size() <= kRulesPerBlock) {
    return;
  }
  const std::vector<std::uint32_t> box_rule_indexes = select_box_rules(rules, rule_indexes);
  for (const Field field : {kSourceAddress, kDestinationAddress}) {
    address_trees_[field] = build_address_tree<Key>(rules, box_rule_indexes, field);
  }
  std::vector<Box> boxes;
  std::vector<bool> is_covered(rules.size());
  for (const std::uint32_t rule_index : box_rule_indexes) {
    append_boxes(rules[rule_index], rule_index, boxes);
    is_covered[rule_index] = true;
  }
  indexes_ = extract_indexes(boxes);
  for (const Box& box : boxes) {
    is_covered[decode_result(box.first_values[Box::kResultLane]).rule_index] = false;
  }
  std::erase_if(rule_indexes,
                [&](std::uint32_t rule_index) -> bool { return is_covered[rule_index]; });
}

template <typename Key>
void BoxClassifier<Key>::append_boxes(const Rule& rule, std::uint32_t rule_index,
                                      std::vector<Box>& boxes) const {
  // Only a wildcard exceeds a field's width, and truncation turns it into the field's maximum.
  const auto encode_value = [&](std::size_t field, FieldValue value) {
    return field < kSourcePort ? find_rank(field, static_cast<Key>(value))
                               : static_cast<std::uint16_t>(value);
  };
  const std::size_t box_count = count_boxes(rule);
  for (std::size_t box_index = 0; box_index < box_count; ++box_index) {
    Box& box = boxes.emplace_back();
    box.first_values[Box::kExcludedStatesLane] = compute_excluded_states(rule);
    box.first_values[Box::kResultLane] = encode_result(rule_index, *rule.is_accepted);
    // `box_index` is a mixed-radix number, whose digits select the intervals.
    for (std::size_t field = 0, digits = box_index; field <= kProtocol; ++field) {
      const Intervals& intervals = rule.fields[field].get_intervals();
      const auto& [first, last] = intervals[digits % intervals.size()];
      digits /= intervals.size();
      box.first_values[field] = encode_value(field, first);
      box.spans[field] = encode_value(field, last) - box.first_values[field];
    }
  }
}

template <typename Key>
void BoxClassifier<Key>::list_memory(MemoryRanges& ranges) const {
  for (const BoundaryTree<Key>& tree : address_trees_) {
    tree.list_memory(ranges);
  }
  for (const BoxIndex& index : indexes_) {
    index.list_memory(ranges);
  }
}

template class BoxClassifier<std::uint32_t>;
template class BoxClassifier<FieldValue>;

}  // namespace flowring::policy

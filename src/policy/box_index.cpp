#include "policy/box_index.h"

#include <boost/container/static_vector.hpp>
#include <utility>

#include "policy/field_index.h"

namespace flowring::policy {
namespace {

constexpr std::size_t kMaxBoxesPerRule = 4;
/// Fewer boxes cost less as bit vectors than the search of another index does.
constexpr std::size_t kMinBoxesPerIndex = 256;

template <typename Key>
Interval get_interval(const Box<Key>& box, Field field) {
  if (field < kSourcePort) {
    return {box.first_addresses[field], box.first_addresses[field] + box.address_spans[field]};
  }
  return {box.first_short_fields[field - kSourcePort], box.last_short_fields[field - kSourcePort]};
}

/// Only a wildcard exceeds a field's width, and truncation turns it into the field's maximum.
template <typename Key>
void set_interval(Box<Key>& box, std::size_t field, const Interval& interval) {
  if (field < kSourcePort) {
    box.first_addresses[field] = static_cast<Key>(interval.first);
    box.address_spans[field] = static_cast<Key>(interval.last - interval.first);
  } else {
    box.first_short_fields[field - kSourcePort] = static_cast<std::uint16_t>(interval.first);
    box.last_short_fields[field - kSourcePort] = static_cast<std::uint16_t>(interval.last);
  }
}

std::uint16_t compute_state_mask(const Rule& rule) {
  unsigned mask = 0;
  for (unsigned state = 0; state < kAbsentHeaderStateOffset; ++state) {
    mask |= (rule.fields[kState].contains(state) ? 1U : 0U) << state;
  }
  if (rule.fields[kSourcePort].contains(kAbsentPort) &&
      rule.fields[kDestinationPort].contains(kAbsentPort)) {
    mask |= mask << kAbsentHeaderStateOffset;
  }
  return mask;
}

template <typename Key>
using RuleBoxes = boost::container::static_vector<Box<Key>, kMaxBoxesPerRule>;

/// Returns the cross product of the rule's intervals, or nothing if it exceeds kMaxBoxesPerRule.
template <typename Key>
RuleBoxes<Key> expand_rule(const Rule& rule, std::uint32_t rule_index) {
  RuleBoxes<Key> boxes(1);
  boxes[0].state_mask = compute_state_mask(rule);
  boxes[0].result = encode_result(rule_index, *rule.is_accepted);
  for (std::size_t field = 0; field <= kProtocol; ++field) {
    const Intervals& intervals = rule.fields[field].get_intervals();
    if (boxes.size() * intervals.size() > kMaxBoxesPerRule) {
      return {};
    }
    for (const Box<Key>& partial_box : std::exchange(boxes, {})) {
      for (const Interval& interval : intervals) {
        set_interval(boxes.emplace_back(partial_box), field, interval);
      }
    }
  }
  return boxes;
}

/// Greedy interval scheduling. Returns indexes into `boxes` by ascending upper bound, such that
/// each box starts after the end of the one that is a window length before it.
template <typename Key>
std::vector<std::size_t> select_boxes(const std::vector<Box<Key>>& boxes, Field field) {
  std::vector<std::pair<Key, std::size_t>> candidates;
  for (const Box<Key>& box : boxes) {
    candidates.emplace_back(get_interval(box, field).last, candidates.size());
  }
  if (!std::ranges::is_sorted(candidates)) {  // They are if no rule tests the field.
    std::ranges::sort(candidates);
  }
  constexpr std::size_t kWindowLength = BoxIndex<Key>::kWindowLength;
  std::vector<std::size_t> selected;
  for (const auto& [last_key, index] : candidates) {
    if (selected.size() < kWindowLength ||
        get_interval(boxes[index], field).first >
            get_interval(boxes[selected[selected.size() - kWindowLength]], field).last) {
      selected.push_back(index);
    }
  }
  return selected;
}

}  // namespace

template <typename Key>
BoxIndex<Key>::BoxIndex(std::vector<Box<Key>>& boxes, Field field) : field_(field) {
  const std::vector<std::size_t> selected = select_boxes(boxes, field);
  boxes_.resize(selected.size() + kWindowLength);
  std::vector<Key> last_keys(selected.size() + 1, ~Key{0});
  for (std::size_t index = 0; index < selected.size(); ++index) {
    std::swap(boxes_[index], boxes[selected[index]]);
    last_keys[index] = static_cast<Key>(get_interval(boxes_[index], field).last);
  }
  std::erase_if(boxes, [](const Box<Key>& box) { return box.state_mask == 0; });
  tree_ = BoundaryTree<Key>(last_keys);
}

template <typename Key>
std::vector<BoxIndex<Key>> extract_box_indexes(std::span<const Rule> rules,
                                               std::vector<std::uint32_t>& rule_indexes) {
  std::vector<BoxIndex<Key>> indexes;
  if (rule_indexes.size() <= kRulesPerBlock) {
    return indexes;
  }
  std::vector<Box<Key>> boxes;
  std::vector<bool> is_covered(rules.size());
  for (const std::uint32_t rule_index : rule_indexes) {
    const auto rule_boxes = expand_rule<Key>(rules[rule_index], rule_index);
    boxes.insert(boxes.end(), rule_boxes.begin(), rule_boxes.end());
    is_covered[rule_index] = !rule_boxes.empty();
  }
  while (indexes.size() < kMaxBoxIndexCount) {
    std::pair<std::size_t, Field> best_choice{};
    for (const Field field : kSelectiveFields) {
      best_choice = std::max(best_choice, {select_boxes(boxes, field).size(), field});
    }
    if (best_choice.first < kMinBoxesPerIndex) {
      break;
    }
    indexes.emplace_back(boxes, best_choice.second);
  }
  for (const Box<Key>& box : boxes) {
    is_covered[decode_result(box.result).rule_index] = false;
  }
  std::erase_if(rule_indexes,
                [&](std::uint32_t rule_index) -> bool { return is_covered[rule_index]; });
  return indexes;
}

template std::vector<BoxIndex<std::uint32_t>> extract_box_indexes(std::span<const Rule>,
                                                                  std::vector<std::uint32_t>&);
template std::vector<BoxIndex<FieldValue>> extract_box_indexes(std::span<const Rule>,
                                                               std::vector<std::uint32_t>&);

}  // namespace flowring::policy

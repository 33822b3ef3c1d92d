#include "policy/rule_order.h"

#include <algorithm>

#include "policy/field_index.h"

namespace flowring::policy {
namespace {

/// A rule is selective in a field if it contains at most this fraction of the sample values.
constexpr double kMaxSelectiveFraction = 1.0 / 128;

/// Approximates the values that packets have in `field` by the distinct lower bounds of the rules.
std::vector<FieldValue> collect_sample_values(std::span<const Rule> rules,
                                              std::span<const std::uint32_t> rule_indexes,
                                              Field field) {
  std::vector<FieldValue> values;
  for (const std::uint32_t rule_index : rule_indexes) {
    for (const Interval& interval : rules[rule_index].fields[field].get_intervals()) {
      values.push_back(interval.first);
    }
  }
  std::sort(values.begin(), values.end());
  values.erase(std::unique(values.begin(), values.end()), values.end());
  return values;
}

bool is_selective(const IntervalSet& values, const std::vector<FieldValue>& samples) {
  std::ptrdiff_t match_count = 0;
  for (const auto& [first, last] : values.get_intervals()) {
    match_count += std::upper_bound(samples.begin(), samples.end(), last) -
                   std::lower_bound(samples.begin(), samples.end(), first);
  }
  return static_cast<double>(match_count) <=
         kMaxSelectiveFraction * static_cast<double>(samples.size());
}

}  // namespace

std::vector<std::uint32_t> compute_rule_order(std::span<const Rule> rules,
                                              std::vector<std::uint32_t> order) {
  if (order.size() <= kRulesPerBlock) {
    return order;
  }
  auto ungrouped = order.begin();
  for (const Field field : kSelectiveFields) {
    const std::vector<FieldValue> samples = collect_sample_values(rules, order, field);
    ungrouped = std::stable_partition(ungrouped, order.end(), [&](std::uint32_t rule_index) {
      return is_selective(rules[rule_index].fields[field], samples);
    });
  }
  for (std::size_t start = 0; start < order.size(); start += kRulesPerBlock) {
    const auto block =
        std::span(order).subspan(start, std::min(kRulesPerBlock, order.size() - start));
    std::sort(block.begin(), block.end());
  }
  return order;
}

}  // namespace flowring::policy

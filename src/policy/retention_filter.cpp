#include "policy/retention_filter.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "policy/set_codec.h"

namespace flowring::policy {
namespace {

bool has_same_effect(const Rule& left, const Rule& right) {
  return static_cast<const Condition&>(left) == right && left.is_accepted == right.is_accepted &&
         (left.next_index == 0) == (right.next_index == 0) &&
         (left.failure_index == 0) == (right.failure_index == 0);
}

void add_dropping_rule(const Condition& condition, Ruleset& filter) {
  filter.rules.push_back({condition, false, 0, static_cast<std::uint32_t>(filter.sources.size())});
  filter.sources.emplace_back();
}

// An accepted query is dropped afterwards only if its accepting rule or default is gone, or if a
// dropping rule is new or has moved ahead of the accepting one.
void add_denying_rules(const Ruleset& previous, const Ruleset& next, Ruleset& filter) {
  boost::unordered_flat_map<std::string_view, std::size_t, std::hash<std::string_view>>
      previous_indexes(previous.rules.size());
  for (std::size_t index = 0; index < previous.rules.size(); ++index) {
    previous_indexes.try_emplace(previous.rules[index].source.text, index);
  }

  std::vector<bool> is_kept(previous.rules.size());
  // The lowest previous index of the accepting rules that follow in `next`.
  std::size_t min_accepting_index = SIZE_MAX;
  for (auto rule = next.rules.rbegin(); rule != next.rules.rend(); ++rule) {
    const auto found = previous_indexes.find(rule->source.text);
    // The same text can name a set that has changed.
    const bool is_new =
        found == previous_indexes.end() || !has_same_effect(*rule, previous.rules[found->second]);
    if (rule->is_accepted == false && (is_new || found->second > min_accepting_index)) {
      add_dropping_rule(*rule, filter);
    } else if (rule->is_accepted == true && !is_new) {
      is_kept[found->second] = true;
      min_accepting_index = std::min(min_accepting_index, found->second);
    }
  }
  for (std::size_t index = 0; index < previous.rules.size(); ++index) {
    if (previous.rules[index].is_accepted == true && !is_kept[index]) {
      add_dropping_rule(previous.rules[index], filter);
    }
  }
}

// A query takes the same path through both lists unless it matches a rule between their common
// prefix and suffix, or one that now continues the search elsewhere.
void add_changed_rules(const std::vector<Rule>& previous, const std::vector<Rule>& next,
                       Ruleset& filter) {
  const auto [previous_begin, next_begin] = std::ranges::mismatch(previous, next, has_same_effect);
  const std::size_t prefix_length = next_begin - next.begin();
  const std::size_t suffix_length =
      std::mismatch(previous.rbegin(), std::reverse_iterator(previous_begin), next.rbegin(),
                    std::reverse_iterator(next_begin), has_same_effect)
          .second -
      next.rbegin();
  // For each list, where its common rules continue, counted in common rules.
  std::array<std::vector<std::pair<std::size_t, std::size_t>>, 2> targets;
  for (const bool is_next : {false, true}) {
    const std::vector<Rule>& rules = is_next ? next : previous;
    const std::size_t suffix_start = rules.size() - suffix_length;
    for (std::size_t index = 0; index < rules.size(); ++index) {
      bool is_changed = index >= prefix_length && index < suffix_start;
      if (!is_changed) {
        const auto count_common_rules = [&](std::size_t end) {
          return end - (std::clamp(end, prefix_length, suffix_start) - prefix_length);
        };
        const std::pair target(count_common_rules(rules[index].next_index),
                               count_common_rules(rules[index].failure_index));
        is_changed = is_next && target != targets[0][targets[1].size()];
        targets[is_next ? 1 : 0].push_back(target);
      }
      if (is_changed) {
        add_dropping_rule(rules[index], filter);
      }
    }
  }
}

bool skips_rules(const Ruleset& ruleset) {
  return std::ranges::any_of(ruleset.rules, [](const Rule& rule) {
    return rule.next_index != 0 || rule.failure_index != 0;
  });
}

}  // namespace

Ruleset make_retention_filter(const Ruleset& previous, const Ruleset& next) {
  Ruleset filter;
  if (skips_rules(previous) || skips_rules(next)) {
    add_changed_rules(previous.rules, next.rules, filter);
  } else {
    add_denying_rules(previous, next, filter);
  }
  for (std::size_t family = 0; family < kAddressFamilies.size(); ++family) {
    filter.is_accepted_by_default[family] =
        next.is_accepted_by_default[family] || !previous.is_accepted_by_default[family];
  }
  return filter;
}

std::optional<Ruleset> make_element_filter(const StoredSets& previous, const StoredSets& next) {
  constexpr std::size_t kMaxIntervalCount = 16'384;
  if (!std::ranges::equal(previous, next, {}, &StoredSet::type, &StoredSet::type)) {
    return std::nullopt;
  }
  std::array<Intervals, kAddressFamilies.size()> addresses;
  for (std::size_t index = 0; index < next.size(); ++index) {
    const StoredSet::Type type = next[index].type;
    if (type != StoredSet::Type::kDeadlines && previous[index] != next[index] &&
        (type == StoredSet::Type::kPort ||
         !append_differences(previous[index], next[index], kMaxIntervalCount,
                             addresses[type == StoredSet::Type::kIpv4Address ? 0 : 1]))) {
      return std::nullopt;
    }
  }
  Ruleset filter;
  for (std::size_t family = 0; family < kAddressFamilies.size(); ++family) {
    for (const Field field : {kSourceAddress, kDestinationAddress}) {
      Condition condition;
      condition.fields[kFamily] = {kAddressFamilies[family], kAddressFamilies[family]};
      condition.fields[field] = IntervalSet(addresses[family]);
      add_dropping_rule(condition, filter);
    }
  }
  return filter;
}

}  // namespace flowring::policy

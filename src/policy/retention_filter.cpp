#include "policy/retention_filter.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

namespace flowring::policy {

// An accepted query is dropped afterwards only if its accepting rule or default is gone, or if a
// dropping rule is new or has moved ahead of the accepting one.
Ruleset make_retention_filter(const Ruleset& previous, const Ruleset& next) {
  boost::unordered_flat_map<std::string_view, std::size_t, std::hash<std::string_view>>
      previous_indexes(previous.rules.size());
  for (std::size_t index = 0; index < previous.rules.size(); ++index) {
    previous_indexes.try_emplace(previous.rules[index].source.text, index);
  }

  Ruleset filter;
  std::vector<bool> is_kept(previous.rules.size());
  // The lowest previous index of the accepting rules that follow in `next`.
  std::size_t min_accepting_index = SIZE_MAX;
  for (auto rule = next.rules.rbegin(); rule != next.rules.rend(); ++rule) {
    const auto found = previous_indexes.find(rule->source.text);
    // The same text can name a set that has changed.
    const bool is_new = found == previous_indexes.end() ||
                        rule->fields != previous.rules[found->second].fields ||
                        rule->is_accepted != previous.rules[found->second].is_accepted;
    if (rule->is_accepted == false && (is_new || found->second > min_accepting_index)) {
      filter.rules.push_back(*rule);
    } else if (rule->is_accepted == true && !is_new) {
      is_kept[found->second] = true;
      min_accepting_index = std::min(min_accepting_index, found->second);
    }
  }
  for (std::size_t index = 0; index < previous.rules.size(); ++index) {
    if (previous.rules[index].is_accepted == true && !is_kept[index]) {
      filter.rules.emplace_back(previous.rules[index]).is_accepted = false;
    }
  }
  for (std::size_t family = 0; family < kAddressFamilies.size(); ++family) {
    filter.is_accepted_by_default[family] =
        next.is_accepted_by_default[family] || !previous.is_accepted_by_default[family];
  }
  return filter;
}

}  // namespace flowring::policy

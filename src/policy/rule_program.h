#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "policy/address_value.h"
#include "policy/ruleset.h"
#include "policy/set_index.h"

namespace flowring::policy {

/// What follows a match in a ruleset whose first matching rule does not always decide. Immutable.
class RuleProgram {
 public:
  RuleProgram(const Ruleset& ruleset, bool is_accepted_by_default) {
    steps_.reserve(ruleset.rules.size() + 1);
    for (const Rule& rule : ruleset.rules) {
      steps_.push_back({{rule.is_accepted.value_or(false), rule.source_index},
                        rule.next_index,
                        rule.tests_devices(),
                        rule.set_tests});
    }
    steps_.push_back(
        {{is_accepted_by_default, static_cast<std::uint32_t>(ruleset.sources.size())}});
  }

  /// `find_result(min_result)` returns the lowest encode_result() from `min_result` on whose rule's
  /// fields match `query`.
  template <typename Address, typename Search>
  PolicyMatch run_steps(const PolicyQuery<Address>& query, Search find_result) const {
    for (std::uint32_t index = 0;;) {
      index = decode_result(find_result(encode_result(index, false))).rule_index;
      const Step& step = steps_[index];
      if (!passes_set_tests(query, step)) {
        ++index;
      } else if (step.tests_devices && query.device_path == nullptr) {
        return {false, step.match.rule_index};
      } else if (step.next_index != 0) {
        index = step.next_index;
      } else {
        return step.match;
      }
    }
  }

 private:
  struct Step {
    PolicyMatch match;
    std::uint32_t next_index = 0;
    bool tests_devices = false;
    std::vector<SetTest> set_tests = {};
  };

  template <typename Address>
  static bool passes_test(const PolicyQuery<Address>& query, const SetTest& test) {
    const auto address = get_address_value(
        test.field == kSourceAddress ? query.source_address : query.destination_address);
    return std::ranges::any_of(test.sets, [&](const auto& set) {
             return set->contains(address);
           }) != test.is_negated;
  }

  template <typename Address>
  static bool passes_set_tests(const PolicyQuery<Address>& query, const Step& step) {
    return std::ranges::all_of(step.set_tests,
                               [&](const SetTest& test) { return passes_test(query, test); });
  }

  /// One for each rule, and one for the default verdict.
  std::vector<Step> steps_;
};

}  // namespace flowring::policy

#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <functional>
#include <vector>

#include "policy/address_value.h"
#include "policy/path_split.h"
#include "policy/policy_limits.h"
#include "policy/ruleset.h"
#include "policy/set_index.h"

namespace flowring::policy {

/// What follows a match in a ruleset whose first matching rule does not always decide. Immutable.
class RuleProgram {
 public:
  RuleProgram(const Ruleset& ruleset, const PathSplit* split, bool is_accepted_by_default)
      : limits_(ruleset.limits) {
    steps_.reserve(ruleset.rules.size() + 1);
    for (const Rule& rule : ruleset.rules) {
      const bool needs_packet = rule.tests_devices() || !rule.statements.empty();
      steps_.push_back({{rule.is_accepted.value_or(false), rule.source_index},
                        rule.next_index,
                        rule.failure_index,
                        needs_packet,
                        split != nullptr ? split->compute_side_mask(rule) : kBothSides,
                        rule.set_tests,
                        rule.statements});
    }
    steps_.push_back(
        {{is_accepted_by_default, static_cast<std::uint32_t>(ruleset.sources.size())}});
  }

  /// `find_result(min_result)` returns the lowest encode_result() from `min_result` on whose rule's
  /// fields match `query`. Its argument never falls. For `handler`, see Policy::evaluate().
  template <typename Address, typename Search>
  PolicyMatch run_steps(const PolicyQuery<Address>& query, StatementHandler* handler,
                        Search find_result) const {
    Alternatives alternatives;
    for (std::uint32_t index = 0;;) {
      index = decode_result(find_result(encode_result(index, false))).rule_index;
      const Step& step = steps_[index];
      if (!passes_set_tests(query, step)) {
        ++index;
        continue;
      }
      if (step.needs_packet) {
        if (query.device_path == nullptr) {
          if ((step.side_mask & query.side_mask) != 0) {
            return {false, step.match.rule_index};
          }
          ++index;
          continue;
        }
        if (handler == nullptr) {
          alternatives.add_index(step.failure_index);
        } else if (!run_statements(query, step, *handler)) {
          index = step.failure_index;
          continue;
        }
      }
      const bool is_accepted = step.next_index == 0 && step.match.is_accepted;
      index = alternatives.is_empty() || is_accepted
                  ? step.next_index
                  : alternatives.select_next_index(index, step.next_index);
      if (index == 0) {
        return step.match;
      }
    }
  }

 private:
  static constexpr std::uint8_t kBothSides = 3;

  struct Step {
    PolicyMatch match;
    std::uint32_t next_index = 0;
    std::uint32_t failure_index = 0;
    /// It tests devices or has statements.
    bool needs_packet = false;
    /// See PathSplit::compute_side_mask().
    std::uint8_t side_mask = 0;
    std::vector<SetTest> set_tests = {};
    std::vector<Statement> statements = {};
  };

  /// The steps from which the other outcomes of the passed limits continue. Following the lowest
  /// one at each step visits every step at most once.
  class Alternatives {
   public:
    bool is_empty() const { return indexes_.empty(); }

    /// Ignores 0.
    void add_index(std::uint32_t index) {
      if (index != 0) {
        insert_index(index);
      }
    }

    /// Returns the lowest of `next_index` and the alternatives after `index`, or 0 if there is
    /// none.
    [[gnu::noinline]] std::uint32_t select_next_index(std::uint32_t index,
                                                      std::uint32_t next_index) {
      add_index(next_index);
      while (!is_empty()) {
        const std::uint32_t lowest_index = indexes_.back();
        indexes_.pop_back();
        if (lowest_index > index) {
          return lowest_index;
        }
      }
      return 0;
    }

   private:
    [[gnu::noinline]] void insert_index(std::uint32_t index) {
      const auto position = std::ranges::lower_bound(indexes_, index, std::greater());
      if (position == indexes_.end() || *position != index) {
        indexes_.insert(position, index);
      }
    }

    /// Descending. Each is the end of a stage, rule or chain around the last step.
    boost::container::static_vector<std::uint32_t, 8 * kMaxNestingDepth> indexes_;
  };

  /// Returns false if a limit's condition is false.
  template <typename Address>
  bool run_statements(const PolicyQuery<Address>& query, const Step& step,
                      StatementHandler& handler) const {
    for (const auto& [kind, index] : step.statements) {
      if (kind == Statement::Kind::kLog) {
        handler.log_packet(index);
      } else if (handler.is_limit_exceeded(index, limits_[index].make_key(query)) !=
                 (kind == Statement::Kind::kOverLimit)) {
        return false;
      }
    }
    return true;
  }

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
  std::vector<Limit> limits_;
};

}  // namespace flowring::policy

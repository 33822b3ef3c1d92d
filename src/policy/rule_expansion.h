#pragma once

#include <vector>

#include "policy/expression_evaluator.h"

namespace flowring::policy {

/// One way in which a written rule can match.
struct Branch {
  Condition condition;
  /// Null if the rule has none.
  const Expression* verdict = nullptr;
};

/// A written rule without its concatenations and maps.
struct ExpandedRule {
  /// The rule does not match a packet for which any of these holds.
  std::vector<Condition> exclusions;
  std::vector<Branch> branches;
};

/// `families` are those of the rule's table. Throws PolicyError.
ExpandedRule expand_rule(const RuleDeclaration& declaration, const IntervalSet& families,
                         ExpressionEvaluator& evaluator, std::vector<PolicyMessage>& warnings);

}  // namespace flowring::policy

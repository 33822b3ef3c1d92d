#pragma once

#include <vector>

#include "policy/expression_evaluator.h"
#include "policy/statement_compiler.h"

namespace flowring::policy {

/// One way in which a written rule can match.
struct Branch {
  Condition condition;
  /// Null if the rule has none.
  const Expression* verdict = nullptr;
};

/// The matches of a written rule up to some of its statements, without concatenations and maps.
struct RuleStage {
  /// The rule does not match a packet for which any of these holds.
  std::vector<Condition> exclusions;
  /// They include the conditions of the earlier stages, but not their exclusions.
  std::vector<Branch> branches;
  /// Those between its last match and the next.
  std::vector<CompiledStatement> statements;
};

/// A written rule. It is its own last stage, and only that has verdicts.
struct ExpandedRule : RuleStage {
  /// Calls `visit(RuleStage&)` in the order of the text.
  static void visit_stages(auto& rule, auto visit) {
    for (auto& stage : rule.earlier_stages) {
      visit(stage);
    }
    visit(rule);
  }

  const RuleDeclaration* declaration = nullptr;
  std::vector<RuleStage> earlier_stages;
  std::optional<RejectReply> reject_reply;
};

/// `families` are those of the rule's table. `statements` are empty or parallel to the
/// declaration's. Throws PolicyError.
ExpandedRule expand_rule(const RuleDeclaration& declaration, const IntervalSet& families,
                         std::span<const CompiledStatement> statements,
                         ExpressionEvaluator& evaluator, std::vector<PolicyMessage>& warnings);

}  // namespace flowring::policy

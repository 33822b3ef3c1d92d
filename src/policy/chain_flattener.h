#pragma once

#include <map>
#include <vector>

#include "policy/rule_expansion.h"
#include "policy/ruleset.h"

namespace flowring::policy {

/// A valid chain, from which no sequence of jumps is longer than kMaxNestingDepth.
struct ResolvedChain {
  const ChainDeclaration* declaration = nullptr;
  /// CounterUse::table.
  std::string table_name;
  IntervalSet families;
  /// Parallel to the declaration's.
  std::vector<ExpandedRule> rules;
  /// The chains that its rules jump or go to, by name.
  std::map<std::string_view, const ResolvedChain*> targets;
  /// The number of chains in the longest sequence of jumps from here. 0 while it is being resolved.
  std::size_t height = 0;
};

/// Returns the rules, sources and defaults by which a packet passes every one of `forward_chains`.
/// Throws LimitError.
Ruleset flatten_chains(std::vector<const ResolvedChain*> forward_chains,
                       ExpressionEvaluator& evaluator);

}  // namespace flowring::policy

#pragma once

#include <map>
#include <vector>

#include "policy/rule_expansion.h"
#include "policy/ruleset.h"

namespace flowring::policy {

/// The priorities of Linux's reassembly and connection tracking on the hook prerouting.
inline constexpr int kReassemblyPriority = -400;
inline constexpr int kTrackingPriority = -200;

inline bool precedes_tracking(const ChainDeclaration& chain) {
  return chain.hook.text == "prerouting" && chain.priority < kTrackingPriority;
}

/// A valid chain, from which no sequence of jumps is longer than kMaxNestingDepth.
struct ResolvedChain {
  const ChainDeclaration* declaration = nullptr;
  /// CounterUse::table.
  std::string table_name;
  IntervalSet families;
  /// Those of the declaration's that have no error.
  std::vector<ExpandedRule> rules;
  /// The chains that its rules jump or go to, by name.
  std::map<std::string_view, ResolvedChain*> targets;
  /// The number of chains in the longest sequence of jumps from here. 0 while it is being resolved.
  std::size_t height = 0;
  /// It or a chain that it reaches has a limit or a log, and the same for `reject`.
  bool has_statements = false;
  bool has_reject = false;
};

/// Returns the rules, sources and defaults by which a packet passes every one of `base_chains`,
/// which are on the hooks prerouting and forward.
/// Throws LimitError.
Ruleset flatten_chains(std::vector<const ResolvedChain*> base_chains,
                       ExpressionEvaluator& evaluator);

}  // namespace flowring::policy

// A jump becomes a copy of its target's rules, each restricted to the jump's condition. Leaving a
// chain early becomes a rule that continues the search after that copy.

#include "policy/chain_flattener.h"

namespace flowring::policy {
namespace {

constexpr std::uint32_t kDefaultSourceIndex = UINT32_MAX;

bool have_common_family(const ResolvedChain& left, const ResolvedChain& right) {
  return std::ranges::any_of(kAddressFamilies, [&](std::uint8_t family) {
    return left.families.contains(family) && right.families.contains(family);
  });
}

class ChainFlattener {
 public:
  explicit ChainFlattener(ExpressionEvaluator& evaluator) : evaluator_(evaluator) {}

  /// `is_last`: no later chain sees the packets that this one accepts.
  void add_base_chain(const ResolvedChain& chain, bool is_last) {
    const ChainDeclaration& declaration = *chain.declaration;
    is_last_chain_ = is_last;
    register_sources(chain);
    ruleset_.rules.reserve(ruleset_.rules.size() + chain.rules.size());
    Exits returns;
    add_chain(chain, nullptr, returns);
    bind_exits(returns);
    if (is_last) {
      for (std::size_t index = 0; index < kAddressFamilies.size(); ++index) {
        if (chain.families.contains(kAddressFamilies[index])) {
          ruleset_.is_accepted_by_default[index] = declaration.is_accepted_by_default;
        }
      }
    } else if (!declaration.is_accepted_by_default) {
      Rule rule{{}, false, 0, kDefaultSourceIndex, declaration.name};
      rule.fields[kFamily] = chain.families;
      add_rule(std::move(rule));
    }
    bind_exits(std::exchange(accepts_, {}));
  }

  Ruleset finish_ruleset() && {
    for (Rule& rule : ruleset_.rules) {
      rule.source_index = std::min<std::uint32_t>(rule.source_index, ruleset_.sources.size());
    }
    return std::move(ruleset_);
  }

 private:
  /// The indexes of rules whose `next_index` is not yet known.
  using Exits = std::vector<std::size_t>;

  void add_rule(Rule&& rule) {
    check_limit(rule.source, "expanded_rule_count", ruleset_.rules.size() + 1, kMaxRuleCount);
    ruleset_.rules.push_back(std::move(rule));
  }

  void add_exit(Rule&& rule, Exits& exits) {
    exits.push_back(ruleset_.rules.size());
    rule.is_accepted = false;
    add_rule(std::move(rule));
  }

  void bind_exits(const Exits& exits) {
    for (const std::size_t index : exits) {
      ruleset_.rules[index].next_index = ruleset_.rules.size();
    }
  }

  void register_sources(const ResolvedChain& chain) {
    if (!first_source_indexes_.try_emplace(&chain, ruleset_.sources.size()).second) {
      return;
    }
    for (const RuleDeclaration& declaration : chain.declaration->rules) {
      for (const Token& name : declaration.counter_names) {
        ruleset_.counter_uses.push_back({chain.table_name, std::string(name.text),
                                         static_cast<std::uint32_t>(ruleset_.sources.size())});
      }
      ruleset_.sources.push_back(declaration.source);
    }
    for (const auto& [name, target] : chain.targets) {
      register_sources(*target);
    }
  }

  /// `context` is the condition of the jumps that lead here, or null in a base chain.
  void add_chain(const ResolvedChain& chain, const Condition* context, Exits& returns) {
    std::uint32_t source_index = first_source_indexes_.at(&chain);
    const auto make_rule = [&](const Condition& condition) {
      Rule rule{condition, std::nullopt, 0, source_index, ruleset_.sources[source_index]};
      if (context != nullptr) {
        rule.intersect_with(*context);
        evaluator_.count_values(rule.source, 1 + rule.count_values());
      }
      return rule;
    };
    for (const ExpandedRule& expanded_rule : chain.rules) {
      Exits exclusions;
      for (const Condition& condition : expanded_rule.exclusions) {
        add_exit(make_rule(condition), exclusions);
      }
      for (const Branch& branch : expanded_rule.branches) {
        add_branch(make_rule(branch.condition), branch.verdict, chain, returns);
      }
      bind_exits(exclusions);
      ++source_index;
    }
  }

  void add_branch(Rule&& rule, const Expression* verdict, const ResolvedChain& chain,
                  Exits& returns) {
    const std::string_view text = verdict != nullptr ? verdict->source.text : "continue";
    if (text == "continue" || rule.is_contradictory()) {
      // The rule keeps its index, so that a single chain is a first-match list.
      if (!chain.declaration->hook.text.empty()) {
        add_rule(std::move(rule));
      }
    } else if (text == "return") {
      add_exit(std::move(rule), returns);
    } else if (text == "accept" && !is_last_chain_) {
      add_exit(std::move(rule), accepts_);
    } else if (text == "accept" || text == "drop") {
      rule.is_accepted = text == "accept";
      add_rule(std::move(rule));
    } else {
      Exits target_returns;
      add_chain(*chain.targets.at(verdict->operands[0]->source.text), &rule, target_returns);
      bind_exits(target_returns);
      if (text.starts_with("goto")) {
        add_exit(std::move(rule), returns);
      }
    }
  }

  ExpressionEvaluator& evaluator_;
  Ruleset ruleset_;
  std::map<const ResolvedChain*, std::uint32_t> first_source_indexes_;
  bool is_last_chain_ = false;
  Exits accepts_;
};

}  // namespace

Ruleset flatten_chains(std::vector<const ResolvedChain*> forward_chains,
                       ExpressionEvaluator& evaluator) {
  // An accepted packet counts for the last chain, and one with `policy drop` has a rule for it.
  std::stable_partition(
      forward_chains.begin(), forward_chains.end(),
      [](const ResolvedChain* chain) { return chain->declaration->is_accepted_by_default; });
  ChainFlattener flattener(evaluator);
  for (auto chain = forward_chains.begin(); chain != forward_chains.end(); ++chain) {
    const bool is_last = std::none_of(
        chain + 1, forward_chains.end(),
        [&](const auto* later_chain) { return have_common_family(**chain, *later_chain); });
    flattener.add_base_chain(**chain, is_last);
  }
  return std::move(flattener).finish_ruleset();
}

}  // namespace flowring::policy

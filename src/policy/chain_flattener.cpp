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

bool has_limit(const Rule& rule) {
  return std::ranges::any_of(rule.statements, [](const Statement& statement) {
    return statement.kind != Statement::Kind::kLog;
  });
}

/// Linux runs the chain that was declared last first among those of one priority.
void sort_chains(std::vector<const ResolvedChain*>& chains) {
  const bool has_side_effects = std::ranges::any_of(chains, [](const ResolvedChain* chain) {
    return chain->has_statements || chain->has_reject;
  });
  std::ranges::stable_sort(chains, {}, [&](const ResolvedChain* chain) {
    const ChainDeclaration& declaration = *chain->declaration;
    const bool is_forward = declaration.hook.text == "forward";
    // An accepted packet counts for the last chain, and one with `policy drop` has a rule for it.
    if (is_forward && !has_side_effects) {
      return std::tuple(true, std::int64_t{!declaration.is_accepted_by_default}, std::intptr_t{0});
    }
    return std::tuple(is_forward, declaration.priority,
                      -reinterpret_cast<std::intptr_t>(declaration.hook.text.data()));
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
    if (precedes_tracking(declaration)) {
      ruleset_.pre_tracking_rule_count = ruleset_.rules.size();
    }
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

  /// For the rule that gets the next source index.
  Statement register_statement(const CompiledStatement& statement) {
    const auto append_descriptor = [&](auto& descriptors, const auto& descriptor) {
      descriptors.push_back(descriptor);
      descriptors.back().rule_index = ruleset_.sources.size();
      return static_cast<std::uint32_t>(descriptors.size() - 1);
    };
    if (statement.kind == Statement::Kind::kLog) {
      return {statement.kind, append_descriptor(ruleset_.logs, statement.log)};
    }
    if (!limit_indexes_.contains(statement.limit.id)) {
      limit_indexes_[statement.limit.id] = append_descriptor(ruleset_.limits, statement.limit);
    }
    return {statement.kind, limit_indexes_[statement.limit.id]};
  }

  void register_sources(const ResolvedChain& chain) {
    if (!first_source_indexes_.try_emplace(&chain, ruleset_.sources.size()).second) {
      return;
    }
    for (const ExpandedRule& rule : chain.rules) {
      for (const Token& name : rule.declaration->counter_names) {
        ruleset_.counter_uses.push_back({chain.table_name, std::string(name.text),
                                         static_cast<std::uint32_t>(ruleset_.sources.size())});
      }
      ExpandedRule::visit_stages(rule, [&](const RuleStage& stage) {
        for (const CompiledStatement& statement : stage.statements) {
          statements_[&stage].push_back(register_statement(statement));
        }
      });
      ruleset_.sources.push_back(rule.declaration->source);
      ruleset_.reject_replies.push_back(rule.reject_reply);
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
      const std::size_t first_index = ruleset_.rules.size();
      Exits rule_exits;
      ExpandedRule::visit_stages(expanded_rule, [&](const RuleStage& stage) {
        for (const Condition& condition : stage.exclusions) {
          add_exit(make_rule(condition), rule_exits);
        }
        Exits stage_exits;
        for (const Branch& branch : stage.branches) {
          Rule rule = make_rule(branch.condition);
          if (!stage.statements.empty()) {
            rule.statements = statements_.at(&stage);
          }
          add_branch(std::move(rule), branch.verdict, &branch == &stage.branches.back(), chain,
                     stage_exits, returns);
        }
        bind_exits(stage_exits);
      });
      bind_exits(rule_exits);
      for (Rule& rule : std::span(ruleset_.rules).subspan(first_index)) {
        if (rule.source_index == source_index && has_limit(rule)) {
          rule.failure_index = ruleset_.rules.size();
        }
      }
      ++source_index;
    }
  }

  /// Branches may overlap, so one that has run a statement skips the others by `stage_exits`.
  void add_branch(Rule&& rule, const Expression* verdict, bool is_last_branch,
                  const ResolvedChain& chain, Exits& stage_exits, Exits& returns) {
    const std::string_view text = verdict != nullptr ? verdict->source.text : "continue";
    if (rule.is_contradictory() || (text == "continue" && rule.statements.empty())) {
      // The rule keeps its index, so that a single chain is a first-match list.
      if (!chain.declaration->hook.text.empty()) {
        rule.statements.clear();
        add_rule(std::move(rule));
      }
    } else if (text == "continue") {
      add_exit(std::move(rule), stage_exits);
    } else if (text == "return") {
      add_exit(std::move(rule), returns);
    } else if (text == "accept" && !is_last_chain_) {
      add_exit(std::move(rule), accepts_);
    } else if (text == "accept" || text == "drop") {
      rule.is_accepted = text == "accept";
      add_rule(std::move(rule));
    } else {
      const ResolvedChain& target = *chain.targets.at(verdict->operands[0]->source.text);
      const bool has_statements = target.has_statements || !rule.statements.empty();
      if (!rule.statements.empty()) {
        Exits successes;
        add_exit(Rule(rule), successes);
        bind_exits(successes);
        rule.statements.clear();
      }
      Exits target_returns;
      add_chain(target, &rule, target_returns);
      bind_exits(target_returns);
      if (text.starts_with("goto")) {
        add_exit(std::move(rule), returns);
      } else if (has_statements && !is_last_branch) {
        add_exit(std::move(rule), stage_exits);
      }
    }
  }

  ExpressionEvaluator& evaluator_;
  Ruleset ruleset_;
  std::map<const ResolvedChain*, std::uint32_t> first_source_indexes_;
  std::map<const RuleStage*, std::vector<Statement>> statements_;
  /// By Limit::id.
  std::map<std::uint64_t, std::uint32_t> limit_indexes_;
  bool is_last_chain_ = false;
  Exits accepts_;
};

}  // namespace

Ruleset flatten_chains(std::vector<const ResolvedChain*> base_chains,
                       ExpressionEvaluator& evaluator) {
  sort_chains(base_chains);
  ChainFlattener flattener(evaluator);
  for (auto chain = base_chains.begin(); chain != base_chains.end(); ++chain) {
    const bool is_last = (*chain)->declaration->hook.text == "forward" &&
                         std::none_of(chain + 1, base_chains.end(), [&](const auto* later_chain) {
                           return have_common_family(**chain, *later_chain);
                         });
    flattener.add_base_chain(**chain, is_last);
  }
  return std::move(flattener).finish_ruleset();
}

}  // namespace flowring::policy

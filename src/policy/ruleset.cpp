#include "policy/ruleset.h"

#include <fmt/core.h>

#include <algorithm>

#include "policy/chain_checks.h"
#include "policy/chain_flattener.h"

namespace flowring::policy {
namespace {

constexpr std::size_t kMaxWarningCount = 100;
/// That of nftables.
constexpr std::size_t kMaxNameLength = 255;
constexpr std::array<std::string_view, kAddressFamilies.size()> kFamilyNames{"IPv4", "IPv6"};

IntervalSet get_table_families(std::string_view table_family) {
  if (table_family == "inet") {
    return {};
  }
  const std::uint8_t family = table_family == "ip" ? kIpv4Family : kIpv6Family;
  return {family, family};
}

bool has_effect(const ChainDeclaration& chain) {
  return !chain.rules.empty() || !chain.rule_errors.empty() || !chain.is_accepted_by_default;
}

/// Checks the chains that forwarded packets reach, and skips the others.
class RulesetBuilder {
 public:
  RulesetBuilder(const StoredSets& stored_sets, ErrorList& errors, bool inlines_sets)
      : errors_(errors),
        evaluator_(stored_sets, errors, inlines_sets),
        statement_compiler_(errors, warnings_) {}

  Ruleset build_ruleset(const Script& script) && {
    for (const auto& [key, table] : script.tables) {
      add_table(key, table);
    }
    if (!errors_.is_empty()) {
      return {};
    }
    if (!has_forward_chain_) {
      throw_error({"end of file", script.line_count},
                  "the policy has no chain with 'hook forward'");
    }
    for (std::size_t index = 0; index < kAddressFamilies.size(); ++index) {
      if (std::ranges::none_of(base_chains_, [&](const ResolvedChain* chain) {
            return chain->declaration->hook.text == "forward" &&
                   chain->families.contains(kAddressFamilies[index]);
          })) {
        warnings_.push_back({{},
                             0,
                             fmt::format("no chain filters {0}, so every {0} packet is accepted",
                                         kFamilyNames[index])});
      }
    }
    Ruleset ruleset = flatten_chains(base_chains_, evaluator_);
    ruleset.warnings = std::move(warnings_);
    return ruleset;
  }

 private:
  void add_table(const Script::TableKey& key, const TableDeclaration& table) {
    table_ = &table;
    table_key_ = key;
    evaluator_.load_sets(table);
    for (const auto& [name, chain] : table.chains) {
      has_forward_chain_ = has_forward_chain_ || chain.hook.text == "forward";
      if ((chain.hook.text == "forward" && has_effect(chain)) || chain.hook.text == "prerouting" ||
          chain.hook.text == "postrouting") {
        ResolvedChain& resolved_chain = resolve_chain(chain, 1);
        if (check_base_chain(resolved_chain, errors_, warnings_)) {
          base_chains_.push_back(&resolved_chain);
        }
      }
    }
    for (const auto& [name, chain] : table.chains) {
      if (chain.hook.text.empty() && !chain.is_accepted_by_default && !chains_.contains(&chain)) {
        errors_.add_load_error(
            make_message(chain.name, "the chain has a policy, but no 'type filter hook ...'"));
      }
      if (has_effect(chain) && !chains_.contains(&chain)) {
        warnings_.push_back(make_policy_message(
            chain.name.line, fmt::format("chain {}", name),
            chain.hook.text.empty()
                ? "skipped: no chain that sees forwarded packets jumps to it"
                : fmt::format("skipped: hook {} sees no forwarded packet", chain.hook.text)));
      }
    }
  }

  /// `depth` counts the chains from the base chain to this one.
  ResolvedChain& resolve_chain(const ChainDeclaration& declaration, std::size_t depth) {
    ResolvedChain& chain = chains_[&declaration];
    if (chain.declaration != nullptr) {
      return chain;
    }
    chain.declaration = &declaration;
    chain.table_name =
        fmt::format("{} {:.{}}", table_key_.first, table_key_.second, kMaxNameLength);
    chain.families = get_table_families(table_key_.first);
    for (const PolicyMessage& error : declaration.rule_errors) {
      errors_.add_error(error);
    }
    for (const RuleDeclaration& rule : declaration.rules) {
      errors_.record_failure([&] { add_rule(rule, chain, depth); });
    }
    chain.height = 1;
    for (const auto& [name, target] : chain.targets) {
      chain.height = std::max(chain.height, 1 + target->height);
      chain.has_statements = chain.has_statements || target->has_statements;
      chain.has_reject = chain.has_reject || target->has_reject;
    }
    return chain;
  }

  void add_rule(const RuleDeclaration& declaration, ResolvedChain& chain, std::size_t depth) {
    for (const Token& name : declaration.counter_names) {
      if (!table_->counter_names.contains(name.text)) {
        errors_.add_error(make_message(name, "the table has no such counter"));
      }
    }
    const std::vector statements = statement_compiler_.compile_statements(
        declaration, *table_, chain.table_name, chain.declaration->name.text);
    ExpandedRule& rule = chain.rules.emplace_back(
        expand_rule(declaration, chain.families, statements, evaluator_, warnings_));
    rule.reject_reply = compile_reject_reply(declaration, errors_);
    chain.has_statements = chain.has_statements || !statements.empty();
    chain.has_reject = chain.has_reject || declaration.is_reject;
    ExpandedRule::visit_stages(rule, [&](const RuleStage& stage) {
      expanded_rule_count_ += stage.exclusions.size() + stage.branches.size();
    });
    check_limit(declaration.source, "expanded_rule_count", expanded_rule_count_, kMaxRuleCount);
    warnings_.insert(warnings_.end(), declaration.warnings.begin(), declaration.warnings.end());
    if (declaration.warnings.empty() && declaration.statements.empty() && !rule.branches.empty() &&
        rule.branches[0].verdict == nullptr) {
      warnings_.push_back(make_message(
          declaration.source, "the rule has no verdict, so it decides and counts no packet"));
    }
    for (const Branch& branch : rule.branches) {
      if (branch.verdict != nullptr && !branch.verdict->operands.empty()) {
        add_target(*branch.verdict, chain, depth);
      }
    }
  }

  void add_target(const Expression& verdict, ResolvedChain& chain, std::size_t depth) {
    const auto entry = table_->chains.find(verdict.operands[0]->source.text);
    if (entry == table_->chains.end()) {
      throw_error(verdict.source, "the table has no such chain");
    }
    if (!entry->second.hook.text.empty() || !entry->second.is_accepted_by_default) {
      throw_error(verdict.source, "the target has a hook or a policy: expected a regular chain");
    }
    check_limit(verdict.source, "nesting_depth", depth + 1, kMaxNestingDepth);
    ResolvedChain& target = resolve_chain(entry->second, depth + 1);
    if (target.height == 0) {
      throw_error(verdict.source, "the jumps form a loop");
    }
    check_limit(verdict.source, "nesting_depth", depth + target.height, kMaxNestingDepth);
    chain.targets.emplace(entry->first, &target);
  }

  ErrorList& errors_;
  ExpressionEvaluator evaluator_;
  std::vector<PolicyMessage> warnings_;
  std::map<const ChainDeclaration*, ResolvedChain> chains_;
  StatementCompiler statement_compiler_;
  /// Those that decide packets.
  std::vector<const ResolvedChain*> base_chains_;
  std::size_t expanded_rule_count_ = 0;
  bool has_forward_chain_ = false;
  const TableDeclaration* table_ = nullptr;
  Script::TableKey table_key_;
};

}  // namespace

bool Ruleset::is_first_match_list() const {
  return rules.size() == sources.size() && std::ranges::all_of(rules, [&](const Rule& rule) {
           return rule.next_index == 0 && rule.set_tests.empty() && rule.statements.empty() &&
                  rule.source_index == &rule - rules.data();
         });
}

Ruleset parse_ruleset(std::string_view text, const StoredSets& stored_sets, bool is_new_text) {
  Ruleset ruleset = ErrorList::run_or_throw(text, [&](ErrorList& errors) {
    if (is_new_text) {
      errors.enable_load_errors();
    }
    const Script script = parse_script(text, errors);
    const ErrorList syntax_errors = errors;
    try {
      return RulesetBuilder(stored_sets, errors, true).build_ruleset(script);
    } catch (const LimitError&) {
      // A jump or a map copies an inlined set into each of its rules.
      errors = syntax_errors;
      return RulesetBuilder(stored_sets, errors, false).build_ruleset(script);
    }
  });
  ruleset.line_map = LineMap(text);
  std::vector<PolicyMessage>& warnings = ruleset.warnings;
  warnings = ruleset.line_map.locate_messages(std::move(warnings));
  if (warnings.size() > kMaxWarningCount + 1) {
    warnings[kMaxWarningCount] = {
        {}, 0, fmt::format("{} more warnings", warnings.size() - kMaxWarningCount)};
    warnings.resize(kMaxWarningCount + 1);
  }
  return ruleset;
}

}  // namespace flowring::policy

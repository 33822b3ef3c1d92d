#include "policy/chain_checks.h"

#include <fmt/core.h>

namespace flowring::policy {
namespace {

constexpr auto kEstablished = static_cast<FieldValue>(TrackingState::kEstablished);

/// Follows the established packets of one address family through the chains.
class EstablishedLimitCheck {
 public:
  EstablishedLimitCheck(std::uint8_t family, ErrorList& errors,
                        std::vector<PolicyMessage>& warnings)
      : family_(family), errors_(errors), warnings_(warnings) {}

  /// Returns false if `chain` accepts or drops all of them.
  bool check_chain(ResolvedChain& chain) {
    if (const auto result = results_.find(&chain); result != results_.end()) {
      return result->second;
    }
    bool can_return = false;
    const bool reaches_end = std::ranges::all_of(
        chain.rules, [&](ExpandedRule& rule) { return check_rule(rule, chain, can_return); });
    return results_[&chain] = can_return || reaches_end;
  }

 private:
  bool matches_packets(const Branch& branch) const {
    return branch.condition.fields[kFamily].contains(family_) &&
           branch.condition.fields[kState].contains(kEstablished);
  }

  void report_limit(ExpandedRule& rule, const Token& keyword) {
    constexpr std::string_view kAdvice =
        "accept those in an earlier rule, or match 'ct state new' first";
    if (!limits_only_logs(*rule.declaration)) {
      errors_.add_error(
          make_message(keyword, fmt::format("unsupported for established packets: {}", kAdvice)));
      return;
    }
    warnings_.push_back(make_message(keyword, "the rule logs no established packet"));
    ExpandedRule::visit_stages(rule, [](RuleStage& stage) {
      for (Branch& branch : stage.branches) {
        branch.condition.fields[kState].intersect_with(
            IntervalSet(kEstablished, kEstablished).compute_complement(kMaxFieldValue));
      }
    });
  }

  /// Returns false if none of them reaches the next rule.
  bool check_rule(ExpandedRule& rule, ResolvedChain& chain, bool& can_return) {
    bool has_exclusions = false;
    ExpandedRule::visit_stages(rule, [&](RuleStage& stage) {
      has_exclusions = has_exclusions || !stage.exclusions.empty();
      for (const CompiledStatement& statement : stage.statements) {
        if (statement.kind != Statement::Kind::kLog &&
            std::ranges::any_of(stage.branches,
                                [&](const Branch& branch) { return matches_packets(branch); })) {
          report_limit(rule, statement.declaration->keyword);
        }
      }
    });
    bool continues = true;
    for (const Branch& branch : rule.branches) {
      if (branch.verdict == nullptr || !matches_packets(branch)) {
        continue;
      }
      const std::string_view verdict = branch.verdict->source.text;
      bool returns = verdict == "return";
      if (!branch.verdict->operands.empty()) {
        const auto target = chain.targets.find(branch.verdict->operands[0]->source.text);
        returns = target == chain.targets.end() || check_chain(*target->second);
      }
      if (verdict != "continue" && !(verdict.starts_with("jump") && returns)) {
        can_return = can_return || returns;
        continues =
            continues && (has_exclusions || !branch.condition.tests_only_state_and_family());
      }
    }
    return continues;
  }

  std::uint8_t family_;
  ErrorList& errors_;
  std::vector<PolicyMessage>& warnings_;
  std::map<const ResolvedChain*, bool> results_;
};

void collect_chains(const ResolvedChain& chain, std::set<const ResolvedChain*>& chains) {
  if (chains.insert(&chain).second) {
    for (const auto& [name, target] : chain.targets) {
      collect_chains(*target, chains);
    }
  }
}

/// Returns the statements of `chain` that drop a packet or change a set.
std::vector<Token> list_effects(const ResolvedChain& chain) {
  std::vector<Token> effects;
  if (!chain.declaration->is_accepted_by_default) {
    effects.push_back({"policy drop", chain.declaration->hook.line});
  }
  for (const ExpandedRule& rule : chain.rules) {
    const auto drop = std::ranges::find_if(rule.branches, [](const Branch& branch) {
      return branch.verdict != nullptr && branch.verdict->source.text == "drop";
    });
    if (drop != rule.branches.end()) {
      effects.push_back(drop->verdict->source);
    }
    for (const StatementDeclaration& statement : rule.declaration->statements) {
      if (statement.key != nullptr) {
        effects.push_back(statement.keyword);
      }
    }
  }
  return effects;
}

/// Returns why a chain other than a forward chain can have no effect, or nothing if it can.
std::optional<std::string> find_restriction(const ChainDeclaration& chain) {
  if (chain.hook.text == "postrouting") {
    return "unsupported on hook postrouting: use a forward chain";
  }
  if (chain.type.text != "filter") {
    return fmt::format("unsupported in a chain of type {}: use type filter", chain.type.text);
  }
  if (chain.priority <= kReassemblyPriority || chain.priority == kTrackingPriority) {
    return fmt::format("unsupported at priority {}: expected one above {}, other than {}",
                       chain.priority, kReassemblyPriority, kTrackingPriority);
  }
  return std::nullopt;
}

void check_prerouting_rule(const RuleDeclaration& rule, bool is_tracked, ErrorList& errors) {
  for (const Match& match : rule.matches) {
    for (const Selector* selector : match.selectors) {
      if (selector->field == kOutputName || selector->field == kOutputGroup) {
        errors.add_error(
            make_message(match.source, "the output device is unknown on hook prerouting"));
      } else if (selector->header == "ct" && !is_tracked) {
        errors.add_error(make_message(
            match.source,
            fmt::format("the connection is unknown before priority {}", kTrackingPriority)));
      }
    }
  }
}

/// For the hooks prerouting and postrouting. Returns as check_base_chain().
bool check_routing_hook(const ResolvedChain& base_chain, ErrorList& errors,
                        std::vector<PolicyMessage>& warnings) {
  const ChainDeclaration& declaration = *base_chain.declaration;
  const std::optional<std::string> restriction = find_restriction(declaration);
  std::set<const ResolvedChain*> chains;
  collect_chains(base_chain, chains);
  bool has_effect = false;
  for (const ResolvedChain* chain : chains) {
    for (const Token& effect : list_effects(*chain)) {
      has_effect = true;
      if (restriction) {
        errors.add_error(make_message(effect, *restriction));
      }
    }
  }
  if (!has_effect && base_chain.has_statements) {
    warnings.push_back(
        make_policy_message(declaration.name.line, fmt::format("chain {}", declaration.name.text),
                            "skipped with its logs: it drops no packet, and is no forward chain"));
  }
  if (!has_effect || restriction) {
    return false;
  }
  for (const ResolvedChain* chain : chains) {
    for (const ExpandedRule& rule : chain->rules) {
      check_prerouting_rule(*rule.declaration, !precedes_tracking(declaration), errors);
    }
  }
  return true;
}

}  // namespace

bool check_base_chain(ResolvedChain& chain, ErrorList& errors,
                      std::vector<PolicyMessage>& warnings) {
  if (chain.declaration->hook.text != "forward" && !check_routing_hook(chain, errors, warnings)) {
    return false;
  }
  if (chain.has_statements) {
    for (const std::uint8_t family : kAddressFamilies) {
      EstablishedLimitCheck(family, errors, warnings).check_chain(chain);
    }
  }
  return true;
}

}  // namespace flowring::policy

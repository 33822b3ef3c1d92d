#include "policy/ruleset.h"

#include <fmt/core.h>
#include <netinet/in.h>

#include <algorithm>

#include "policy/expression_evaluator.h"
#include "policy/script.h"

namespace flowring::policy {
namespace {

constexpr std::size_t kMaxRuleWarningCount = 20;
constexpr std::array<std::string_view, kAddressFamilies.size()> kFamilyNames{"IPv4", "IPv6"};

IntervalSet get_table_families(std::string_view table_family) {
  if (table_family == "inet") {
    return {};
  }
  const std::uint8_t family = table_family == "ip" ? kIpv4Family : kIpv6Family;
  return {family, family};
}

bool is_icmp_selector(const Selector& selector) {
  return selector.protocol == IPPROTO_ICMP || selector.protocol == IPPROTO_ICMPV6;
}

/// Whether nft derives a network or transport protocol context from `match`.
bool sets_protocol_context(const Match& match) {
  const Selector& selector = *match.selector;
  if (selector.family != 0 || selector.protocol != 0) {
    return true;
  }
  return (selector.field == kProtocol || selector.field == kFamily) &&
         (match.comparison == Operator::kImplicit || match.comparison == Operator::kEqual) &&
         (match.expression->kind == Expression::Kind::kLiteral ||
          match.expression->kind == Expression::Kind::kSet);
}

void add_dependency(const Match& match, IntervalSet& field, const IntervalSet& required_values) {
  field.intersect_with(required_values);
  if (field.is_empty()) {
    throw_error(match.source, "conflicts with the protocol of an earlier match or of the table");
  }
}

/// Converts ICMP types or codes to values of the field kSourcePort.
IntervalSet encode_icmp_values(const Selector& selector, const IntervalSet& values) {
  Intervals intervals;
  for (const auto& [first, last] : values.get_intervals()) {
    if (selector.name == "type") {
      intervals.push_back({first << 8U, last << 8U | UINT8_MAX});
      continue;
    }
    for (FieldValue type = 0; type <= UINT8_MAX; ++type) {
      intervals.push_back({type << 8U | first, type << 8U | last});
    }
  }
  return IntervalSet(intervals);
}

class RulesetBuilder {
 public:
  Ruleset build_ruleset(const Script& script) && {
    for (const auto& [key, table] : script.tables) {
      evaluator_.load_sets(table);
      for (const auto& [name, chain] : table.chains) {
        add_chain(chain, get_table_families(key.first));
      }
    }
    if (!has_forward_chain_) {
      throw_error({"end of file", script.line_count},
                  "the policy has no chain with 'hook forward'");
    }
    for (std::size_t index = 0; index < chain_lines_.size(); ++index) {
      if (chain_lines_[index] == 0) {
        ruleset_.warnings.push_back(fmt::format(
            "no chain filters {0}, so every {0} packet is accepted", kFamilyNames[index]));
      }
    }
    return std::move(ruleset_);
  }

 private:
  void add_chain(const ChainDeclaration& chain, const IntervalSet& families) {
    const bool is_forward_chain = chain.hook.text == "forward";
    has_forward_chain_ = has_forward_chain_ || is_forward_chain;
    if (chain.rules.empty() && chain.is_accepted_by_default) {
      return;
    }
    if (chain.hook.text.empty()) {
      throw PolicyError(chain.name.line, fmt::format("chain {}", chain.name.text),
                        "unsupported chain without 'type filter hook forward'");
    }
    if (!is_forward_chain) {
      throw PolicyError(chain.hook.line, fmt::format("hook {}", chain.hook.text),
                        "unsupported hook: only a forward chain may have rules or 'policy drop'");
    }
    claim_families(chain, families);
    ruleset_.rules.reserve(ruleset_.rules.size() + chain.rules.size());
    for (const RuleDeclaration& declaration : chain.rules) {
      add_rule(declaration, families);
    }
  }

  void claim_families(const ChainDeclaration& chain, const IntervalSet& families) {
    for (std::size_t index = 0; index < chain_lines_.size(); ++index) {
      if (!families.contains(kAddressFamilies[index])) {
        continue;
      }
      if (chain_lines_[index] != 0) {
        const auto [first_line, second_line] = std::minmax(chain_lines_[index], chain.hook.line);
        throw_error({"hook forward", second_line},
                    fmt::format("unsupported second forward chain for {}: the first is on line {}",
                                kFamilyNames[index], first_line));
      }
      chain_lines_[index] = chain.hook.line;
      ruleset_.is_accepted_by_default[index] = chain.is_accepted_by_default;
    }
  }

  void add_rule(const RuleDeclaration& declaration, const IntervalSet& families) {
    Rule& rule = ruleset_.rules.emplace_back();
    rule.source = declaration.source;
    rule.is_accepted = declaration.is_accepted;
    rule.fields[kFamily] = families;
    bool has_protocol_context = !families.contains(kIpv4Family, kIpv6Family);
    for (const Match& match : declaration.matches) {
      add_dependencies(rule, match, has_protocol_context);
      add_match(rule, match);
      has_protocol_context = has_protocol_context || sets_protocol_context(match);
    }
    for (const Match& match : declaration.matches) {
      if (match.selector->header == "th") {
        restrict_to_port_protocols(rule, match);
      }
    }
    if (!rule.is_accepted) {
      add_warning(rule.source, "the rule has no verdict, so it decides and counts no packet");
    }
  }

  /// In nft, `icmp type` implies IPv4 only if nothing before it names a protocol.
  static void add_dependencies(Rule& rule, const Match& match, bool has_protocol_context) {
    const Selector& selector = *match.selector;
    if (selector.family != 0 && !(is_icmp_selector(selector) && has_protocol_context)) {
      add_dependency(match, rule.fields[kFamily], {selector.family, selector.family});
    }
    if (selector.protocol != 0) {
      add_dependency(match, rule.fields[kProtocol], {selector.protocol, selector.protocol});
    }
  }

  void add_match(Rule& rule, const Match& match) {
    IntervalSet values = evaluator_.evaluate_match(match);
    if (is_icmp_selector(*match.selector)) {
      values = encode_icmp_values(*match.selector, values);
      evaluator_.count_values(match.source, values.get_intervals().size());
    }
    rule.fields[match.selector->field].intersect_with(values);
  }

  /// A descriptor has no raw header bytes for `th` to read in other protocols.
  void restrict_to_port_protocols(Rule& rule, const Match& match) {
    const IntervalSet written_protocols = rule.fields[kProtocol];
    add_dependency(match, rule.fields[kProtocol],
                   IntervalSet({{IPPROTO_TCP, IPPROTO_TCP},
                                {IPPROTO_UDP, IPPROTO_UDP},
                                {IPPROTO_SCTP, IPPROTO_SCTP}}));
    if (rule.fields[kProtocol] != written_protocols) {
      add_warning(match.source, "matches only TCP, UDP and SCTP: state this with 'meta l4proto'");
    }
  }

  void add_warning(const Token& source, std::string_view reason) {
    if (ruleset_.warnings.size() < kMaxRuleWarningCount) {
      ruleset_.warnings.emplace_back(PolicyError(source.line, source.text, reason).what());
    }
  }

  Ruleset ruleset_;
  ExpressionEvaluator evaluator_;
  /// The line of each family's forward chain, or 0.
  std::array<std::size_t, kAddressFamilies.size()> chain_lines_{};
  bool has_forward_chain_ = false;
};

}  // namespace

Ruleset parse_ruleset(std::string_view text) {
  return RulesetBuilder().build_ruleset(parse_script(text));
}

}  // namespace flowring::policy

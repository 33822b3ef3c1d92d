#include "policy/rule_expansion.h"

#include <netinet/in.h>

#include <bitset>

#include "policy/policy.h"
#include "policy/set_index.h"

namespace flowring::policy {
namespace {

bool is_icmp_selector(const Selector& selector) {
  return selector.protocol == IPPROTO_ICMP || selector.protocol == IPPROTO_ICMPV6;
}

bool names_protocol(const Selector& selector, const Match& match) {
  return (selector.field == kProtocol || selector.field == kFamily) &&
         match.selectors.size() == 1 &&
         (match.comparison == Operator::kImplicit || match.comparison == Operator::kEqual) &&
         (match.expression->kind == Expression::Kind::kLiteral ||
          match.expression->kind == Expression::Kind::kSet);
}

/// Whether nft derives a network or transport protocol context from `selector` in `match`.
bool sets_protocol_context(const Selector& selector, const Match& match) {
  return selector.family != 0 || selector.protocol != 0 || names_protocol(selector, match);
}

IntervalSet make_state_set(std::initializer_list<TrackingState> states) {
  Intervals intervals;
  for (const TrackingState state : states) {
    intervals.push_back({static_cast<FieldValue>(state), static_cast<FieldValue>(state)});
  }
  return IntervalSet(intervals);
}

void add_dependency(const Token& source, IntervalSet& field, const IntervalSet& required_values) {
  const bool was_empty = field.is_empty();
  field.intersect_with(required_values);
  if (field.is_empty() && !was_empty) {
    throw_error(source, "conflicts with the protocol of an earlier match or of the table");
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

void check_flag_operator(const Match& match) {
  const bool is_state = match.selectors[0]->type == &kStateType;
  if (match.comparison == Operator::kNoFlagSet && !is_state) {
    throw_error(match.source, "'!' applies only to 'ct state': use '!='");
  }
  // nft compares the state with the union of the flags, which no packet's state equals.
  if (is_state && match.expression->kind == Expression::Kind::kFlagList &&
      (match.comparison == Operator::kEqual || match.comparison == Operator::kNotEqual)) {
    throw_error(match.source,
                "has the same result for every packet in nftables: put the states in braces");
  }
}

class RuleExpander {
 public:
  RuleExpander(const RuleDeclaration& declaration, const IntervalSet& families,
               ExpressionEvaluator& evaluator)
      : declaration_(declaration),
        evaluator_(evaluator),
        has_protocol_context_(!families.contains(kIpv4Family, kIpv6Family)) {
    condition_.fields[kFamily] = families;
    rule_.declaration = &declaration;
  }

  ExpandedRule expand_rule(std::span<const CompiledStatement> statements,
                           std::vector<PolicyMessage>& warnings) && {
    std::size_t statement_index = 0;
    for (std::size_t match_count = 0;; ++match_count) {
      for (; statement_index < statements.size() &&
             declaration_.statements[statement_index].match_count == match_count;
           ++statement_index) {
        stage_.statements.push_back(statements[statement_index]);
      }
      if (match_count == declaration_.matches.size()) {
        break;
      }
      if (!stage_.statements.empty()) {
        rule_.earlier_stages.push_back(finish_stage(nullptr));
      }
      const Match& match = declaration_.matches[match_count];
      add_dependencies(match, condition_);
      if (has_groups(match)) {
        add_groups(match);
      } else if (match.expression != nullptr) {
        add_match(match, condition_);
      }
    }
    add_reject_dependency();
    if (!declaration_.flow_offload.text.empty()) {
      // Linux leaves the rule at `flow add` unless it offloads the packet's connection.
      condition_.fields[kState].intersect_with(make_state_set({TrackingState::kEstablished}));
    }
    static_cast<RuleStage&>(rule_) = finish_stage(declaration_.verdict);
    if (is_restricted_to_ports_) {
      warnings.push_back(
          make_message(raw_port_match_->source,
                       "matches only TCP, UDP and SCTP: state this with 'meta l4proto'"));
    }
    return std::move(rule_);
  }

 private:
  static bool has_groups(const Match& match) {
    return match.selectors.size() > 1 || match.comparison == Operator::kVerdictMap;
  }

  /// nft omits this test after a match that names the protocol, even among others.
  void require_protocol(const Token& source, Field field, std::uint8_t value,
                        Condition& condition) const {
    const IntervalSet earlier_values = condition.fields[field];
    add_dependency(source, condition.fields[field], {value, value});
    if (named_fields_.test(field) && condition.fields[field] != earlier_values) {
      evaluator_.get_errors().add_load_error(make_message(
          source,
          "nftables applies this to every protocol of the earlier set: write a rule for each"));
    }
  }

  /// In nft, `icmp type` implies IPv4 only if nothing before it names a protocol.
  void add_dependencies(const Match& match, Condition& condition) {
    for (const Selector* selector : match.selectors) {
      if (selector->family != 0 && !(is_icmp_selector(*selector) && has_protocol_context_)) {
        require_protocol(match.source, kFamily, selector->family, condition);
      }
      if (selector->protocol != 0) {
        require_protocol(match.source, kProtocol, selector->protocol, condition);
      }
      if (selector->field == kZone) {
        using enum TrackingState;
        condition.fields[kState].intersect_with(make_state_set({kNew, kEstablished, kRelated}));
      }
      // A negated concatenation does not restrict the field, but needs the header too.
      if (selector->field == kSourcePort || selector->field == kDestinationPort) {
        condition.fields[selector->field].intersect_with({0, kAbsentPort - 1});
      }
      has_protocol_context_ = has_protocol_context_ || sets_protocol_context(*selector, match);
      if (names_protocol(*selector, match)) {
        named_fields_.set(selector->field);
      }
      if (selector->header == "th" && raw_port_match_ == nullptr) {
        raw_port_match_ = &match;
      }
    }
  }

  /// nft puts this match at the start of the rule, unless another match implies it.
  void add_reject_dependency() {
    const Token& protocol = declaration_.reject_protocol;
    if (protocol.text.empty() || protocol.text == "icmpx") {
      return;
    }
    const Field field = protocol.text == "tcp" ? kProtocol : kFamily;
    const std::uint8_t family = protocol.text == "icmp" ? kIpv4Family : kIpv6Family;
    const std::uint8_t value = field == kProtocol ? std::uint8_t{IPPROTO_TCP} : family;
    if (condition_.fields[field] == IntervalSet(value, value)) {
      return;
    }
    require_protocol(protocol, field, value, condition_);
    for (RuleStage& stage : rule_.earlier_stages) {
      for (Branch& branch : stage.branches) {
        branch.condition.fields[field].intersect_with({value, value});
      }
    }
  }

  RuleStage finish_stage(const Expression* verdict) {
    const bool is_copied = has_groups_ || !rule_.earlier_stages.empty();
    for (Branch branch : group_branches_) {
      branch.condition.intersect_with(condition_);
      branch.verdict = branch.verdict != nullptr ? branch.verdict : verdict;
      evaluator_.count_values(declaration_.source, is_copied ? branch.condition.count_values() : 0);
      if (raw_port_match_ != nullptr) {
        restrict_to_port_protocols(branch.condition.fields[kProtocol]);
      }
      stage_.branches.push_back(std::move(branch));
    }
    return std::exchange(stage_, {});
  }

  void restrict_field(const Selector& selector, IntervalSet values, Condition& condition) {
    if (is_icmp_selector(selector)) {
      values = encode_icmp_values(selector, values);
      evaluator_.count_values(declaration_.source, values.get_intervals().size());
    }
    condition.fields[selector.field].intersect_with(values);
  }

  void add_match(const Match& match, Condition& condition) {
    check_flag_operator(match);
    const Selector& selector = *match.selectors[0];
    if (match.comparison >= Operator::kLess && match.comparison <= Operator::kGreaterOrEqual) {
      restrict_field(selector, evaluate_ordering(match), condition);
      return;
    }
    auto [values, large_sets] = evaluator_.evaluate_values(match);
    const bool is_negated =
        match.comparison == Operator::kNotEqual || match.comparison == Operator::kNoFlagSet;
    if (is_negated) {
      values = values.compute_complement(
          selector.type == &kDeviceGroupType ? kNoDeviceGroup : selector.type->get_max_value());
    }
    if (is_negated || large_sets.empty()) {
      restrict_field(selector, std::move(values), condition);
    } else if (!values.is_empty()) {
      large_sets.push_back(std::make_shared<const SetIndex>(
          update_stored_set({large_sets[0]->get_set().type}, values, true)));
    }
    if (!large_sets.empty()) {
      condition.set_tests.push_back({selector.field, is_negated, std::move(large_sets)});
    }
  }

  void add_groups(const Match& match) {
    if (match.comparison > Operator::kNotEqual && match.comparison != Operator::kVerdictMap) {
      throw_error(match.source, "a concatenation supports only '==' and '!='");
    }
    decltype(group_branches_) branches;
    for (const ElementGroup& group : evaluator_.evaluate_groups(match)) {
      Condition condition;
      for (std::size_t index = 0; index < group.keys.size(); ++index) {
        restrict_field(*match.selectors[index], group.keys[index], condition);
      }
      if (match.comparison == Operator::kNotEqual) {
        evaluator_.count_values(match.source, condition.count_values());
        stage_.exclusions.push_back(std::move(condition));
        continue;
      }
      for (const Branch& parent : group_branches_) {
        Branch& branch = branches.emplace_back(parent);
        branch.condition.intersect_with(condition);
        branch.verdict = group.verdict != nullptr ? group.verdict : parent.verdict;
        // finish_stage() counts those of the last concatenation or map.
        evaluator_.count_values(match.source, parent.condition.count_values());
        check_limit(match.source, "expanded_rule_count", branches.size(), kMaxRuleCount);
      }
    }
    if (match.comparison != Operator::kNotEqual) {
      group_branches_ = std::move(branches);
      has_groups_ = true;
    }
  }

  /// A descriptor has no raw header bytes for `th` to read in other protocols.
  void restrict_to_port_protocols(IntervalSet& protocols) {
    const IntervalSet written_protocols = protocols;
    add_dependency(raw_port_match_->source, protocols,
                   IntervalSet({{IPPROTO_TCP, IPPROTO_TCP},
                                {IPPROTO_UDP, IPPROTO_UDP},
                                {IPPROTO_SCTP, IPPROTO_SCTP}}));
    is_restricted_to_ports_ = is_restricted_to_ports_ || protocols != written_protocols;
  }

  const RuleDeclaration& declaration_;
  ExpressionEvaluator& evaluator_;
  bool has_protocol_context_;
  std::bitset<kFieldCount> named_fields_;  ///< See names_protocol().
  /// The first match of `th sport` or `th dport`.
  const Match* raw_port_match_ = nullptr;
  bool is_restricted_to_ports_ = false;
  /// Of the matches so far: those of one field, and the combinations of the others.
  Condition condition_;
  boost::container::small_vector<Branch, 1> group_branches_{Branch{}};
  bool has_groups_ = false;
  RuleStage stage_;
  ExpandedRule rule_;
};

}  // namespace

ExpandedRule expand_rule(const RuleDeclaration& declaration, const IntervalSet& families,
                         std::span<const CompiledStatement> statements,
                         ExpressionEvaluator& evaluator, std::vector<PolicyMessage>& warnings) {
  return RuleExpander(declaration, families, evaluator).expand_rule(statements, warnings);
}

}  // namespace flowring::policy

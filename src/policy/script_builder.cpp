#include "policy/script_builder.h"

#include <algorithm>
#include <utility>

#include "policy/policy_limits.h"

namespace flowring::policy {
namespace {

using Kind = Expression::Kind;

constexpr std::pair<std::string_view, Operator> kOperators[] = {
    {"==", Operator::kEqual},
    {"eq", Operator::kEqual},
    {"!=", Operator::kNotEqual},
    {"ne", Operator::kNotEqual},
    {"<", Operator::kLess},
    {"lt", Operator::kLess},
    {"<=", Operator::kLessOrEqual},
    {"le", Operator::kLessOrEqual},
    {">", Operator::kGreater},
    {"gt", Operator::kGreater},
    {">=", Operator::kGreaterOrEqual},
    {"ge", Operator::kGreaterOrEqual},
    {"!", Operator::kNoFlagSet},
};

bool is_any_of(std::string_view text, std::initializer_list<std::string_view> candidates) {
  return std::find(candidates.begin(), candidates.end(), text) != candidates.end();
}

template <typename Map>
auto* get_declaration(Map& declarations, const typename Map::key_type& key, const Token& name) {
  const auto entry = declarations.find(key);
  if (entry == declarations.end()) {
    throw_error(name, "not declared earlier in the policy");
  }
  return &entry->second;
}

}  // namespace

const Expression* ScriptBuilder::pop_expression() {
  const Expression* expression = stack_.back().expression;
  stack_.pop_back();
  return expression;
}

void ScriptBuilder::reduce_expression(Kind kind, const Token& source, std::size_t operand_count) {
  std::vector<const Expression*> operands(operand_count);
  std::generate(operands.rbegin(), operands.rend(), [this] { return pop_expression(); });
  std::size_t depth = 0;
  std::size_t value_count = operands.empty() ? 1 : 0;
  for (const Expression* operand : operands) {
    depth = std::max<std::size_t>(depth, operand->depth + 1);
    value_count += operand->value_count;
  }
  check_limit(source, "nesting_depth", depth, kMaxNestingDepth);
  check_limit(source, "value_count", value_count, kMaxValueCount);
  script_.expressions.push_back({kind, static_cast<std::uint8_t>(depth),
                                 static_cast<std::uint32_t>(value_count), source,
                                 std::move(operands)});
  stack_.push_back({&script_.expressions.back(), source});
}

void ScriptBuilder::reduce_binary_expression(Kind kind, const Token& suffix) {
  const Token left = stack_[stack_.size() - 2].source;
  reduce_expression(kind, {{left.text.data(), suffix.text.data() + suffix.text.size()}, left.line},
                    2);
}

void ScriptBuilder::push_literal(const Token& token) {
  check_limit(token, "value_count", ++literal_count_, kMaxValueCount);
  reduce_expression(Kind::kLiteral, token, 0);
}

void ScriptBuilder::push_variable(const Token& token) {
  for (auto scope = scopes_.rbegin(); scope != scopes_.rend(); ++scope) {
    if (const auto variable = scope->find(token.text.substr(1)); variable != scope->end()) {
      stack_.push_back({variable->second, token});
      return;
    }
  }
  throw_error(token, "undefined variable");
}

void ScriptBuilder::push_set_reference(const Token& token) {
  reduce_expression(Kind::kSetReference, token, 0);
}

void ScriptBuilder::reduce_prefix(const Token& suffix) {
  reduce_binary_expression(Kind::kPrefix, suffix);
}

void ScriptBuilder::reduce_range(const Token& suffix) {
  reduce_binary_expression(Kind::kRange, suffix);
}

void ScriptBuilder::reduce_flag_list(const Token& suffix) {
  reduce_binary_expression(Kind::kFlagList, suffix);
}

void ScriptBuilder::begin_anonymous_set(const Token& token) {
  anonymous_set_starts_.push_back(stack_.size());
  check_limit(token, "nesting_depth", anonymous_set_starts_.size(), kMaxNestingDepth);
}

void ScriptBuilder::reduce_anonymous_set(const Token& token) {
  reduce_expression(Kind::kSet, token, stack_.size() - anonymous_set_starts_.back());
  anonymous_set_starts_.pop_back();
}

void ScriptBuilder::define_variable(const Token& /*token*/) {
  if (!scopes_.back().emplace(name_.text, pop_expression()).second) {
    throw_error(name_, "variable is already defined");
  }
}

void ScriptBuilder::set_family(const Token& token) {
  family_ = token.text.empty() ? "ip" : token.text;
  if (!is_any_of(family_, {"inet", "ip", "ip6"})) {
    throw_error(token, "unsupported table family: expected inet, ip or ip6");
  }
}

void ScriptBuilder::declare_table(const Token& name) {
  table_ = &script_.tables[{family_, name.text}];
}

void ScriptBuilder::select_table(const Token& name) {
  table_ = get_declaration(script_.tables, {family_, name.text}, name);
}

void ScriptBuilder::flush_table(const Token& name) {
  select_table(name);
  for (auto& [chain_name, chain] : table_->chains) {
    chain.rules.clear();
  }
}

void ScriptBuilder::delete_table(const Token& name) { script_.tables.erase({family_, name.text}); }

void ScriptBuilder::declare_set(const Token& name) {
  set_ = &table_->sets[name.text];
  set_->name = name;
}

void ScriptBuilder::select_set(const Token& name) {
  set_ = get_declaration(table_->sets, name.text, name);
}

void ScriptBuilder::assign_set_type(const Token& token, const DataType& type) {
  if (set_->type != nullptr && set_->type != &type) {
    throw_error(token, "the set already has another type");
  }
  set_->type = &type;
}

void ScriptBuilder::set_type_by_name(const Token& name) {
  assign_set_type(name, parse_data_type(name));
}

void ScriptBuilder::set_type_by_selector(const Token& token) {
  assign_set_type(token, *match_.selector->type);
}

void ScriptBuilder::add_elements(const Token& /*token*/) {
  set_->element_lists.push_back(pop_expression());
}

void ScriptBuilder::declare_chain(const Token& name) {
  chain_ = &table_->chains[name.text];
  chain_->name = name;
  check_limit(name, "chain_count", table_->chains.size(), kMaxChainCount);
}

void ScriptBuilder::select_chain(const Token& name) {
  chain_ = get_declaration(table_->chains, name.text, name);
}

void ScriptBuilder::set_chain_hook(const Token& token) {
  if (!is_any_of(token.text, {"prerouting", "input", "forward", "output", "postrouting"})) {
    throw_error(token, "unsupported hook");
  }
  if (!chain_->hook.text.empty() && chain_->hook.text != token.text) {
    throw_error(token, "the chain already has another hook");
  }
  if (name_.text != "filter" &&
      (token.text == "forward" || !is_any_of(name_.text, {"nat", "route"}))) {
    throw_error(name_, "unsupported chain type: expected filter");
  }
  chain_->hook = token;
}

// A priority only orders chains, and each address family has one.
void ScriptBuilder::check_chain_priority(const Token& /*token*/) {
  const Token& value = pop_expression()->source;
  if (value.text.find_first_not_of("-0123456789") != std::string_view::npos &&
      !is_any_of(value.text, {"raw", "mangle", "dstnat", "filter", "security", "srcnat"})) {
    throw_error(value, "expected a priority name or number");
  }
}

void ScriptBuilder::set_chain_policy(const Token& /*token*/) {
  const Token& value = pop_expression()->source;
  if (!is_any_of(value.text, {"accept", "drop"})) {
    throw_error(value, "expected accept or drop");
  }
  chain_->is_accepted_by_default = value.text == "accept";
}

void ScriptBuilder::begin_match(const Token& selector_name) {
  match_ = {};
  match_.selector = &parse_selector(name_, selector_name.text);
}

void ScriptBuilder::begin_meta_match(const Token& key) {
  name_ = {"meta", key.line};
  begin_match(key);
}

void ScriptBuilder::set_operator(const Token& token) {
  for (const auto& [text, comparison] : kOperators) {
    if (text == token.text) {
      match_.comparison = comparison;
    }
  }
}

void ScriptBuilder::add_match(const Token& token) {
  match_.source = token;
  match_.expression = pop_expression();
  rule_.matches.push_back(match_);
  check_limit(token, "match_count", rule_.matches.size(), kMaxMatchCount);
}

void ScriptBuilder::add_rule(const Token& token) {
  check_limit(token, "rule_count", ++rule_count_, kMaxRuleCount);
  rule_.source = token;
  chain_->rules.push_back(std::exchange(rule_, {}));
}

}  // namespace flowring::policy

#include "policy/script_builder.h"

#include "policy/value_parser.h"

#include <algorithm>
#include <cctype>
#include <utility>

#include "policy/policy_limits.h"
#include "policy/skipped_statement.h"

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
    {"vmap", Operator::kVerdictMap},
};

constexpr std::pair<std::string_view, int> kPriorities[] = {
    {"raw", -300}, {"mangle", -150}, {"dstnat", -100},
    {"filter", 0}, {"security", 50}, {"srcnat", 100},
};

constexpr std::string_view kUndefinedVariableReason = "undefined variable";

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

/// Returns whether `rule` decides every packet that reaches its statement `token`.
bool decides_all_packets(const RuleDeclaration& rule, const Token& token) {
  const auto precedes_token = [&](const Token& other) {
    return other.text.data() < token.text.data();
  };
  return rule.verdict != nullptr && is_any_of(rule.verdict->source.text, {"accept", "drop"}) &&
         std::ranges::all_of(rule.matches, precedes_token, &Match::source) &&
         std::ranges::all_of(rule.statements, [&](const StatementDeclaration& statement) {
           return statement.is_log() || precedes_token(statement.keyword);
         });
}

/// Parses an optional sign, white space and a number.
std::int64_t parse_priority(std::string_view text) {
  const std::size_t start = std::min(text.size(), text.find_first_of("0123456789"));
  const auto magnitude = static_cast<std::uint32_t>(parse_number(text.substr(start)).value_or(0));
  return text.starts_with('-') ? -std::int64_t{magnitude} : magnitude;
}

void clear_rules(ChainDeclaration& chain) {
  chain.rules.clear();
  chain.rule_errors.clear();
}

}  // namespace

void ScriptBuilder::discard_statement() {
  stack_.clear();
  anonymous_set_starts_.clear();
  types_.clear();
  rule_ = {};
  match_ = {};
  is_insertion_ = false;
}

void ScriptBuilder::add_error(const PolicyMessage& error, const Token& /*statement*/) {
  errors_.add_error(error);
}

void ScriptBuilder::add_rule_error(const PolicyMessage& error, const Token& statement) {
  check_limit(statement, "rule_count", ++rule_count_, kMaxRuleCount);
  if (!report_structure_error(statement)) {
    chain_->rule_errors.push_back(error);
  }
  table_->dynamic_set_names.merge(std::exchange(dynamic_set_names_, {}));
}

void ScriptBuilder::add_set_error(const PolicyMessage& error, const Token& statement) {
  check_limit(statement, "error_count", ++set_error_count_, kMaxErrorCount);
  report_structure_error(statement);
  set_->errors.push_back(error);
}

void ScriptBuilder::add_element_error(const PolicyMessage& error, const Token& elements) {
  check_limit(elements, "error_count", ++set_error_count_, kMaxErrorCount);
  if (error.text.ends_with(kUndefinedVariableReason)) {
    errors_.add_error(error);
  } else if (!report_structure_error(elements)) {
    set_->errors.push_back(error);
  }
  reduce_expression(Kind::kSet, elements, 0);
}

void ScriptBuilder::skip_object(const Token& remainder) {
  report_structure_error(remainder, /*is_object=*/true);
}

bool ScriptBuilder::report_structure_error(const Token& statement, bool is_object) {
  const std::optional<PolicyMessage> error = find_structure_error(statement, is_object);
  return error && errors_.add_load_error(*error);
}

void ScriptBuilder::report_stray_brace(const Token& token) {
  errors_.add_error(make_message(token, "closes no block"));
}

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
  literal_count_ += value_count;
  for (const Expression* operand : operands) {
    depth = std::max<std::size_t>(depth, operand->depth + 1);
    value_count += operand->value_count;
  }
  check_limit(source, "nesting_depth", depth, kMaxNestingDepth);
  check_limit(source, "value_count", std::max(value_count, literal_count_), kMaxLiteralCount);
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
  reduce_expression(Kind::kLiteral, token, 0);
}

void ScriptBuilder::push_prefix(const Token& token) { reduce_expression(Kind::kPrefix, token, 0); }

const Expression* ScriptBuilder::find_variable(std::string_view name) const {
  for (auto scope = scopes_.rbegin(); scope != scopes_.rend(); ++scope) {
    if (const auto variable = scope->find(name); variable != scope->end()) {
      return variable->second;
    }
  }
  return nullptr;
}

Token ScriptBuilder::resolve_argument(const Token& token) const {
  if (token.text.starts_with('"')) {
    return {token.text.substr(1, token.text.size() - 2), token.line};
  }
  const Expression* const value =
      token.text.starts_with('$') ? find_variable(token.text.substr(1)) : nullptr;
  return value != nullptr ? Token{value->source.text, token.line} : token;
}

void ScriptBuilder::push_variable(const Token& token) {
  const Expression* const value = find_variable(token.text.substr(1));
  if (value == nullptr) {
    throw_error(token, kUndefinedVariableReason);
  }
  stack_.push_back({value, token});
}

void ScriptBuilder::push_set_reference(const Token& token) {
  reduce_expression(Kind::kSetReference, token, 0);
}

void ScriptBuilder::push_stored_set(const Token& token) {
  reduce_expression(Kind::kStoredSet, token, 0);
}

void ScriptBuilder::push_verdict(const Token& token) {
  reduce_expression(Kind::kVerdict, token, 0);
}

void ScriptBuilder::reduce_chain_verdict(const Token& token) {
  reduce_expression(Kind::kVerdict, token, 1);
}

void ScriptBuilder::reduce_concatenation(const Token& suffix) {
  reduce_binary_expression(Kind::kConcatenation, suffix);
}

void ScriptBuilder::reduce_mapping(const Token& suffix) {
  reduce_binary_expression(Kind::kMapping, suffix);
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

void ScriptBuilder::reduce_timed_element(const Token& suffix) {
  reduce_binary_expression(Kind::kTimedElement, suffix);
  has_timed_element_ = true;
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

void ScriptBuilder::close_scope(const Token& brace) {
  scopes_.pop_back();
  if (brace.text.empty() && !std::exchange(is_truncated_, true)) {
    errors_.add_error(make_message({"end of file", brace.line}, "expected '}'"));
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
    clear_rules(chain);
  }
}

void ScriptBuilder::delete_table(const Token& name) { script_.tables.erase({family_, name.text}); }

void ScriptBuilder::declare_set(const Token& name) {
  set_ = &table_->sets[name.text];
  set_->name = name;
  has_declared_elements_ = false;
}

void ScriptBuilder::select_set(const Token& name) {
  set_ = get_declaration(table_->sets, name.text, name);
}

void ScriptBuilder::flush_set(const Token& name) {
  select_set(name);
  set_->element_lists.clear();
  set_->element_limits.clear();
}

void ScriptBuilder::assign_set_types(const Token& token) {
  for (const Selector* selector : match_.selectors) {
    types_.push_back(selector->type);
  }
  match_ = {};
  if (!set_->types.empty() && set_->types != types_) {
    throw_error(token, "the set already has another type");
  }
  set_->types = std::exchange(types_, {});
}

void ScriptBuilder::add_set_flag(const Token& flag) {
  set_->is_evaluated_on_use =
      set_->is_evaluated_on_use || is_any_of(flag.text, {"dynamic", "timeout"});
  set_->has_timeouts = set_->has_timeouts || flag.text == "timeout";
}

void ScriptBuilder::set_default_timeout(const Token& /*token*/) {
  const std::chrono::seconds timeout = parse_duration(pop_expression()->source);
  set_->default_timeout = timeout.count() != 0 ? std::optional(timeout) : std::nullopt;
  set_->has_timeouts = set_->is_evaluated_on_use = true;
}

void ScriptBuilder::add_elements(const Token& statement) {
  set_->element_lists.push_back(pop_expression());
  set_->element_statements.push_back(statement);
  set_->is_evaluated_on_use = std::exchange(has_timed_element_, false) || set_->is_evaluated_on_use;
}

void ScriptBuilder::add_element_limit(const Token& limit) {
  set_->element_limits.try_emplace(limit.text, limit);
}

void ScriptBuilder::declare_elements(const Token& statement) {
  if (std::exchange(has_declared_elements_, true)) {
    errors_.add_load_error(
        make_message({"elements", statement.line},
                     "nftables keeps only the last list of a block: merge the lists"));
  }
  add_elements(statement);
}

void ScriptBuilder::declare_chain(const Token& name) {
  chain_ = &table_->chains[name.text];
  chain_->name = name;
  check_limit(name, "chain_count", table_->chains.size(), kMaxChainCount);
}

void ScriptBuilder::select_chain(const Token& name) {
  chain_ = get_declaration(table_->chains, name.text, name);
}

void ScriptBuilder::flush_chain(const Token& name) {
  select_chain(name);
  clear_rules(*chain_);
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
  chain_->type = name_;
}

void ScriptBuilder::set_chain_priority(const Token& /*token*/) {
  const Token& value = pop_expression()->source;
  for (const auto& [name, priority] : kPriorities) {
    if (name == value.text) {
      chain_->priority = priority;
      return;
    }
  }
  if (value.text.find_first_not_of("-0123456789") != std::string_view::npos) {
    throw_error(value, "expected a priority name or number");
  }
  chain_->priority = parse_priority(value.text);
}

void ScriptBuilder::adjust_chain_priority(const Token& offset) {
  chain_->priority += parse_priority(offset.text);
}

void ScriptBuilder::set_chain_policy(const Token& /*token*/) {
  const Token& value = pop_expression()->source;
  if (!is_any_of(value.text, {"accept", "drop"})) {
    throw_error(value, "expected accept or drop");
  }
  chain_->is_accepted_by_default = value.text == "accept";
}

void ScriptBuilder::add_selector(const Token& selector_name) {
  match_.selectors.push_back(&parse_selector(name_, selector_name.text));
  check_limit(name_, "field_count", match_.selectors.size(), kMaxNestingDepth);
}

void ScriptBuilder::add_meta_selector(const Token& key) {
  name_ = {"meta", key.line};
  add_selector(key);
}

void ScriptBuilder::set_operator(const Token& token) {
  for (const auto& [text, comparison] : kOperators) {
    if (text == token.text) {
      match_.comparison = comparison;
    }
  }
}

bool ScriptBuilder::has_verdict_map() const {
  return !rule_.matches.empty() && rule_.matches.back().comparison == Operator::kVerdictMap;
}

void ScriptBuilder::check_no_verdict_map(const Token& token) const {
  if (has_verdict_map()) {
    throw_error(token, "unsupported after a verdict map: write a second rule");
  }
}

void ScriptBuilder::add_match(const Token& token) {
  check_no_verdict_map(token);
  match_.source = token;
  match_.expression = pop_expression();
  rule_.matches.push_back(std::exchange(match_, {}));
  check_limit(token, "match_count", rule_.matches.size(), kMaxMatchCount);
}

void ScriptBuilder::add_port_pair_match(const Token& token) {
  const Expression& value = *pop_expression();
  const std::optional<FieldValue> ports =
      value.kind == Kind::kLiteral ? parse_number(value.source.text) : std::nullopt;
  if (!ports || *ports > UINT32_MAX) {
    throw_error(value.source, "expected two ports as one number of 32 bits");
  }
  for (const auto& [name, shift] : {std::pair("sport", 16U), {"dport", 0U}}) {
    match_.selectors.push_back(&parse_selector({"th", token.line}, name));
    const auto port = static_cast<std::uint16_t>(*ports >> shift);
    push_literal({script_.derived_literals.emplace_back(std::to_string(port)), token.line});
    add_match(token);
  }
}

void ScriptBuilder::add_statement(const Token& keyword) {
  rule_.statements.push_back({keyword, rule_.matches.size()});
}

// nft also replaces variables between quotes.
void ScriptBuilder::set_log_prefix(const Token& token) {
  std::string& prefix = get_statement().log_prefix;
  prefix.clear();
  for (std::string_view text = resolve_argument(token).text;
       !text.empty() && prefix.size() <= kMaxLogPrefixLength;) {
    const auto is_name_character = [](unsigned char character) {
      return std::isalnum(character) != 0 || character == '_';
    };
    const std::string_view part(text.begin(),
                                std::find_if_not(text.begin() + 1, text.end(), is_name_character));
    prefix += part.starts_with('$') ? resolve_argument({part}).text : part;
    text.remove_prefix(part.size());
  }
  if (prefix.size() > kMaxLogPrefixLength) {
    errors_.add_load_error(make_message(token, "expected a log prefix of at most 127 bytes"));
    prefix.resize(kMaxLogPrefixLength);
  }
}

void ScriptBuilder::set_limit_unit(const Token& token) {
  if (!token.text.empty() && token.text != "packets") {
    get_statement().byte_unit = token;
  }
}

void ScriptBuilder::save_updated_set(const Token& token) {
  updated_set_name_ = {token.text.substr(token.text.rfind('@') + 1), token.line};
}

void ScriptBuilder::add_limit_key(const Token& token) {
  if (match_.selectors[0]->field > kDestinationAddress) {
    throw_error(token, "unsupported key of a limit: expected a source or destination address");
  }
  stack_.push_back({nullptr, token});
  add_match(token);
}

void ScriptBuilder::assign_limit_key(const Token& limit) {
  StatementDeclaration& statement = get_statement();
  statement.limit_text = limit.text;
  statement.set_name = updated_set_name_;
  statement.key = rule_.matches.back().selectors[0];
  statement.key_mask = stack_.empty() ? nullptr : pop_expression();
  table_->dynamic_set_names.insert(updated_set_name_.text);
}

void ScriptBuilder::add_offload_warning(const Token& token) {
  rule_.flow_offload = token;
  rule_.warnings.push_back(make_message(token, "has no effect: no packet bypasses the policy"));
}

void ScriptBuilder::push_reject(const Token& token) {
  rule_.is_reject = true;
  push_verdict({"drop", token.line});
}

void ScriptBuilder::set_verdict(const Token& token) {
  check_no_verdict_map(token);
  rule_.verdict = pop_expression();
}

void ScriptBuilder::add_rule(const Token& /*token*/) {
  if ((rule_.verdict != nullptr || has_verdict_map()) && !rule_.flow_offload.text.empty()) {
    errors_.add_load_error(
        make_message(rule_.flow_offload, "unsupported in a rule with a verdict"));
  }
  if (has_verdict_map()) {
    // A stored policy may have a log there, which runs only for the verdict `continue`.
    std::erase_if(rule_.statements, [&](const StatementDeclaration& statement) {
      if (statement.match_count != rule_.matches.size()) {
        return false;
      }
      if (!statement.is_log()) {
        check_no_verdict_map(statement.keyword);
      }
      rule_.warnings.push_back(
          make_message(statement.keyword, "has no effect after a verdict map"));
      return true;
    });
  }
  for (const Token& name : rule_.counter_names) {
    if (!decides_all_packets(rule_, name)) {
      rule_.warnings.push_back(
          make_message(name, "counts only the packets that this rule itself accepts or drops"));
    }
  }
  check_limit(rule_.source, "rule_count", ++rule_count_, kMaxRuleCount);
  auto& rules = chain_->rules;
  rules.insert(std::exchange(is_insertion_, false) ? rules.begin() : rules.end(),
               std::exchange(rule_, {}));
}

}  // namespace flowring::policy

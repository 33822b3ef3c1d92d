#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "policy/script.h"

namespace flowring::policy {

/// The semantic actions of the grammar. Each receives the text that its production matched, and
/// may throw PolicyError.
class ScriptBuilder {
 public:
  ScriptBuilder(Script& script, ErrorList& errors) : script_(script), errors_(errors) {}

  // Error recovery.
  void discard_statement();
  void add_error(const PolicyMessage& error, const Token& statement);
  void add_rule_error(const PolicyMessage& error, const Token& statement);
  void add_set_error(const PolicyMessage& error, const Token& statement);
  void add_element_error(const PolicyMessage& error, const Token& elements);
  void skip_object(const Token& remainder);
  void report_stray_brace(const Token& token);

  // Expressions, built on a stack.
  void push_literal(const Token& token);
  void push_prefix(const Token& token);
  void push_variable(const Token& token);
  void push_set_reference(const Token& token);
  void push_stored_set(const Token& token);
  void push_verdict(const Token& token);
  void reduce_chain_verdict(const Token& token);
  void reduce_concatenation(const Token& suffix);
  void reduce_mapping(const Token& suffix);
  void reduce_prefix(const Token& suffix);
  void reduce_range(const Token& suffix);
  void reduce_flag_list(const Token& suffix);
  void reduce_timed_element(const Token& suffix);
  void add_element_limit(const Token& limit);
  void begin_anonymous_set(const Token& token);
  void reduce_anonymous_set(const Token& token);

  // Variables, scoped by block.
  void save_name(const Token& token) { name_ = token; }
  void define_variable(const Token& token);
  void open_scope(const Token& /*token*/) { scopes_.emplace_back(); }
  void close_scope(const Token& brace);

  // Tables. `declare` creates an absent object; `select` requires that it exists.
  void flush_ruleset(const Token& /*token*/) { script_.tables.clear(); }
  void set_family(const Token& token);
  void declare_table(const Token& name);
  void select_table(const Token& name);
  void flush_table(const Token& name);
  void delete_table(const Token& name);
  void declare_counter(const Token& name) { table_->counter_names.insert(name.text); }

  // Named sets.
  void declare_set(const Token& name);
  void select_set(const Token& name);
  void mark_dynamic_set(const Token& name) { dynamic_set_names_.insert(name.text); }
  void flush_set(const Token& name);
  void add_type(const Token& name) { types_.push_back(&parse_data_type(name)); }
  void assign_set_types(const Token& token);
  void set_verdict_type(const Token& /*token*/) { set_->is_verdict_map = true; }
  void add_set_flag(const Token& flag);
  void set_default_timeout(const Token& token);
  void declare_elements(const Token& statement);
  void add_elements(const Token& statement);

  // Chains and rules.
  void declare_chain(const Token& name);
  void select_chain(const Token& name);
  void flush_chain(const Token& name);
  void set_chain_hook(const Token& token);
  void set_chain_priority(const Token& token);
  void adjust_chain_priority(const Token& offset);
  void set_chain_policy(const Token& token);
  void begin_insertion(const Token& /*token*/) { is_insertion_ = true; }
  void add_selector(const Token& selector_name);
  void add_meta_selector(const Token& key);
  void set_operator(const Token& token);
  void add_match(const Token& token);
  void add_port_pair_match(const Token& token);
  void add_counter_reference(const Token& name) { rule_.counter_names.push_back(name); }
  void add_offload_warning(const Token& token);
  void push_reject(const Token& token);
  void set_reject_protocol(const Token& token) { rule_.reject_protocol = token; }
  void set_reject_code(const Token& token) { rule_.reject_code = resolve_argument(token); }
  void set_verdict(const Token& token);
  void set_rule_source(const Token& token) { rule_.source = token; }
  void add_rule(const Token& token);

  // Logs and limits. The setters apply to the rule's last statement.
  void add_statement(const Token& keyword);
  void set_log_prefix(const Token& token);
  void set_log_group(const Token& token) { get_statement().log_group = resolve_argument(token); }
  void invert_limit(const Token& /*token*/) { get_statement().is_over = true; }
  void set_limit_count(const Token& token) { get_statement().count = token; }
  void set_limit_unit(const Token& token);
  void set_limit_period(const Token& token) { get_statement().period = token; }
  void set_limit_burst(const Token& token) { get_statement().burst = token; }
  void save_updated_set(const Token& token);
  void add_limit_key(const Token& token);
  void assign_limit_key(const Token& token);

 private:
  StatementDeclaration& get_statement() { return rule_.statements.back(); }
  /// Returns null if `name` is undefined.
  const Expression* find_variable(std::string_view name) const;
  /// Returns the text between quotes, the value of a defined variable, or `token`.
  Token resolve_argument(const Token& token) const;
  /// Records the result of find_structure_error(), and returns true if there is one.
  bool report_structure_error(const Token& statement, bool is_object = false);
  const Expression* pop_expression();
  void reduce_expression(Expression::Kind kind, const Token& source, std::size_t operand_count);
  void reduce_binary_expression(Expression::Kind kind, const Token& suffix);
  bool has_verdict_map() const;
  void check_no_verdict_map(const Token& token) const;

  struct StackEntry {
    const Expression* expression;
    /// For a variable, its use and not its definition.
    Token source;
  };

  Script& script_;
  ErrorList& errors_;
  std::vector<StackEntry> stack_;
  std::vector<std::size_t> anonymous_set_starts_;
  std::vector<std::map<std::string_view, const Expression*>> scopes_{1};
  std::size_t literal_count_ = 0;
  std::size_t rule_count_ = 0;
  std::size_t set_error_count_ = 0;

  Token name_;
  Token updated_set_name_;
  std::string_view family_;
  TableDeclaration* table_ = nullptr;
  SetDeclaration* set_ = nullptr;
  ChainDeclaration* chain_ = nullptr;
  RuleDeclaration rule_;
  Match match_;
  std::vector<const DataType*> types_;
  std::set<std::string_view> dynamic_set_names_;
  bool has_declared_elements_ = false;  ///< In the current block of `set_`.
  bool has_timed_element_ = false;
  bool is_insertion_ = false;
  bool is_truncated_ = false;
};

}  // namespace flowring::policy

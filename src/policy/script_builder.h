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
  explicit ScriptBuilder(Script& script) : script_(script) {}

  // Expressions, built on a stack.
  void push_literal(const Token& token);
  void push_variable(const Token& token);
  void push_set_reference(const Token& token);
  void reduce_prefix(const Token& suffix);
  void reduce_range(const Token& suffix);
  void reduce_flag_list(const Token& suffix);
  void begin_anonymous_set(const Token& token);
  void reduce_anonymous_set(const Token& token);

  // Variables, scoped by block.
  void save_name(const Token& token) { name_ = token; }
  void define_variable(const Token& token);
  void open_scope(const Token& /*token*/) { scopes_.emplace_back(); }
  void close_scope(const Token& /*token*/) { scopes_.pop_back(); }

  // Tables. `declare` creates an absent object; `select` requires that it exists.
  void flush_ruleset(const Token& /*token*/) { script_.tables.clear(); }
  void set_family(const Token& token);
  void declare_table(const Token& name);
  void select_table(const Token& name);
  void flush_table(const Token& name);
  void delete_table(const Token& name);

  // Named sets.
  void declare_set(const Token& name);
  void select_set(const Token& name);
  void set_type_by_name(const Token& name);
  void set_type_by_selector(const Token& token);
  void add_elements(const Token& token);

  // Chains and rules.
  void declare_chain(const Token& name);
  void select_chain(const Token& name);
  void set_chain_hook(const Token& token);
  void check_chain_priority(const Token& token);
  void set_chain_policy(const Token& token);
  void begin_match(const Token& selector_name);
  void begin_meta_match(const Token& key);
  void set_operator(const Token& token);
  void add_match(const Token& token);
  void set_verdict(const Token& token) { rule_.is_accepted = token.text == "accept"; }
  void add_rule(const Token& token);

 private:
  const Expression* pop_expression();
  void reduce_expression(Expression::Kind kind, const Token& source, std::size_t operand_count);
  void reduce_binary_expression(Expression::Kind kind, const Token& suffix);
  void assign_set_type(const Token& token, const DataType& type);

  struct StackEntry {
    const Expression* expression;
    /// For a variable, its use and not its definition.
    Token source;
  };

  Script& script_;
  std::vector<StackEntry> stack_;
  std::vector<std::size_t> anonymous_set_starts_;
  std::vector<std::map<std::string_view, const Expression*>> scopes_{1};
  std::size_t literal_count_ = 0;
  std::size_t rule_count_ = 0;

  Token name_;
  std::string_view family_;
  TableDeclaration* table_ = nullptr;
  SetDeclaration* set_ = nullptr;
  ChainDeclaration* chain_ = nullptr;
  RuleDeclaration rule_;
  Match match_;
};

}  // namespace flowring::policy

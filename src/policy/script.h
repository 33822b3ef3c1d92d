#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "policy/error_list.h"
#include "policy/selector.h"
#include "policy/token.h"

namespace flowring::policy {

/// An untyped value. Variables are already resolved, so expressions share operands.
struct Expression {
  enum class Kind : std::uint8_t {
    kLiteral,
    kPrefix,  ///< Has no operands if `source` is `ADDRESS/LENGTH`, as in a long list.
    kRange,
    kSet,
    kFlagList,
    kSetReference,
    kStoredSet,      ///< `$N`
    kConcatenation,  ///< `left . right`, where `left` may be another.
    kMapping,        ///< `key : verdict`
    kTimedElement,   ///< `element timeout DURATION` or `element expires DURATION`
    kVerdict,        ///< `jump` and `goto` have the chain as their operand.
  };

  Kind kind;
  std::uint8_t depth;
  /// The number of literals after expansion.
  std::uint32_t value_count;
  Token source;
  std::vector<const Expression*> operands;
};

enum class Operator : std::uint8_t {
  kImplicit,
  kEqual,
  kNotEqual,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
  kNoFlagSet,  ///< `ct state ! new,related`
  kVerdictMap,
};

struct Match {
  Token source;
  /// More than one in a concatenation.
  boost::container::small_vector<const Selector*, 1> selectors;
  Operator comparison = Operator::kImplicit;
  /// Null for the key of a limit, which only implies its address family.
  const Expression* expression = nullptr;
};

/// `log`, `limit rate` or `ct count`. An absent part has an empty text.
struct StatementDeclaration {
  /// `log`, `limit` or `ct count`.
  Token keyword;
  /// The number of the rule's matches that precede it.
  std::size_t match_count = 0;

  std::string log_prefix = {};
  std::optional<Token> log_group = {};

  bool is_over = false;
  Token count = {};
  /// `bytes` or a multiple, of the rate or the burst.
  Token byte_unit = {};
  Token period = {};
  Token burst = {};
  /// Of `add @SET { KEY & MASK ... }`.
  Token set_name = {};
  const Selector* key = nullptr;
  const Expression* key_mask = nullptr;
  std::string_view limit_text = {};

  bool is_log() const { return keyword.text == "log"; }
};

struct RuleDeclaration {
  Token source;
  std::vector<Match> matches;
  std::vector<StatementDeclaration> statements;
  const Expression* verdict = nullptr;
  bool is_reject = false;
  /// The word after `reject with`, which restricts the rule to that protocol's packets.
  Token reject_protocol;
  Token reject_code;
  Token flow_offload;
  std::vector<Token> counter_names;
  std::vector<PolicyMessage> warnings;
};

struct ChainDeclaration {
  Token name;
  /// Empty for a regular chain.
  Token hook;
  Token type;
  std::int64_t priority = 0;
  bool is_accepted_by_default = true;
  std::deque<RuleDeclaration> rules;
  /// Of the rules that could not be parsed. They count only if a forwarded packet can reach them.
  std::vector<PolicyMessage> rule_errors;
};

/// A named set or map.
struct SetDeclaration {
  /// Returns the expression `$N` if that holds all elements.
  const Expression* find_stored_set() const {
    const bool is_stored =
        element_lists.size() == 1 && element_lists[0]->kind == Expression::Kind::kStoredSet;
    return is_stored ? element_lists[0] : nullptr;
  }

  Token name;
  std::vector<const DataType*> types;
  bool is_verdict_map = false;
  /// It has `flags dynamic` or any timeout. In a stored policy, such a set may have invalid
  /// elements if no rule uses it.
  bool is_evaluated_on_use = false;
  /// `flags timeout` or `timeout`
  bool has_timeouts = false;
  /// Of the elements that have no timeout of their own.
  std::optional<std::chrono::seconds> default_timeout;
  std::vector<const Expression*> element_lists;
  /// The distinct limits of listed elements. Those elements are the kernel's state, and not kept.
  std::map<std::string_view, Token> element_limits;
  /// The statements that added elements, including those that were flushed since.
  std::vector<Token> element_statements;
  /// Of the statements that could not be parsed. They count only if a rule uses the set.
  std::vector<PolicyMessage> errors;
};

struct TableDeclaration {
  std::map<std::string_view, SetDeclaration> sets;
  std::map<std::string_view, ChainDeclaration> chains;
  std::set<std::string_view> counter_names;
  /// The sets that a rule of any chain changes, as in `add @NAME { ip saddr }`.
  std::set<std::string_view> dynamic_set_names;
};

/// The objects that exist after the last command of a policy text, which must outlive this.
struct Script {
  /// The family and the name.
  using TableKey = std::pair<std::string_view, std::string_view>;

  Script() = default;
  /// A copy would point to the original's expressions.
  Script(Script&&) = default;

  std::map<TableKey, TableDeclaration> tables;
  /// Owns every expression. Operands precede the expression that has them.
  std::deque<Expression> expressions;
  /// Owns the text of the literals that the policy text does not contain.
  std::deque<std::string> derived_literals;
  std::size_t line_count = 1;
};

/// Throws PolicyError unless `text` is UTF-8 with LF or CRLF line endings.
void check_encoding(std::string_view text);

// These continue after an error, which they add to `errors`. They throw PolicyError for a wrong
// encoding and beyond a limit.
Script parse_script(std::string_view text, ErrorList& errors);
/// Parses values that commas or line ends separate. The last expression is the set of them.
Script parse_element_list(std::string_view text, ErrorList& errors);

}  // namespace flowring::policy

#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "policy/selector.h"
#include "policy/token.h"

namespace flowring::policy {

/// An untyped value. Variables are already resolved, so expressions share operands.
struct Expression {
  enum class Kind : std::uint8_t { kLiteral, kPrefix, kRange, kSet, kFlagList, kSetReference };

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
};

struct Match {
  Token source;
  const Selector* selector = nullptr;
  Operator comparison = Operator::kImplicit;
  const Expression* expression = nullptr;
};

struct RuleDeclaration {
  Token source;
  std::vector<Match> matches;
  std::optional<bool> is_accepted;
};

struct ChainDeclaration {
  Token name;
  Token hook;
  bool is_accepted_by_default = true;
  std::vector<RuleDeclaration> rules;
};

struct SetDeclaration {
  Token name;
  const DataType* type = nullptr;
  std::vector<const Expression*> element_lists;
};

struct TableDeclaration {
  std::map<std::string_view, SetDeclaration> sets;
  std::map<std::string_view, ChainDeclaration> chains;
};

/// The objects that exist after the last command of a policy text, which must outlive this.
struct Script {
  /// The family and the name.
  using TableKey = std::pair<std::string_view, std::string_view>;

  std::map<TableKey, TableDeclaration> tables;
  /// Owns every expression.
  std::deque<Expression> expressions;
  std::size_t line_count = 1;
};

/// Throws PolicyError.
Script parse_script(std::string_view text);

}  // namespace flowring::policy

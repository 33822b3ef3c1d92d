#pragma once

#include <map>
#include <set>

#include "policy/interval_set.h"
#include "policy/script.h"
#include "policy/stored_set.h"

// Gives expressions their values, for one data type at a time.

namespace flowring::policy {

/// As in nft, a leading zero means octal if every digit is octal.
std::optional<FieldValue> parse_number(std::string_view text);

/// Parses a duration such as `1d12h`, and rounds it up. Throws PolicyError.
std::chrono::seconds parse_duration(const Token& token);

/// Throws PolicyError unless `token` is a value of `type`.
FieldValue evaluate_token(const Token& token, const DataType& type);
FieldValue evaluate_literal(const Expression& expression, const DataType& type);

/// The union of some values and some stored sets.
struct ValueList {
  /// Adds each invalid value to `errors`, and skips it.
  void append_values(const Expression& expression, ErrorList& errors);

  const DataType& type;
  const StoredSets& stored_sets;
  Intervals intervals = {};
  std::set<std::size_t> stored_set_indexes = {};
  bool allows_timeouts = false;
  /// The elements that have a timeout of their own, by their index in `intervals`.
  std::map<std::size_t, std::chrono::seconds> timeouts = {};
};

/// Returns N for `$N`. Throws PolicyError if there is no such set.
std::size_t parse_stored_set_index(const Expression& expression, const StoredSets& stored_sets);

/// Returns the values for which a match with `<`, `<=`, `>` or `>=` holds. Throws PolicyError.
IntervalSet evaluate_ordering(const Match& match);

/// Reports a list of states, which only a variable can bring into a set or a key.
void check_set_element(const Expression& element, const DataType& type, ErrorList& errors);

}  // namespace flowring::policy

#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "policy/interval_set.h"
#include "policy/script.h"

namespace flowring::policy {

/// Gives expressions their types and values, and enforces kMaxValueCount over all calls.
/// Every function throws PolicyError.
class ExpressionEvaluator {
 public:
  /// Evaluates the named sets of `table`, which later matches may refer to.
  void load_sets(const TableDeclaration& table);
  /// Returns the values of the selector for which `match` is true.
  IntervalSet evaluate_match(const Match& match);
  /// Counts values that the caller derives from `source` toward the limit.
  void count_values(const Token& source, std::size_t value_count);

 private:
  struct NamedSet {
    const DataType* type;
    IntervalSet values;
  };

  IntervalSet evaluate_operand(const Match& match);

  std::map<std::string_view, NamedSet> sets_;
  std::size_t value_count_ = 0;
};

}  // namespace flowring::policy

#pragma once

#include <map>
#include <span>
#include <vector>

#include "policy/value_parser.h"

namespace flowring::policy {

/// Elements of a concatenation or a verdict map that differ only in their first field.
struct ElementGroup {
  /// The values of each field.
  std::vector<IntervalSet> keys;
  /// Null unless they are a map's.
  const Expression* verdict;
};

/// Evaluates the right side of matches, and enforces kMaxValueCount over all calls. An invalid
/// value is added to the error list; every other error is thrown as a PolicyError.
class ExpressionEvaluator {
 public:
  /// The operand of a match of one field.
  struct Values {
    IntervalSet intervals;
    /// Further values, which are too many for the classifier.
    std::vector<std::shared_ptr<const SetIndex>> large_sets;
  };

  /// The arguments must outlive the evaluator. With `inlines_sets`, small stored sets of addresses
  /// become part of the classifier.
  ExpressionEvaluator(const StoredSets& stored_sets, ErrorList& errors, bool inlines_sets)
      : stored_sets_(stored_sets),
        errors_(errors),
        inlines_sets_(inlines_sets),
        set_indexes_(stored_sets.size()) {}

  ErrorList& get_errors() { return errors_; }

  /// Evaluates the named sets of `table`, which later matches may refer to.
  void load_sets(const TableDeclaration& table);
  Values evaluate_values(const Match& match);
  /// For a concatenation or a verdict map. No two groups with different verdicts overlap.
  std::vector<ElementGroup> evaluate_groups(const Match& match);
  /// Counts values that the caller derives from `source` toward the limit.
  void count_values(const Token& source, std::size_t value_count);

 private:
  using Expressions = std::span<const Expression* const>;

  struct NamedSet {
    const SetDeclaration* declaration = nullptr;
    /// Reported at the first use.
    std::vector<PolicyMessage> errors;
    Values values;
    std::vector<ElementGroup> groups;
    bool is_evaluated = false;
  };

  void evaluate_named_set(NamedSet& set);
  const NamedSet& get_named_set(const Match& match);
  Values evaluate_lists(Expressions lists, const DataType& type, bool allows_large_sets,
                        bool allows_timeouts = false);
  std::vector<ElementGroup> group_elements(Expressions lists,
                                           const std::vector<const DataType*>& types, bool is_map);

  const StoredSets& stored_sets_;
  ErrorList& errors_;
  bool inlines_sets_;
  /// By stored set, and null until a rule needs it.
  std::vector<std::shared_ptr<const SetIndex>> set_indexes_;
  std::map<std::string_view, NamedSet> sets_;
  std::size_t value_count_ = 0;
};

}  // namespace flowring::policy

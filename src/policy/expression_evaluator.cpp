#include "policy/expression_evaluator.h"

#include <fmt/core.h>

#include <functional>

#include "policy/set_codec.h"
#include "policy/set_index.h"

namespace flowring::policy {
namespace {

using Kind = Expression::Kind;

std::vector<const DataType*> list_types(const Match& match) {
  std::vector<const DataType*> types;
  for (const Selector* selector : match.selectors) {
    types.push_back(selector->type);
  }
  return types;
}

std::string format_set_type(const std::vector<const DataType*>& types, bool is_map) {
  std::string text;
  for (const DataType* type : types) {
    text.append(text.empty() ? "" : " . ").append(type->name);
  }
  return is_map ? text + " : verdict" : text;
}

/// Appends the operands of nested expressions of `kind`.
void flatten_expression(const Expression& expression, Kind kind,
                        std::vector<const Expression*>& output) {
  if (expression.kind != kind) {
    output.push_back(&expression);
    return;
  }
  for (const Expression* operand : expression.operands) {
    flatten_expression(*operand, kind, output);
  }
}

bool have_common_element(const ElementGroup& left, const ElementGroup& right) {
  // The first field has the most intervals.
  return std::equal(left.keys.rbegin(), left.keys.rend(), right.keys.rbegin(),
                    [](IntervalSet values, const IntervalSet& other_values) {
                      values.intersect_with(other_values);
                      return !values.is_empty();
                    });
}

Interval get_key_range(std::size_t field, const ElementGroup& group) {
  const Intervals& intervals = group.keys[field].get_intervals();
  return {intervals.front().first, intervals.back().last};
}

/// Returns the field that separates the most groups. The first one has many values in each.
std::size_t select_sweep_field(const std::vector<ElementGroup>& groups, std::size_t field_count) {
  std::pair<std::size_t, std::size_t> best_choice{};
  for (std::size_t field = 1; field < field_count; ++field) {
    std::set<Interval> ranges;
    for (const ElementGroup& group : groups) {
      ranges.insert(get_key_range(field, group));
    }
    best_choice = std::max(best_choice, {ranges.size(), field});
  }
  return best_choice.second;
}

void check_verdict_conflicts(std::vector<ElementGroup>& groups, std::size_t field_count) {
  const auto get_range = std::bind_front(get_key_range, select_sweep_field(groups, field_count));
  std::ranges::stable_sort(groups, {}, get_range);
  for (auto group = groups.begin(); group != groups.end(); ++group) {
    for (auto other = group + 1;
         other != groups.end() && get_range(*other).first <= get_range(*group).last; ++other) {
      if (group->verdict->source.text != other->verdict->source.text &&
          have_common_element(*group, *other)) {
        throw_error(other->verdict->source,
                    fmt::format("its key overlaps a key of '{}'", group->verdict->source.text));
      }
    }
  }
}

bool is_empty_set(const Expression* expression) {
  return expression->kind == Kind::kSet && std::ranges::all_of(expression->operands, is_empty_set);
}

void check_not_empty(const Match& match) {
  if (is_empty_set(match.expression)) {
    throw_error(match.source, "an anonymous set must not be empty");
  }
}

}  // namespace

void ExpressionEvaluator::count_values(const Token& source, std::size_t value_count) {
  value_count_ += value_count;
  check_limit(source, "value_count", value_count_, kMaxValueCount);
}

void ExpressionEvaluator::load_sets(const TableDeclaration& table) {
  sets_.clear();
  for (const auto& entry : table.sets) {
    const SetDeclaration& declaration = entry.second;
    NamedSet& set = sets_[entry.first];
    set.declaration = &declaration;
    set.errors = declaration.errors;
    if (set.errors.empty() &&
        (table.dynamic_set_names.contains(entry.first) || !declaration.element_limits.empty())) {
      set.errors.push_back(
          make_message(declaration.name, "unsupported lookup in a set that a rule changes"));
    }
    if (!declaration.is_evaluated_on_use) {
      evaluate_named_set(set);
    }
  }
}

void ExpressionEvaluator::evaluate_named_set(NamedSet& set) {
  const SetDeclaration& declaration = *set.declaration;
  if (!declaration.errors.empty() || std::exchange(set.is_evaluated, true)) {
    return;
  }
  errors_.record_failure([&] {
    if (declaration.types.empty()) {
      throw_error(declaration.name, "the set has no type");
    }
    const bool has_groups = declaration.types.size() > 1 || declaration.is_verdict_map;
    if (declaration.has_timeouts && (has_groups || !find_stored_type(*declaration.types[0]))) {
      throw_error(declaration.name, "unsupported timeouts: expected a set of addresses or ports");
    }
    if (has_groups) {
      set.groups =
          group_elements(declaration.element_lists, declaration.types, declaration.is_verdict_map);
    } else if (declaration.find_stored_set() == nullptr) {
      set.values = evaluate_lists(declaration.element_lists, *declaration.types[0], true,
                                  declaration.has_timeouts);
    }
  });
}

const ExpressionEvaluator::NamedSet& ExpressionEvaluator::get_named_set(const Match& match) {
  const auto entry = sets_.find(match.expression->source.text.substr(1));
  if (entry == sets_.end()) {
    throw_error(match.expression->source, "the table has no such set");
  }
  NamedSet& set = entry->second;
  evaluate_named_set(set);
  for (const PolicyMessage& error : std::exchange(set.errors, {})) {
    errors_.add_error(error);
  }
  const std::string type = format_set_type(set.declaration->types, set.declaration->is_verdict_map);
  const std::string expected_type =
      format_set_type(list_types(match), match.comparison == Operator::kVerdictMap);
  if (set.declaration->errors.empty() && type != expected_type) {
    throw_error(match.source, fmt::format("the set has type {}, expected {}", type, expected_type));
  }
  return set;
}

ExpressionEvaluator::Values ExpressionEvaluator::evaluate_lists(Expressions lists,
                                                                const DataType& type,
                                                                bool allows_large_sets,
                                                                bool allows_timeouts) {
  ValueList list{.type = type, .stored_sets = stored_sets_, .allows_timeouts = allows_timeouts};
  for (const Expression* expression : lists) {
    count_values(expression->source, expression->value_count);
    list.append_values(*expression, errors_);
  }
  Values values;
  for (const std::size_t index : list.stored_set_indexes) {
    const StoredSet& set = stored_sets_[index];
    if (allows_large_sets && set.type != StoredSet::Type::kPort &&
        (!inlines_sets_ || set.chunks.size() > kMaxCompiledChunkCount ||
         value_count_ > kMaxValueCount / 4)) {
      if (!set_indexes_[index]) {
        set_indexes_[index] = std::make_shared<const SetIndex>(set);
      }
      values.large_sets.push_back(set_indexes_[index]);
    } else {
      count_values(lists[0]->source, count_intervals(set));
      append_stored_intervals(set, list.intervals);
    }
  }
  values.intervals = IntervalSet(std::move(list.intervals));
  return values;
}

ExpressionEvaluator::Values ExpressionEvaluator::evaluate_values(const Match& match) {
  const DataType& type = *match.selectors[0]->type;
  if (match.expression->kind != Kind::kSetReference) {
    check_not_empty(match);
    return evaluate_lists({&match.expression, 1}, type, true);
  }
  const NamedSet& set = get_named_set(match);
  // Each use decides anew whether a stored set fits into the classifier.
  if (set.declaration->find_stored_set() != nullptr) {
    return evaluate_lists(set.declaration->element_lists, type, true);
  }
  count_values(match.source, set.values.intervals.get_intervals().size());
  return set.values;
}

std::vector<ElementGroup> ExpressionEvaluator::group_elements(
    Expressions lists, const std::vector<const DataType*>& types, bool is_map) {
  std::vector<const Expression*> elements;
  for (const Expression* list : lists) {
    check_limit(list->source, "value_count", elements.size() + list->value_count, kMaxLiteralCount);
    flatten_expression(*list, Kind::kSet, elements);
  }
  // The key is the verdict's text and the values of each field but the first.
  std::map<std::pair<std::string_view, std::vector<Intervals>>,
           std::pair<const Expression*, Intervals>>
      first_fields;
  for (const Expression* element : elements) {
    const bool has_verdict =
        element->kind == Kind::kMapping && element->operands[1]->kind == Kind::kVerdict;
    std::vector<const Expression*> parts;
    flatten_expression(has_verdict ? *element->operands[0] : *element, Kind::kConcatenation, parts);
    if (has_verdict != is_map || parts.size() != types.size()) {
      errors_.add_error(
          make_message(element->source, "expected " + format_set_type(types, is_map)));
      continue;
    }
    std::vector<Intervals> fields;
    for (std::size_t index = 0; index < parts.size(); ++index) {
      check_set_element(*parts[index], *types[index], errors_);
      fields.push_back(
          evaluate_lists({&parts[index], 1}, *types[index], false).intervals.get_intervals());
    }
    if (std::ranges::any_of(fields, [](const Intervals& field) { return field.empty(); })) {
      continue;
    }
    const Expression* const verdict = is_map ? element->operands[1] : nullptr;
    auto& [group_verdict, intervals] =
        first_fields[{is_map ? verdict->source.text : "", {fields.begin() + 1, fields.end()}}];
    group_verdict = verdict;
    intervals.insert(intervals.end(), fields[0].begin(), fields[0].end());
    check_limit(element->source, "expanded_rule_count", first_fields.size(), kMaxRuleCount);
  }
  std::vector<ElementGroup> groups;
  for (const auto& [key, value] : first_fields) {
    groups.push_back({{IntervalSet(value.second)}, value.first});
    for (const Intervals& intervals : key.second) {
      groups.back().keys.emplace_back(intervals);
    }
  }
  if (is_map) {
    check_verdict_conflicts(groups, types.size());
  }
  return groups;
}

std::vector<ElementGroup> ExpressionEvaluator::evaluate_groups(const Match& match) {
  if (match.expression->kind == Kind::kSetReference) {
    return get_named_set(match).groups;
  }
  check_not_empty(match);
  return group_elements({&match.expression, 1}, list_types(match),
                        match.comparison == Operator::kVerdictMap);
}

}  // namespace flowring::policy

#include "policy/policy_source.h"

#include <fmt/format.h>

#include "policy/lexical_grammar.h"
#include "policy/ruleset.h"
#include "policy/set_codec.h"
#include "policy/set_format.h"
#include "policy/syntax_check.h"
#include "policy/text_editor.h"
#include "policy/value_parser.h"

namespace flowring {
namespace policy {
namespace {

using Kind = Expression::Kind;

/// A set with this many values is stored, since it would make the policy's log entry slow.
constexpr std::size_t kLargeSetValueCount = 4096;
/// The same for a text that exceeds kMaxPolicyBytes.
constexpr std::size_t kMediumSetValueCount = 256;
/// The same for a policy that would otherwise exceed a limit.
constexpr std::size_t kSmallSetValueCount = 16;
/// In all stored sets, after the expansion of variables. An IPv4 value takes up to 8 bytes.
constexpr std::size_t kMaxExtractedValueCount = kMaxStoredSetBytes / 8;

std::optional<StoredSet::Type> find_element_type(const SetDeclaration& set) {
  const bool is_plain_set = set.types.size() == 1 && !set.is_verdict_map && set.errors.empty();
  return is_plain_set ? find_stored_type(*set.types[0]) : std::nullopt;
}

/// Returns the family of an anonymous set whose first value is written like an address.
std::optional<StoredSet::Type> find_address_type(const Expression& expression) {
  if ((expression.kind == Kind::kSet || expression.kind == Kind::kRange) &&
      !expression.operands.empty()) {
    return find_address_type(*expression.operands[0]);
  }
  const std::string_view text = expression.source.text;
  if (expression.kind == Kind::kLiteral || expression.kind == Kind::kPrefix) {
    if (std::ranges::count(text, ':') == 7 || text.find("::") != std::string_view::npos) {
      return StoredSet::Type::kIpv6Address;
    }
    if (std::ranges::count(text, '.') == 3) {
      return StoredSet::Type::kIpv4Address;
    }
  }
  return std::nullopt;
}

/// The result's `intervals` include those of the stored sets.
ValueList evaluate_lists(const std::vector<const Expression*>& lists, StoredSet::Type type,
                         bool allows_timeouts, const StoredSets& stored_sets, ErrorList& errors) {
  ValueList values{
      .type = get_data_type(type), .stored_sets = stored_sets, .allows_timeouts = allows_timeouts};
  for (const Expression* list : lists) {
    values.append_values(*list, errors);
  }
  for (const std::size_t index : values.stored_set_indexes) {
    append_stored_intervals(stored_sets[index], values.intervals);
  }
  return values;
}

IntervalSet evaluate_elements(const std::vector<const Expression*>& lists, StoredSet::Type type,
                              const StoredSets& stored_sets, ErrorList& errors) {
  return IntervalSet(evaluate_lists(lists, type, false, stored_sets, errors).intervals);
}

void check_set_bytes(const StoredSets& sets) {
  std::size_t byte_count = 0;
  for (const StoredSet& set : sets) {
    byte_count += count_bytes(set);
  }
  check_limit({"large sets"}, "byte_count", byte_count, kMaxStoredSetBytes);
}

std::string quote_name(std::string_view name) {
  const bool is_word = tao::pegtl::parse<tao::pegtl::seq<grammar::Word, tao::pegtl::eof>>(
      tao::pegtl::memory_input(name, ""));
  return is_word ? std::string(name) : fmt::format("\"{}\"", name);
}

/// Returns the sets of `script` by `FAMILY TABLE SET`.
std::map<std::string, const SetDeclaration*> list_named_sets(const Script& script) {
  std::map<std::string, const SetDeclaration*> sets;
  for (const auto& [key, table] : script.tables) {
    for (const auto& [name, set] : table.sets) {
      sets[fmt::format("{} {} {}", key.first, quote_name(key.second), quote_name(name))] = &set;
    }
  }
  return sets;
}

/// Moves sets from a text, which must outlive it, to stored sets.
class SetExtractor {
 public:
  SetExtractor(std::string_view text, const StoredSets& sets, WallTime now, ErrorList& errors)
      : editor_(text), original_sets_(sets), sets_(sets), now_(now), errors_(errors) {}

  /// Returns the index of the stored set.
  std::size_t extract_named_set(std::string_view full_name, const SetDeclaration& set,
                                StoredSet::Type type) {
    for (const Token& statement : set.element_statements) {
      editor_.replace_token(statement, "");
    }
    const std::size_t index =
        set.has_timeouts ? add_timed_set(set, type) : add_set(set.element_lists, type);
    appended_text_ += fmt::format("add element {} ${}\n", full_name, index);
    return index;
  }

  void extract_large_sets(const Script& script, std::size_t min_value_count) {
    for (const auto& [full_name, set] : list_named_sets(script)) {
      std::size_t value_count = 0;
      for (const Expression* list : set->element_lists) {
        value_count += list->value_count;
      }
      if (const auto type = find_element_type(*set);
          type && value_count >= (set->has_timeouts ? 1 : min_value_count)) {
        extract_named_set(full_name, *set, *type);
      }
    }
    // In reverse, a set precedes those within it.
    for (auto set = script.expressions.rbegin(); set != script.expressions.rend(); ++set) {
      if (set->kind == Kind::kStoredSet) {
        errors_.record_failure([&] { parse_stored_set_index(*set, original_sets_); });
      } else if (set->operands.size() >= min_value_count && !editor_.is_replaced(set->source)) {
        if (const auto type = find_address_type(*set)) {
          editor_.replace_token(set->source, fmt::format("{{ ${} }}", add_set({&*set}, *type)));
        }
      }
    }
  }

  PolicySource build_source() && {
    std::string text = editor_.build_text(true);
    // The text may then end inside a block, where the statements would cause further errors.
    if (!errors_.is_empty()) {
      appended_text_.clear();
    }
    if (!appended_text_.empty()) {
      text += text.ends_with('\n') ? "" : "\n";
      // Only an empty line ends a statement whose last line has a backslash.
      text += text.find('\\') == std::string::npos ? "" : "\n";
    }
    return {text + appended_text_, std::move(sets_)};
  }

 private:
  void count_values(const std::vector<const Expression*>& lists) {
    for (const Expression* list : lists) {
      value_count_ += list->value_count;
      check_limit(list->source, "value_count", value_count_, kMaxExtractedValueCount);
    }
  }

  std::size_t add_timed_set(const SetDeclaration& set, StoredSet::Type type) {
    count_values(set.element_lists);
    ValueList values = evaluate_lists(set.element_lists, type, true, original_sets_, errors_);
    TimedIntervals elements;
    for (const Interval& interval : values.intervals) {
      const auto timeout = values.timeouts.find(elements.size());
      elements.push_back(
          {interval,
           compute_deadline(
               timeout != values.timeouts.end() ? timeout->second : set.default_timeout, now_)});
    }
    const std::size_t index = sets_.size();
    sets_.insert(sets_.end(), {{type}, {StoredSet::Type::kDeadlines}});
    add_timed_values(sets_, index, elements);
    check_set_bytes(sets_);
    return index;
  }

  std::size_t add_set(const std::vector<const Expression*>& lists, StoredSet::Type type) {
    count_values(lists);
    sets_.push_back(
        update_stored_set({type}, evaluate_elements(lists, type, original_sets_, errors_), true));
    check_set_bytes(sets_);
    return sets_.size() - 1;
  }

  TextEditor editor_;
  StoredSets original_sets_;
  StoredSets sets_;
  WallTime now_;
  ErrorList& errors_;
  std::string appended_text_;
  std::size_t value_count_ = 0;
};

std::pair<std::string, const SetDeclaration*> get_named_set(const Script& script,
                                                            std::string_view name) {
  auto sets = list_named_sets(script);
  std::erase_if(sets, [suffix = fmt::format(" {}", name)](const auto& set) {
    return !(" " + set.first).ends_with(suffix);
  });
  if (sets.empty()) {
    throw std::invalid_argument(fmt::format("the policy has no set '{}'", name));
  }
  if (sets.size() > 1) {
    throw std::invalid_argument(fmt::format("several tables have a set '{}': write '{}' or '{}'",
                                            name, sets.begin()->first, sets.rbegin()->first));
  }
  return *sets.begin();
}

/// Throws a PolicyError with `messages` and the errors of `source`, if there are any. It is a
/// LimitError if `source` exceeds a limit.
std::shared_ptr<const Policy> compile_source(const PolicySource& source, bool is_new_text,
                                             std::vector<PolicyMessage> messages = {}) {
  bool exceeds_limit = false;
  const auto record_errors = [&](auto operation) {
    try {
      operation();
    } catch (const PolicyError& error) {
      exceeds_limit = exceeds_limit || dynamic_cast<const LimitError*>(&error) != nullptr;
      for (const PolicyMessage& message : error.get_messages()) {
        std::erase(messages, message);
        messages.push_back(message);
      }
    }
  };
  // A syntax error can be the reason why a large set is still in the text.
  std::shared_ptr<const Policy> policy;
  record_errors([&] {
    policy = std::make_shared<const Policy>(parse_ruleset(source.text, source.sets, is_new_text));
  });
  record_errors([&] {
    check_limit({"policy without its large sets"}, "byte_count", source.text.size(),
                kMaxPolicyBytes);
  });
  if (exceeds_limit) {
    throw LimitError(std::move(messages));
  }
  if (!messages.empty()) {
    throw PolicyError(std::move(messages));
  }
  return policy;
}

/// As check_policy(), with the sets of at least `min_value_count` values stored.
CheckedPolicy check_text(std::string_view text, std::size_t min_value_count, WallTime now) {
  std::optional<PolicySource> source;
  std::vector<PolicyMessage> messages;
  try {
    ErrorList::run_or_throw(text, [&](ErrorList& errors) {
      errors.enable_load_errors();
      SetExtractor extractor(text, {}, now, errors);
      extractor.extract_large_sets(parse_script(text, errors), min_value_count);
      source = std::move(extractor).build_source();
      return true;
    });
  } catch (const PolicyError& error) {
    if (!source) {
      throw PolicyError(error.get_messages());  // No other `min_value_count` would help.
    }
    messages = error.get_messages();
  }
  auto compiled_policy = compile_source(source.value(), true, std::move(messages));
  return {std::move(source.value()), std::move(compiled_policy)};
}

/// As check_policy(), without the check of nftables syntax.
CheckedPolicy compile_new_text(std::string_view text, WallTime now) {
  try {
    return check_text(
        text, text.size() > kMaxPolicyBytes ? kMediumSetValueCount : kLargeSetValueCount, now);
  } catch (const LimitError&) {
    // format_policy() merges elements, so a set that was stored may now be below the threshold.
    return check_text(text, kSmallSetValueCount, now);
  }
}

/// Adds the syntax errors of `text` to `messages`, except on lines that have a more specific one.
void add_syntax_errors(std::string_view text, std::vector<PolicyMessage>& messages) {
  for (PolicyMessage& error : LineMap(text).locate_messages(find_syntax_errors(text))) {
    const auto is_on_line = [&](const PolicyMessage& message) {
      return message.line == error.line && message.file == error.file;
    };
    const auto is_later = [&](const PolicyMessage& message) {
      return message.line > error.line && message.file == error.file;
    };
    if (messages.size() < kMaxErrorCount && std::ranges::none_of(messages, is_on_line)) {
      messages.insert(std::ranges::find_if(messages, is_later), std::move(error));
    }
  }
}

/// Throws if the result of format_policy() would have more values or bytes than a file may.
void check_formatted_size(const PolicySource& source) {
  ErrorList errors;
  std::size_t value_count = std::ranges::count_if(
      parse_script(source.text, errors).expressions,
      [](const Expression& expression) { return expression.operands.empty(); });
  std::size_t interval_count = 0;
  for (const StoredSet& set : source.sets) {
    // Each deadline may split an interval, and its timeout is a value of up to 22 bytes.
    interval_count += (set.type == StoredSet::Type::kDeadlines ? 3 : 1) * count_intervals(set);
  }
  constexpr std::size_t kMaxLineBytes = 82;  // Of an IPv6 range.
  if (value_count + 2 * interval_count <= kMaxLiteralCount &&
      2 * source.text.size() + kMaxLineBytes * interval_count <= kMaxPolicyFileBytes) {
    return;
  }
  for (std::size_t index = 0; index < source.sets.size(); ++index) {
    const StoredSet& set = source.sets[index];
    const auto count_values = [&](const Interval& interval) {
      return interval.first == interval.last || is_prefix(interval, set.type) ? 1 : 2;
    };
    if (has_deadlines(source.sets, index)) {
      for (const auto& [interval, deadline] : list_timed_intervals(source.sets, index++)) {
        value_count += count_values(interval) + (deadline != kNoDeadline ? 1 : 0);
      }
      continue;
    }
    Intervals intervals;
    append_stored_intervals(set, intervals);
    for (const Interval& interval : intervals) {
      value_count += count_values(interval);
    }
  }
  check_limit({"policy"}, "value_count", value_count, kMaxLiteralCount);
  check_limit({"policy"}, "byte_count", format_policy(source).size(), kMaxPolicyFileBytes);
}

}  // namespace
}  // namespace policy

using policy::ErrorList;

CheckedPolicy check_policy(std::string_view text, WallTime now) {
  policy::check_limit({"policy"}, "byte_count", text.size(), kMaxPolicyFileBytes);
  policy::check_encoding(text);
  CheckedPolicy result;
  std::vector<PolicyMessage> messages;
  try {
    result = policy::compile_new_text(text, now);
  } catch (const policy::LimitError&) {
    throw;
  } catch (const PolicyError& error) {
    messages = error.get_messages();
  }
  policy::add_syntax_errors(text, messages);
  if (!messages.empty()) {
    throw PolicyError(std::move(messages));
  }
  return result;
}

std::string format_policy(const PolicySource& source, WallTime now) {
  if (source.sets.empty()) {
    return source.text;
  }
  return ErrorList::run_or_throw(source.text, [&](ErrorList& errors) {
    const policy::Script script = parse_script(source.text, errors);
    policy::TextEditor editor(source.text);
    for (const auto& [name, set] : policy::list_named_sets(script)) {
      // nftables has no empty list of elements.
      if (const policy::Expression* const stored_set = set->find_stored_set();
          stored_set != nullptr &&
          policy::count_intervals(source.sets[parse_stored_set_index(*stored_set, source.sets)]) ==
              0) {
        editor.replace_token(set->element_statements.front(), "");
      }
    }
    // In reverse, `{ $N }` precedes its operand.
    for (auto set = script.expressions.rbegin(); set != script.expressions.rend(); ++set) {
      const policy::Expression& content =
          set->kind == policy::Kind::kSet && set->source.text.starts_with("{ $") ? *set->operands[0]
                                                                                 : *set;
      if (content.kind == policy::Kind::kStoredSet && !editor.is_replaced(set->source)) {
        editor.replace_token(set->source,
                             policy::format_elements(
                                 source.sets, parse_stored_set_index(content, source.sets), now));
      }
    }
    return editor.build_text(false);
  });
}

PolicySource change_set_elements(const PolicySource& source, std::string_view set_name,
                                 ElementOperation operation, std::string_view elements,
                                 std::optional<std::chrono::seconds> timeout, WallTime now) {
  std::size_t set_index = 0;
  PolicySource result = ErrorList::run_or_throw(source.text, [&](ErrorList& errors) {
    const policy::Script script = parse_script(source.text, errors);
    const auto [full_name, set] = policy::get_named_set(script, set_name);
    const auto type = policy::find_element_type(*set);
    if (!type) {
      throw std::invalid_argument(fmt::format(
          "set '{}' changes only by a policy load: it is no plain set of addresses or ports",
          full_name));
    }
    if (timeout && !set->has_timeouts) {
      throw std::invalid_argument(
          fmt::format("set '{}' needs 'flags timeout' for elements that expire", full_name));
    }
    timeout = timeout ? timeout : set->default_timeout;
    policy::SetExtractor extractor(source.text, source.sets, now, errors);
    const policy::Expression* const stored_set = set->find_stored_set();
    set_index = stored_set != nullptr ? parse_stored_set_index(*stored_set, source.sets)
                                      : extractor.extract_named_set(full_name, *set, *type);
    return std::move(extractor).build_source();
  });
  StoredSet& set = result.sets[set_index];
  const policy::IntervalSet values = ErrorList::run_or_throw(elements, [&](ErrorList& errors) {
    const policy::Script script = parse_element_list(elements, errors);
    return policy::evaluate_elements({&script.expressions.back()}, set.type, {}, errors);
  });
  if (!policy::has_deadlines(result.sets, set_index)) {
    set = update_stored_set(set, values, operation == ElementOperation::kAdd);
  } else if (operation == ElementOperation::kDelete) {
    policy::delete_timed_values(result.sets, set_index, values);
  } else {
    policy::TimedIntervals additions;
    for (const policy::Interval& interval : values.get_intervals()) {
      additions.push_back({interval, policy::compute_deadline(timeout, now)});
    }
    policy::add_timed_values(result.sets, set_index, additions);
  }
  policy::check_set_bytes(result.sets);
  policy::check_formatted_size(result);
  policy::compile_source(result, false);
  return result;
}

PolicySource delete_expired_elements(PolicySource source, WallTime now) {
  for (std::size_t index = 0; index < source.sets.size(); ++index) {
    if (policy::has_deadlines(source.sets, index)) {
      policy::delete_expired_values(source.sets, index,
                                    std::chrono::floor<std::chrono::seconds>(now));
    }
  }
  policy::check_set_bytes(source.sets);
  policy::compile_source(source, false);
  return source;
}

}  // namespace flowring

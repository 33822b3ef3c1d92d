#include "policy/policy_source.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <bit>

#include "policy/lexical_grammar.h"
#include "policy/ruleset.h"
#include "policy/set_codec.h"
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

IntervalSet evaluate_elements(const std::vector<const Expression*>& lists, StoredSet::Type type,
                              const StoredSets& stored_sets, ErrorList& errors) {
  ValueList values{get_data_type(type), stored_sets};
  for (const Expression* list : lists) {
    values.append_values(*list, errors);
  }
  for (const std::size_t index : values.stored_set_indexes) {
    append_stored_intervals(stored_sets[index], values.intervals);
  }
  return IntervalSet(std::move(values.intervals));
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
  SetExtractor(std::string_view text, const StoredSets& sets, ErrorList& errors)
      : editor_(text), original_sets_(sets), sets_(sets), errors_(errors) {}

  /// Returns the index of the stored set.
  std::size_t extract_named_set(std::string_view full_name, const SetDeclaration& set,
                                StoredSet::Type type) {
    for (const Token& statement : set.element_statements) {
      editor_.replace_token(statement, "");
    }
    const std::size_t index = add_set(set.element_lists, type);
    appended_text_ += fmt::format("add element {} ${}\n", full_name, index);
    return index;
  }

  void extract_large_sets(const Script& script, std::size_t min_value_count) {
    for (const auto& [full_name, set] : list_named_sets(script)) {
      std::size_t value_count = 0;
      for (const Expression* list : set->element_lists) {
        value_count += list->value_count;
      }
      if (const auto type = find_element_type(*set); type && value_count >= min_value_count) {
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
    if (!appended_text_.empty()) {
      text += text.ends_with('\n') ? "" : "\n";
      // Only an empty line ends a statement whose last line has a backslash.
      text += text.find('\\') == std::string::npos ? "" : "\n";
    }
    return {text + appended_text_, std::move(sets_)};
  }

 private:
  std::size_t add_set(const std::vector<const Expression*>& lists, StoredSet::Type type) {
    for (const Expression* list : lists) {
      value_count_ += list->value_count;
      check_limit(list->source, "value_count", value_count_, kMaxExtractedValueCount);
    }
    sets_.push_back(
        update_stored_set({type}, evaluate_elements(lists, type, original_sets_, errors_), true));
    check_set_bytes(sets_);
    return sets_.size() - 1;
  }

  TextEditor editor_;
  StoredSets original_sets_;
  StoredSets sets_;
  ErrorList& errors_;
  std::string appended_text_;
  std::size_t value_count_ = 0;
};

std::string format_value(FieldValue value, StoredSet::Type type) {
  if (type == StoredSet::Type::kPort) {
    return fmt::to_string(value);
  }
  auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof value>>(value);
  std::reverse(bytes.begin(), bytes.begin() + get_data_type(type).bit_count / 8);
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(type == StoredSet::Type::kIpv4Address ? AF_INET : AF_INET6, bytes.data(),
                   text.data(), text.size());
}

bool is_prefix(const Interval& interval, StoredSet::Type type) {
  const FieldValue host_mask = interval.last - interval.first;
  return type != StoredSet::Type::kPort && (host_mask & (host_mask + 1)) == 0 &&
         (interval.first & host_mask) == 0;
}

std::string format_interval(const Interval& interval, StoredSet::Type type) {
  std::string text = format_value(interval.first, type);
  const FieldValue host_mask = interval.last - interval.first;
  if (host_mask == 0) {
    return text;
  }
  const unsigned host_bit_count = std::popcount(static_cast<std::uint64_t>(host_mask)) +
                                  std::popcount(static_cast<std::uint64_t>(host_mask >> 64U));
  if (is_prefix(interval, type)) {
    return fmt::format("{}/{}", text, get_data_type(type).bit_count - host_bit_count);
  }
  return text + "-" + format_value(interval.last, type);
}

std::string format_elements(const StoredSet& set) {
  Intervals intervals;
  append_stored_intervals(set, intervals);
  std::string text = "{\n";
  for (const Interval& interval : intervals) {
    text.append("\t").append(format_interval(interval, set.type)).append(",\n");
  }
  return text + "}";
}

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
CheckedPolicy check_text(std::string_view text, std::size_t min_value_count) {
  std::optional<PolicySource> source;
  std::vector<PolicyMessage> messages;
  try {
    ErrorList::run_or_throw(text, [&](ErrorList& errors) {
      errors.enable_load_errors();
      SetExtractor extractor(text, {}, errors);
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
CheckedPolicy compile_new_text(std::string_view text) {
  try {
    return check_text(text,
                      text.size() > kMaxPolicyBytes ? kMediumSetValueCount : kLargeSetValueCount);
  } catch (const LimitError&) {
    // format_policy() merges elements, so a set that was stored may now be below the threshold.
    return check_text(text, kSmallSetValueCount);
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
    interval_count += count_intervals(set);
  }
  constexpr std::size_t kMaxLineBytes = 82;  // Of an IPv6 range.
  if (value_count + 2 * interval_count <= kMaxLiteralCount &&
      2 * source.text.size() + kMaxLineBytes * interval_count <= kMaxPolicyFileBytes) {
    return;
  }
  for (const StoredSet& set : source.sets) {
    Intervals intervals;
    append_stored_intervals(set, intervals);
    for (const Interval& interval : intervals) {
      value_count += interval.first == interval.last || is_prefix(interval, set.type) ? 1 : 2;
    }
  }
  check_limit({"policy"}, "value_count", value_count, kMaxLiteralCount);
  check_limit({"policy"}, "byte_count", format_policy(source).size(), kMaxPolicyFileBytes);
}

}  // namespace
}  // namespace policy

using policy::ErrorList;

CheckedPolicy check_policy(std::string_view text) {
  policy::check_limit({"policy"}, "byte_count", text.size(), kMaxPolicyFileBytes);
  policy::check_encoding(text);
  CheckedPolicy result;
  std::vector<PolicyMessage> messages;
  try {
    result = policy::compile_new_text(text);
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

std::string format_policy(const PolicySource& source) {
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
        editor.replace_token(
            set->source,
            policy::format_elements(source.sets[parse_stored_set_index(content, source.sets)]));
      }
    }
    return editor.build_text(false);
  });
}

PolicySource change_set_elements(const PolicySource& source, std::string_view set_name,
                                 ElementOperation operation, std::string_view elements) {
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
    policy::SetExtractor extractor(source.text, source.sets, errors);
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
  set = update_stored_set(set, values, operation == ElementOperation::kAdd);
  policy::check_set_bytes(result.sets);
  policy::check_formatted_size(result);
  policy::compile_source(result, false);
  return result;
}

}  // namespace flowring

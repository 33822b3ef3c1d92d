#include "policy/expression_evaluator.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <charconv>
#include <optional>
#include <string>

#include "policy/address_value.h"
#include "policy/policy_limits.h"

namespace flowring::policy {
namespace {

using Kind = Expression::Kind;

/// As in nft, a leading zero means octal if every digit is octal.
std::optional<FieldValue> parse_number(std::string_view text) {
  int base = 10;
  if (text.starts_with("0x") || text.starts_with("0X")) {
    base = 16;
    text.remove_prefix(2);
  } else if (text.starts_with('0') && text.find_first_of("89") == std::string_view::npos) {
    base = 8;
  }
  std::uint64_t value = 0;
  const char* end = text.data() + text.size();
  const auto result = std::from_chars(text.data(), end, value, base);
  if (result.ec != std::errc() || result.ptr != end) {
    return std::nullopt;
  }
  return value;
}

template <typename Address>
std::optional<FieldValue> parse_address(int address_family, std::string_view text) {
  Address address{};
  if (inet_pton(address_family, std::string(text).c_str(), address.data()) != 1) {
    return std::nullopt;
  }
  return get_address_value(address);
}

std::optional<FieldValue> parse_literal(std::string_view text, const DataType& type) {
  if (&type == &kIpv4AddressType) {
    return parse_address<Ipv4Address>(AF_INET, text);
  }
  if (&type == &kIpv6AddressType) {
    return parse_address<Ipv6Address>(AF_INET6, text);
  }
  if (const auto number = parse_number(text); number && &type != &kStateType) {
    return number;
  }
  for (const Symbol& symbol : type.symbols) {
    if (symbol.name == text) {
      return symbol.value;
    }
  }
  return std::nullopt;
}

FieldValue evaluate_literal(const Expression& expression, const DataType& type) {
  if (expression.kind != Kind::kLiteral) {
    throw_error(expression.source, "expected a single value");
  }
  const auto value = parse_literal(expression.source.text, type);
  if (!value || *value > type.get_max_value()) {
    throw_error(expression.source, fmt::format("expected {}", type.description));
  }
  return *value;
}

bool is_device_name_type(const DataType& type) {
  return &type == &kDeviceNameType || &type == &kDeviceIndexType;
}

/// A final `*` matches any suffix, and a final `\*` is an asterisk.
Interval evaluate_device_name(const Expression& expression, const DataType& type) {
  std::string name(expression.source.text);
  bool is_prefix = false;
  if (name.ends_with("\\*")) {
    name.erase(name.size() - 2, 1);
  } else if (name.ends_with('*')) {
    name.pop_back();
    is_prefix = true;
  }
  if (expression.kind != Kind::kLiteral || name.empty() || name.size() > kMaxDeviceNameLength ||
      (&type == &kDeviceIndexType && (is_prefix || parse_number(name)))) {
    throw_error(expression.source, fmt::format("expected {}", type.description));
  }
  const FieldValue first = get_address_value(make_device(name, kNoDeviceGroup).name);
  return {first, is_prefix ? first | make_low_mask(type.bit_count - 8 * name.size()) : first};
}

/// States are numbered differently in the kernel, so nothing may depend on their order.
void check_ordered_type(const Token& source, const DataType& type) {
  if (&type == &kStateType || is_device_name_type(type)) {
    throw_error(
        source,
        fmt::format("ranges, prefixes and ordering operators are unsupported for {}", type.name));
  }
}

Interval evaluate_interval(const Expression& expression, const DataType& type) {
  check_ordered_type(expression.source, type);
  const FieldValue first = evaluate_literal(*expression.operands[0], type);
  if (expression.kind == Kind::kRange) {
    const FieldValue last = evaluate_literal(*expression.operands[1], type);
    if (last < first) {
      throw_error(expression.source, "the range ends before it starts");
    }
    return {first, last};
  }
  const auto length = parse_number(expression.operands[1]->source.text);
  if (!length || *length > type.bit_count) {
    throw_error(expression.source,
                fmt::format("expected a prefix length from 0 to {}", type.bit_count));
  }
  const FieldValue host_mask = make_low_mask(type.bit_count - static_cast<unsigned>(*length));
  return {first & ~host_mask, first | host_mask};
}

void append_intervals(const Expression& expression, const DataType& type, Intervals& output) {
  if (expression.kind == Kind::kFlagList && &type != &kStateType) {
    throw_error(expression.source, "a list of values needs braces");
  }
  if (expression.kind == Kind::kSet || expression.kind == Kind::kFlagList) {
    for (const Expression* operand : expression.operands) {
      append_intervals(*operand, type, output);
    }
  } else if (expression.kind == Kind::kPrefix || expression.kind == Kind::kRange) {
    output.push_back(evaluate_interval(expression, type));
  } else if (is_device_name_type(type)) {
    output.push_back(evaluate_device_name(expression, type));
  } else {
    const FieldValue value = evaluate_literal(expression, type);
    output.push_back({value, value});
  }
}

IntervalSet evaluate_ordering(const Match& match) {
  const DataType& type = *match.selector->type;
  check_ordered_type(match.source, type);
  const FieldValue value = evaluate_literal(*match.expression, type);
  const FieldValue max_value = type.get_max_value();
  switch (match.comparison) {
    case Operator::kLessOrEqual:
      return {0, value};
    case Operator::kGreaterOrEqual:
      return {value, max_value};
    case Operator::kLess:
      return IntervalSet(value, max_value).compute_complement(max_value);
    default:
      return IntervalSet(0, value).compute_complement(max_value);
  }
}

void check_flag_operator(const Match& match) {
  const bool is_state = match.selector->type == &kStateType;
  if (match.comparison == Operator::kNoFlagSet && !is_state) {
    throw_error(match.source, "'!' applies only to 'ct state': use '!='");
  }
  // nft compares the state with the union of the flags, which no packet's state equals.
  if (is_state && match.expression->kind == Kind::kFlagList &&
      (match.comparison == Operator::kEqual || match.comparison == Operator::kNotEqual)) {
    throw_error(match.source,
                "has the same result for every packet in nftables: put the states in braces");
  }
}

}  // namespace

void ExpressionEvaluator::count_values(const Token& source, std::size_t value_count) {
  value_count_ += value_count;
  check_limit(source, "value_count", value_count_, kMaxValueCount);
}

void ExpressionEvaluator::load_sets(const TableDeclaration& table) {
  sets_.clear();
  for (const auto& [name, set] : table.sets) {
    if (set.type == nullptr) {
      throw_error(set.name, "the set has no type");
    }
    Intervals intervals;
    for (const Expression* elements : set.element_lists) {
      count_values(set.name, elements->value_count);
      append_intervals(*elements, *set.type, intervals);
    }
    sets_.emplace(name, NamedSet{set.type, IntervalSet(intervals)});
  }
}

IntervalSet ExpressionEvaluator::evaluate_operand(const Match& match) {
  const Expression& expression = *match.expression;
  const DataType& type = *match.selector->type;
  if (expression.kind == Kind::kSetReference) {
    const auto entry = sets_.find(expression.source.text.substr(1));
    if (entry == sets_.end()) {
      throw_error(expression.source, "the table has no such set");
    }
    const NamedSet& set = entry->second;
    if (set.type != &type) {
      throw_error(match.source,
                  fmt::format("the set has type {}, expected {}", set.type->name, type.name));
    }
    count_values(match.source, set.values.get_intervals().size());
    return set.values;
  }
  count_values(match.source, expression.value_count);
  Intervals intervals;
  append_intervals(expression, type, intervals);
  if (intervals.empty()) {
    throw_error(match.source, "an anonymous set must not be empty");
  }
  return IntervalSet(intervals);
}

IntervalSet ExpressionEvaluator::evaluate_match(const Match& match) {
  check_flag_operator(match);
  switch (match.comparison) {
    case Operator::kImplicit:
    case Operator::kEqual:
      return evaluate_operand(match);
    case Operator::kNotEqual:
    case Operator::kNoFlagSet:
      return evaluate_operand(match).compute_complement(
          match.selector->type == &kDeviceGroupType ? kNoDeviceGroup
                                                    : match.selector->type->get_max_value());
    default:
      return evaluate_ordering(match);
  }
}

}  // namespace flowring::policy

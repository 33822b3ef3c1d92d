#include "policy/value_parser.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <charconv>
#include <optional>
#include <string>

#include "policy/address_value.h"
#include "policy/set_codec.h"

namespace flowring::policy {
namespace {

using Kind = Expression::Kind;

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

const Token& get_literal(const Expression& expression) {
  if (expression.kind != Kind::kLiteral) {
    throw_error(expression.source, "expected a single value");
  }
  return expression.source;
}

/// Returns the address and the length.
std::pair<Token, std::string_view> split_prefix(const Expression& prefix) {
  if (!prefix.operands.empty()) {
    return {get_literal(*prefix.operands[0]), prefix.operands[1]->source.text};
  }
  const auto& [text, line] = prefix.source;
  const std::size_t separator = text.find('/');
  return {{text.substr(0, separator), line}, text.substr(separator + 1)};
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
  if (expression.kind == Kind::kRange) {
    const FieldValue first = evaluate_literal(*expression.operands[0], type);
    const FieldValue last = evaluate_literal(*expression.operands[1], type);
    if (last < first) {
      throw_error(expression.source, "the range ends before it starts");
    }
    return {first, last};
  }
  const auto [address, length_text] = split_prefix(expression);
  const FieldValue first = evaluate_token(address, type);
  const auto length = parse_number(length_text);
  if (!length || *length > type.bit_count) {
    throw_error(expression.source,
                fmt::format("expected a prefix length from 0 to {}", type.bit_count));
  }
  const FieldValue host_mask = make_low_mask(type.bit_count - static_cast<unsigned>(*length));
  return {first & ~host_mask, first | host_mask};
}

}  // namespace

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

FieldValue evaluate_token(const Token& token, const DataType& type) {
  const auto value = parse_literal(token.text, type);
  if (!value || *value > type.get_max_value()) {
    throw_error(token, fmt::format("expected {}", type.description));
  }
  return *value;
}

FieldValue evaluate_literal(const Expression& expression, const DataType& type) {
  return evaluate_token(get_literal(expression), type);
}

std::chrono::seconds parse_duration(const Token& token) {
  using namespace std::chrono_literals;
  constexpr std::pair<std::string_view, std::chrono::milliseconds> kUnits[] = {
      {"d", 24h}, {"h", 1h}, {"m", 1min}, {"s", 1s}, {"ms", 1ms}};
  std::chrono::milliseconds duration{};
  std::string_view text = token.text;
  for (const auto& [name, unit] : kUnits) {
    std::uint32_t count = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
    const std::string_view rest(end, text.end());
    if (error == std::errc() && rest.substr(0, rest.find_first_of("0123456789")) == name) {
      duration += count * unit;
      text = rest.substr(name.size());
    }
  }
  if (!text.empty()) {
    throw_error(token, "expected a duration such as 90s or 1d12h");
  }
  return std::chrono::ceil<std::chrono::seconds>(duration);
}

std::size_t parse_stored_set_index(const Expression& expression, const StoredSets& stored_sets) {
  const auto index = parse_number(expression.source.text.substr(1));
  if (!index || *index >= stored_sets.size() ||
      stored_sets[*index].type == StoredSet::Type::kDeadlines) {
    throw_error(expression.source, "undefined variable");
  }
  return static_cast<std::size_t>(*index);
}

void check_set_element(const Expression& element, const DataType& type, ErrorList& errors) {
  if (element.kind == Kind::kFlagList && &type == &kStateType) {
    errors.add_load_error(make_message(
        element.source, "as one element, equals no state in nftables: put the states in braces"));
  }
}

void ValueList::append_values(const Expression& expression, ErrorList& errors) {
  if (expression.kind == Kind::kSet ||
      (expression.kind == Kind::kFlagList && &type == &kStateType)) {
    for (const Expression* operand : expression.operands) {
      if (expression.kind == Kind::kSet) {
        check_set_element(*operand, type, errors);
      }
      append_values(*operand, errors);
    }
    return;
  }
  errors.record_failure([&] {
    if (expression.kind == Kind::kFlagList) {
      throw_error(expression.source, "a list of values needs braces");
    } else if (expression.kind == Kind::kTimedElement) {
      if (!allows_timeouts) {
        throw_error(expression.source, "expected in a named set with 'flags timeout'");
      }
      const std::chrono::seconds timeout = parse_duration(expression.operands[1]->source);
      const std::size_t first_index = intervals.size();
      append_values(*expression.operands[0], errors);
      // In nftables, 0 stands for the set's timeout.
      for (std::size_t index = first_index; timeout.count() != 0 && index < intervals.size();
           ++index) {
        timeouts[index] = timeout;
      }
    } else if (expression.kind == Kind::kStoredSet) {
      const std::size_t index = parse_stored_set_index(expression, stored_sets);
      if (&get_data_type(stored_sets[index].type) != &type) {
        throw_error({"{ ... }", expression.source.line},
                    fmt::format("expected {}", type.description));
      }
      stored_set_indexes.insert(index);
    } else if (expression.kind == Kind::kPrefix || expression.kind == Kind::kRange) {
      intervals.push_back(evaluate_interval(expression, type));
    } else if (is_device_name_type(type)) {
      intervals.push_back(evaluate_device_name(expression, type));
    } else {
      const FieldValue value = evaluate_literal(expression, type);
      intervals.push_back({value, value});
    }
  });
}

IntervalSet evaluate_ordering(const Match& match) {
  const DataType& type = *match.selectors[0]->type;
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

}  // namespace flowring::policy

#pragma once

#include <algorithm>
#include <span>
#include <string_view>
#include <vector>

#include "inspect/names.h"

namespace flowring {

/// One option with its value, or with a part of its value. Its functions throw
/// std::invalid_argument with a message that names both.
struct Argument {
  std::string_view name;
  std::string_view text;

  [[noreturn]] void throw_error(std::string_view requirement) const;
  void check_condition(bool condition, std::string_view requirement) const {
    if (!condition) {
      throw_error(requirement);
    }
  }

  /// Calls `visit(const Argument&)` with each part of the text.
  template <typename Visitor>
  void visit_parts(char separator, const Visitor& visit) const {
    for (std::size_t begin = 0; begin <= text.size();) {
      const std::size_t end = std::min(text.find(separator, begin), text.size());
      visit(Argument{name, text.substr(begin, end - begin)});
      begin = end + 1;
    }
  }
  std::vector<Argument> split_text(char separator) const;
  std::uint32_t parse_number(std::uint32_t maximum) const;
  std::uint8_t parse_name(std::span<const NamedValue> names) const;
  /// Accepts a name or a number.
  std::uint8_t parse_protocol() const;
  /// An IPv4 address occupies the first 4 bytes.
  Ipv6Address parse_address() const;
  std::uint8_t get_ip_version() const { return text.find(':') == std::string_view::npos ? 4 : 6; }
};

}  // namespace flowring

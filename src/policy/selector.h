#pragma once

#include <cstdint>
#include <string_view>

#include "policy/data_type.h"
#include "policy/rule.h"

namespace flowring::policy {

/// The left side of a match, such as `tcp dport`.
struct Selector {
  std::string_view header;
  std::string_view name;
  Field field;
  const DataType* type;
  /// Implicit dependencies; 0 means none.
  std::uint8_t family = 0;
  std::uint8_t protocol = 0;
};

/// Resolves the first two words of a statement; `name` may be empty. Throws a PolicyError that
/// names the unsupported construct.
const Selector& parse_selector(const Token& header, std::string_view name);

}  // namespace flowring::policy

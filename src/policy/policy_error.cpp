#include <fmt/core.h>

#include "policy/policy.h"

namespace flowring {
namespace {

constexpr std::size_t kMaxConstructLength = 80;

/// Returns the start of the first line of `construct`. Bytes outside printable ASCII are escaped,
/// which also exposes characters such as the no-break space.
std::string abbreviate_construct(std::string_view construct) {
  const std::string_view start =
      construct.substr(0, construct.find_first_of("\r\n")).substr(0, kMaxConstructLength);
  std::string result;
  for (const char character : start) {
    if (character == '\t' || (character >= ' ' && character <= '~')) {
      result += character;
    } else {
      result += fmt::format("\\x{:02x}", static_cast<std::uint8_t>(character));
    }
  }
  return start.size() < construct.size() ? result + "..." : result;
}

}  // namespace

PolicyError::PolicyError(std::size_t line, std::string_view construct, std::string_view reason)
    : std::runtime_error(
          fmt::format("line {}: '{}': {}", line, abbreviate_construct(construct), reason)),
      line_(line) {}

}  // namespace flowring

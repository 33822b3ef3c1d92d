#include "policy/policy_error.h"

#include <fmt/core.h>

namespace flowring {
namespace {

constexpr std::size_t kMaxConstructLength = 80;

/// Returns the start of the first line of `construct`. Bytes outside printable ASCII are escaped,
/// which also exposes characters such as the no-break space.
std::string abbreviate_construct(std::string_view construct) {
  const std::string_view start =
      construct.substr(0, std::min(kMaxConstructLength,
                                   construct.substr(0, kMaxConstructLength).find_first_of("\r\n")));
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

std::string format_messages(const std::vector<PolicyMessage>& messages,
                            std::string_view main_file) {
  std::string text;
  for (const PolicyMessage& message : messages) {
    text.append(text.empty() ? "" : "\n").append(message.format(main_file));
  }
  return text;
}

}  // namespace

std::string PolicyMessage::format(std::string_view main_file) const {
  const std::string_view path = file.empty() ? main_file : file;
  return fmt::format("{}{}{}{}", path, path.empty() ? "" : ": ",
                     line == 0 ? "" : fmt::format("line {}: ", line), text);
}

PolicyMessage make_policy_message(std::size_t line, std::string_view construct,
                                  std::string_view reason) {
  return {{}, line, fmt::format("'{}': {}", abbreviate_construct(construct), reason)};
}

PolicyError::PolicyError(std::vector<PolicyMessage> messages)
    : std::runtime_error(format_messages(messages, {})), messages_(std::move(messages)) {}

std::string PolicyError::format(std::string_view main_file) const {
  return format_messages(messages_, main_file);
}

}  // namespace flowring

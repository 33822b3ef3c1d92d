#include "policy/line_map.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <set>

namespace flowring::policy {

std::string format_line_marker(const SourcePosition& position) {
  return fmt::format("{}{}{}{}\n", kLineMarkerPrefix, position.line,
                     position.file.empty() ? "" : " ", position.file);
}

LineMap::LineMap(std::string_view text) {
  for (std::size_t line = 1, end = 0; (end = text.find('\n')) != std::string_view::npos; ++line) {
    if (text.starts_with(kLineMarkerPrefix)) {
      const char* const line_end = text.data() + text.find_first_of("\r\n");
      std::uint32_t origin_line = 0;
      const char* const number_end =
          std::from_chars(text.data() + std::strlen(kLineMarkerPrefix), line_end, origin_line).ptr;
      if (origin_line != 0) {
        const std::string_view file(std::min(number_end + 1, line_end), line_end);
        segments_.push_back({line + 1, {file, origin_line}});
      }
    }
    text.remove_prefix(end + 1);
  }
}

SourcePosition LineMap::find_position(std::size_t line) const {
  const Segment& segment = *--std::ranges::upper_bound(segments_, line, {}, &Segment::first_line);
  return {segment.origin.file, segment.origin.line + (line - segment.first_line)};
}

std::vector<PolicyMessage> LineMap::locate_messages(std::vector<PolicyMessage> messages) const {
  // Several base chains and address families can reach one rule.
  std::set<std::pair<std::size_t, std::string>> distinct_messages;
  std::erase_if(messages, [&](const PolicyMessage& message) {
    return !distinct_messages.emplace(message.line, message.text).second;
  });
  std::ranges::stable_sort(messages, {}, &PolicyMessage::line);
  for (PolicyMessage& message : messages) {
    const SourcePosition position = find_position(message.line);
    message.file = position.file;
    message.line = position.line;
  }
  return messages;
}

}  // namespace flowring::policy

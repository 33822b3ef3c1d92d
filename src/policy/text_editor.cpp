#include "policy/text_editor.h"

#include <algorithm>

#include "policy/line_map.h"

namespace flowring::policy {
namespace {

/// True if `text` has only separators and comments.
bool is_blank(std::string_view text) {
  std::size_t offset = text.find_first_not_of(" \t\r\n;");
  while (offset != std::string_view::npos && text[offset] == '#') {
    offset = text.find_first_not_of(" \t\r\n;", text.find('\n', offset));
  }
  return offset == std::string_view::npos;
}

}  // namespace

bool TextEditor::is_replaced(const Token& token) const {
  const auto next = edits_.upper_bound(token.text.data());
  return next != edits_.begin() && token.text.begin() < std::prev(next)->second.token.text.end();
}

std::string TextEditor::build_text(bool keeps_positions) const {
  const LineMap line_map(text_);
  std::string result;
  const char* position = text_.data();
  std::size_t line = 1;
  bool needs_marker = false;
  const auto copy_until = [&](const char* end) {
    std::string_view text(position, end);
    if (const std::size_t line_end = text.find('\n');
        keeps_positions && needs_marker && line_end != std::string_view::npos) {
      result.append(text.substr(0, line_end + 1));
      result.append(format_line_marker(line_map.find_position(line + 1)));
      text.remove_prefix(line_end + 1);
      needs_marker = false;
    }
    result.append(text);
  };
  bool follows_removal = false;
  for (const auto& [start, edit] : edits_) {
    // A million removed statements must not leave their line ends and comments.
    if (follows_removal && edit.replacement.empty() && is_blank({position, start})) {
      needs_marker = true;
    } else {
      copy_until(start);
    }
    result.append(edit.replacement);
    follows_removal = edit.replacement.empty();
    position = start + edit.token.text.size();
    line = edit.token.line + std::ranges::count(edit.token.text, '\n');
    needs_marker = needs_marker || line != edit.token.line;
  }
  copy_until(text_.data() + text_.size());
  return result;
}

}  // namespace flowring::policy

#pragma once

#include <toml++/toml.h>

#include <string_view>

namespace flowring {

/// Throws toml::parse_error. The library recurses once per part of a dotted key, without a limit,
/// so this bounds the dots first.
inline toml::table parse_toml_text(std::string_view text) {
  constexpr std::size_t kMaxDotCount = 8192;
  toml::source_position position{.line = 1, .column = 1};
  std::size_t dot_count = 0;
  for (const char character : text) {
    position.line += character == '\n' ? 1 : 0;
    if (character == '.' && ++dot_count > kMaxDotCount) {
      throw toml::parse_error("the file has more than 8192 dots, so its keys may nest too deeply",
                              position);
    }
  }
  return toml::parse(text);
}

}  // namespace flowring

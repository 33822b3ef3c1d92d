#pragma once

#include <map>
#include <string>
#include <string_view>

#include "policy/token.h"

namespace flowring::policy {

/// Replaces parts of a policy text, which must outlive it.
class TextEditor {
 public:
  explicit TextEditor(std::string_view text) : text_(text) {}

  /// Requires that `token` overlaps no replaced one.
  void replace_token(const Token& token, std::string replacement) {
    edits_.emplace(token.text.data(), Edit{token, std::move(replacement)});
  }
  /// True if `token` starts within a replaced one.
  bool is_replaced(const Token& token) const;

  /// Returns the new text. With `keeps_positions`, it has line markers by which the lines after a
  /// replacement keep their origin.
  std::string build_text(bool keeps_positions) const;

 private:
  struct Edit {
    Token token;
    std::string replacement;
  };

  std::string_view text_;
  std::map<const char*, Edit> edits_;
};

}  // namespace flowring::policy

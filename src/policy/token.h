#pragma once

#include <cstddef>
#include <string_view>

#include "policy/policy_error.h"

namespace flowring::policy {

/// A part of the policy text, which must outlive it.
struct Token {
  std::string_view text;
  std::size_t line = 0;
};

inline PolicyMessage make_message(const Token& token, std::string_view reason) {
  return make_policy_message(token.line, token.text, reason);
}

[[noreturn]] inline void throw_error(const Token& token, std::string_view reason) {
  throw PolicyError(token.line, token.text, reason);
}

}  // namespace flowring::policy
